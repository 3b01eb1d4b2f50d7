package store

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const pageSize = 4 << 10

// arena has the bytes of all blobs, outside the Go heap. A blob's pages need not be adjacent, so nothing fragments.
type arena struct {
	memory []byte

	mu sync.Mutex // taken after Store.mu
	// A free page is in one of these lists, or at or above usedPageCount. Only residentPages take memory.
	residentPages, releasedPages []uint32
	usedPageCount                uint32
}

func newArena(size int64) (*arena, error) {
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS|unix.MAP_NORESERVE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	_ = unix.Madvise(memory, unix.MADV_DONTDUMP) // only a hint
	return &arena{memory: memory}, nil
}

func (a *arena) getPage(index uint32) []byte { return a.memory[int(index)*pageSize:][:pageSize] }

func countPages(size int) int { return (size + pageSize - 1) / pageSize }

// allocatePages returns false if fewer than count pages are free.
func (a *arena) allocatePages(count int) ([]uint32, bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if count > len(a.residentPages)+len(a.releasedPages)+len(a.memory)/pageSize-int(a.usedPageCount) {
		return nil, false
	}
	pages := make([]uint32, 0, count)
	for _, free := range [...]*[]uint32{&a.residentPages, &a.releasedPages} {
		remainingCount := max(len(*free)-(count-len(pages)), 0)
		pages, *free = append(pages, (*free)[remainingCount:]...), (*free)[:remainingCount]
	}
	for ; len(pages) < count; a.usedPageCount++ {
		pages = append(pages, a.usedPageCount)
	}
	return pages, true
}

// releaseFreePages returns the memory of the free pages to the kernel.
func (a *arena) releaseFreePages() {
	a.mu.Lock()
	pages := a.residentPages
	a.residentPages = nil
	a.mu.Unlock()
	slices.Sort(pages)
	alignment := os.Getpagesize() // may exceed pageSize
	for rest := pages; len(rest) > 0; {
		count := 1
		for count < len(rest) && rest[count] == rest[0]+uint32(count) {
			count++
		}
		start, end := (int(rest[0])*pageSize+alignment-1)&-alignment, (int(rest[0])+count)*pageSize&-alignment
		if rest = rest[count:]; start < end {
			_ = unix.Madvise(a.memory[start:end], unix.MADV_DONTNEED) // fails only for locked memory
		}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.releasedPages = append(a.releasedPages, pages...)
}

// Blob is a constant byte string in the arena. It may be read only while it is pinned.
type Blob struct {
	arena    *arena
	pages    []uint32
	size     int
	pinCount atomic.Int32 // includes one for its table; the pages are free once it is zero
}

// initialize copies data into the blob, and pins it. It returns false if source has no room.
func (b *Blob) initialize(source *arena, data []byte) (hasRoom bool) {
	b.arena, b.size = source, len(data)
	b.pages, hasRoom = source.allocatePages(countPages(len(data)))
	for _, page := range b.pages {
		data = data[copy(source.getPage(page), data):]
	}
	b.pinCount.Store(1)
	return hasRoom
}

func (b *Blob) tryPin() bool {
	for {
		count := b.pinCount.Load()
		if count == 0 || b.pinCount.CompareAndSwap(count, count+1) {
			return count != 0
		}
	}
}

// Unpin ends the caller's use of the blob.
func (b *Blob) Unpin() {
	if b.pinCount.Add(-1) == 0 {
		b.arena.mu.Lock()
		defer b.arena.mu.Unlock()
		b.arena.residentPages = append(b.arena.residentPages, b.pages...)
	}
}

// GetSize returns the number of bytes in the blob.
func (b *Blob) GetSize() int { return b.size }

// CopyTo copies the bytes from offset on, which is at most the size, and returns the number that fit in destination.
func (b *Blob) CopyTo(destination []byte, offset int) (size int) {
	destination = destination[:min(len(destination), b.size-offset)]
	for size < len(destination) {
		size += copy(destination[size:], b.arena.getPage(b.pages[(offset+size)/pageSize])[(offset+size)%pageSize:])
	}
	return size
}
