// Package threadmap is a sharded map by thread ID. A goroutine holds at most one shard's lock.
package threadmap

import (
	"sync"

	"golang.org/x/sys/cpu"
)

// Map is a map by thread ID in which concurrent callers rarely share a lock. Its zero value is empty.
type Map[Value any] [64]Shard[Value]

// Shard is the part of a Map that one lock guards.
type Shard[Value any] struct {
	sync.Mutex
	Values map[uint32]Value
	_      cpu.CacheLinePad
}

// GetShard returns the shard of id, without locking it.
func (m *Map[Value]) GetShard(id uint32) *Shard[Value] { return &m[int(id)%len(m)] }

// LockShard returns the shard of id with its lock held.
func (m *Map[Value]) LockShard(id uint32) *Shard[Value] {
	shard := m.GetShard(id)
	shard.Lock()
	if shard.Values == nil {
		shard.Values = map[uint32]Value{}
	}
	return shard
}

// VisitAll calls visit for each value, with its shard's lock held.
func (m *Map[Value]) VisitAll(visit func(id uint32, value Value)) {
	for index := range m {
		shard := &m[index]
		shard.Lock()
		for id, value := range shard.Values {
			visit(id, value)
		}
		shard.Unlock()
	}
}
