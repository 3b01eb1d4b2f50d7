// Package countfilter lets readers of a locked table skip the lock for most absent keys.
package countfilter

import "sync/atomic"

const indexBits = 14

// Filter counts the keys of a table by their hash. The zero value is empty.
type Filter struct {
	counts [1 << indexBits]atomic.Int32
}

func (f *Filter) getCount(key uint64) *atomic.Int32 {
	return &f.counts[key*0x9e3779b97f4a7c15>>(64-indexBits)]
}

// Add accompanies the insertion of a key that the table lacked.
func (f *Filter) Add(key uint64) { f.getCount(key).Add(1) }

// Remove reverses one Add.
func (f *Filter) Remove(key uint64) { f.getCount(key).Add(-1) }

// MayContain returns false only if every Add of key has been reversed.
func (f *Filter) MayContain(key uint64) bool { return f.getCount(key).Load() != 0 }
