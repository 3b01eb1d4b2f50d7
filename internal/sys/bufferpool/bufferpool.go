// Package bufferpool reuses byte buffers of any size, which several users may share. The first write to new
// memory takes a page fault, which in a virtual machine can cost a hundred times as much as the copy.
package bufferpool

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"weak"
)

const minSizeBits = 12

// headerRoom is added to each power of two, so that such a payload and its header need no buffer of twice the size.
const headerRoom = 4096

// minSharedSizeBits gives the size from which all CPUs share one list. A sync.Pool hides one buffer of each size
// in each P, so that a single user who moves between CPUs would touch new memory on each.
const minSharedSizeBits = 18

// pools has, at each index, the buffers of 1<<index + headerRoom bytes, until a garbage collection.
var pools [bits.UintSize]pool

type pool struct {
	small sync.Pool

	mu    sync.Mutex
	large []weak.Pointer[Buffer]
}

// takeBuffer returns nil if the pool at index is empty.
func takeBuffer(index int) (b *Buffer) {
	p := &pools[index]
	if index < minSharedSizeBits {
		b, _ = p.small.Get().(*Buffer)
		return b
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for ; b == nil && len(p.large) > 0; p.large = p.large[:len(p.large)-1] {
		b = p.large[len(p.large)-1].Value()
	}
	return b
}

func putBuffer(b *Buffer) {
	index := getPoolIndex(cap(b.Data))
	p := &pools[index]
	if index < minSharedSizeBits {
		p.small.Put(b)
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.large = append(p.large, weak.Make(b))
}

// Buffer is reused once each Get and Retain has had its Release. One that is never released is collected.
type Buffer struct {
	Data           []byte // at first empty; its capacity is constant
	referenceCount atomic.Int32
}

func getPoolIndex(size int) int { return max(bits.Len(uint(max(size-headerRoom, 1)-1)), minSizeBits) }

// Get returns a Buffer with room for at least size bytes.
func Get(size int) *Buffer {
	index := getPoolIndex(size)
	b := takeBuffer(index)
	if b == nil {
		b = &Buffer{Data: make([]byte, 0, 1<<index+headerRoom)}
	}
	b.referenceCount.Store(1)
	return b
}

// Retain adds a user. Like Release, it does nothing if b is nil.
func (b *Buffer) Retain() {
	if b != nil {
		b.referenceCount.Add(1)
	}
}

// Release ends one use of b.
func (b *Buffer) Release() {
	if b == nil {
		return
	}
	switch count := b.referenceCount.Add(-1); {
	case count == 0:
		b.Data = b.Data[:0]
		putBuffer(b)
	case count < 0:
		panic("bufferpool: Release of a Buffer without a user")
	}
}
