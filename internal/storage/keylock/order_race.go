//go:build race

package keylock

import (
	"fmt"
	"slices"
	"sync"

	"github.com/petermattis/goid"
)

// heldKey is a key that a goroutine holds or waits for.
type heldKey struct {
	goroutineID int64
	table       *Table
	key         Key
}

// heldKeys is sharded by goroutine ID, since a mutex that all goroutines share would hide their races from the detector.
var heldKeys [1 << 14]struct {
	mu   sync.Mutex
	keys []heldKey
}

// addHeldKey panics unless key follows every key of t that the goroutine holds. So it reports a possible deadlock without one.
func (t *Table) addHeldKey(key Key) {
	added := heldKey{goid.Get(), t, key}
	shard := &heldKeys[added.goroutineID%int64(len(heldKeys))]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	for _, held := range shard.keys {
		if held.goroutineID == added.goroutineID && held.table == t && held.key.compare(key) >= 0 {
			panic(fmt.Sprintf("lock order violation: key %#v is requested while key %#v is held", key, held.key))
		}
	}
	shard.keys = append(shard.keys, added)
}

// removeHeldKey does nothing for a key that another goroutine has locked.
func (t *Table) removeHeldKey(key Key) {
	removed := heldKey{goid.Get(), t, key}
	shard := &heldKeys[removed.goroutineID%int64(len(heldKeys))]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	shard.keys = slices.DeleteFunc(shard.keys, func(held heldKey) bool { return held == removed })
}
