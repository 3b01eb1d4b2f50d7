package fill

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// An inode expires after EntryLifetime only because some of its attributes can change without an announcement. For one that is
// filled repeatedly, the primary looks for that itself, with one stat for all caches. They may then keep it for RecheckedLifetime.
//
// Invariant: each inode that a cache may still use with that lifetime is in recheckTable.inodes with the attributes that
// the cache has, and has had those at or after checkedAt; or else the feed has its key after the fill's position.

const (
	// RecheckedLifetime also bounds the time for which an inode that no cache uses any longer is rechecked.
	RecheckedLifetime = 10 * time.Minute
	// RecheckInterval leaves RecheckInodes 25 s. The stats of maxRecheckedCount inodes in memory take about 4.
	RecheckInterval   = 30 * time.Second
	maxRecheckedCount = 1 << 20
)

// RecheckTimeout after the start of the last complete RecheckInodes, the caches are emptied. It is a variable for tests.
var RecheckTimeout = EntryLifetime - 5*time.Second

type recheckTable struct {
	// checkedAt is by monotime.Now, and zero while no inode is rechecked. It is written under mu.
	checkedAt atomic.Int64
	mu        sync.Mutex // precedes the feed's lock
	inodes    map[protocol.FileID]filledInode
}

type filledInode struct {
	attributeHash uint64
	expiry        time.Duration
	isRechecked   bool // false until the second fill
}

var hashSeed = maphash.MakeSeed()

// addFill follows the fill of inode, and reports whether that may have RecheckedLifetime.
func (t *recheckTable) addFill(inode *cachewire.Inode) (isRechecked bool) {
	hash, now := maphash.Comparable(hashSeed, inode.Attributes), monotime.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	earlier, exists := t.inodes[inode.ID]
	switch {
	case exists && (earlier.attributeHash == hash || !earlier.isRechecked):
		t.inodes[inode.ID] = filledInode{hash, now + RecheckedLifetime, true}
		t.checkedAt.CompareAndSwap(0, int64(now))
		return true
	case !exists && len(t.inodes) < maxRecheckedCount:
		if t.inodes == nil {
			t.inodes = map[protocol.FileID]filledInode{}
		}
		t.inodes[inode.ID] = filledInode{expiry: now + 2*EntryLifetime}
	}
	return false // other caches may have the earlier attributes, which the next recheck must find changed
}

func (t *recheckTable) isOverdue() bool {
	checkedAt := time.Duration(t.checkedAt.Load())
	return checkedAt != 0 && monotime.Now()-checkedAt >= RecheckTimeout
}

// abandonOverdueRechecks keeps the bound on the lag if the disk is slow, or the server was paused.
func (f *Filler) abandonOverdueRechecks() {
	t := &f.rechecks
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.isOverdue() {
		clear(t.inodes)
		f.Feed.Append(cachewire.Key{Kind: cachewire.KeyAll})
		t.checkedAt.Store(0)
	}
}

// RecheckInodes appends the key of each rechecked inode whose attributes have changed, and frees what has expired. Calls must not overlap.
func (f *Filler) RecheckInodes(ctx context.Context) {
	f.subscriptions.shared.Load().removeExpired()
	t, start := &f.rechecks, monotime.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, filled := range t.inodes {
		switch {
		case ctx.Err() != nil:
			return
		case filled.expiry <= start:
			delete(t.inodes, id)
		case filled.isRechecked:
			t.mu.Unlock()
			key, isChanged := f.recheckInode(id, filled.attributeHash)
			if t.mu.Lock(); isChanged {
				delete(t.inodes, id)
				f.Feed.Append(key)
			}
		}
	}
	if len(t.inodes) == 0 {
		t.inodes = nil
		t.checkedAt.Store(0)
	} else if checkedAt := t.checkedAt.Load(); checkedAt != 0 {
		t.checkedAt.Store(max(checkedAt, int64(start)))
	}
}

// recheckInode needs no lock, since a mutation that it overlaps announces itself.
func (f *Filler) recheckInode(id protocol.FileID, attributeHash uint64) (_ cachewire.Key, isChanged bool) {
	key := cachewire.Key{Kind: cachewire.KeyInode, Inode: id.Inode}
	file, err := f.Tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return key, true
	}
	defer file.Close()
	if f.View.Stat(file) != nil {
		return key, true
	} else if file.Attributes.IsDirectory() { // the paths through it stay valid
		key.Kind = cachewire.KeyContents
	}
	return key, maphash.Comparable(hashSeed, file.Attributes) != attributeHash
}
