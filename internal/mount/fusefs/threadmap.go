package fusefs

import (
	"sync"

	"golang.org/x/sys/cpu"
)

// threadMap is a map by thread ID in which concurrent callers rarely share a lock. Its zero value is empty.
type threadMap[Value any] [64]threadShard[Value]

type threadShard[Value any] struct {
	mu     sync.Mutex
	values map[uint32]Value
	_      cpu.CacheLinePad
}

func (m *threadMap[Value]) getShard(id uint32) *threadShard[Value] { return &m[int(id)%len(m)] }

// lockShard returns the shard of id with its lock held.
func (m *threadMap[Value]) lockShard(id uint32) *threadShard[Value] {
	shard := m.getShard(id)
	shard.mu.Lock()
	if shard.values == nil {
		shard.values = map[uint32]Value{}
	}
	return shard
}

// visitAll calls visit for each value, with its shard's lock held.
func (m *threadMap[Value]) visitAll(visit func(id uint32, value Value)) {
	for index := range m {
		shard := &m[index]
		shard.mu.Lock()
		for id, value := range shard.values {
			visit(id, value)
		}
		shard.mu.Unlock()
	}
}
