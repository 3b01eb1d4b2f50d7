package tree

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
)

// indexMapSize is address space only. It spares readers the wait for a larger mapping.
const indexMapSize = 16 << 30

// aliasBucket carries the index's format version.
var aliasBucket = []byte("aliases-1")

// aliasIndex maps keys to aliases on disk, so that memory and start-up time do
// not grow with the tree.
type aliasIndex struct {
	database *bbolt.DB
	owner    *Aliases
	// cache is direct-mapped. An element is stored under Aliases.mu while its key has no change
	// in memory, and cleared when such a change leaves memory. So it is current for every key without one.
	cache [1 << aliasCacheBits]atomic.Pointer[AliasChange]
}

const aliasCacheBits = 18

func (i *aliasIndex) getCacheElement(key aliasKey) *atomic.Pointer[AliasChange] {
	hash := key.inode * 0x9e3779b97f4a7c15
	if key.isKernel {
		hash *= 0xbf58476d1ce4e5b9
	}
	return &i.cache[hash>>(64-aliasCacheBits)]
}

func (i *aliasIndex) findCached(key aliasKey) (_ Alias, isCached bool) {
	if cached := i.getCacheElement(key).Load(); cached != nil && cached.key == key {
		return cached.alias, true
	}
	return Alias{}, false
}

func (i *aliasIndex) findAndCache(key aliasKey) Alias {
	alias, isCached := i.findCached(key)
	if !isCached {
		if alias = i.find(key); i.owner.Err() == nil {
			i.getCacheElement(key).Store(&AliasChange{key, alias})
		}
	}
	return alias
}

// catchFault runs action, which uses bbolt's mapping of the index. A failed read of the disk raises SIGBUS
// there, and a damaged page a panic. Either would end the process, with the volumes on its other disks.
func catchFault(action func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", unix.EIO, cause)
		}
	}()
	return action()
}

func (t *Aliases) openIndex(path string) (*aliasIndex, error) {
	const lockTimeout = 10 * time.Second // a fault inside an earlier Open has left the file locked
	index := &aliasIndex{owner: t}
	if err := catchFault(func() (err error) {
		index.database, err = bbolt.Open(path, 0o600, &bbolt.Options{InitialMmapSize: indexMapSize, FreelistType: bbolt.FreelistMapType, Timeout: lockTimeout})
		return err
	}); err != nil {
		return nil, fmt.Errorf("open the index of file IDs %q: %w", path, err)
	}
	return index, nil
}

// SetErrorHandler has handle called with the first result of Err that is not nil. handle must not use t.
func (t *Aliases) SetErrorHandler(handle func(error)) { t.errorHandler.Store(&handle) }

func (t *Aliases) reportError(err error) {
	if handle := t.errorHandler.Load(); t.err.CompareAndSwap(nil, &err) && handle != nil {
		(*handle)(err)
	}
}

// Err returns an error once the index has failed. The result of any lookup since may be wrong.
func (t *Aliases) Err() error {
	if err := t.err.Load(); err != nil {
		return *err
	}
	return nil
}

func (k aliasKey) encode() []byte {
	prefix := byte('i')
	if k.isKernel {
		prefix = 'k'
	}
	return binary.BigEndian.AppendUint64(append(make([]byte, 0, 9), prefix), k.inode)
}

func (i *aliasIndex) find(key aliasKey) (alias Alias) {
	if i.owner.Err() != nil {
		return alias
	}
	if err := catchFault(func() error {
		return i.database.View(func(transaction *bbolt.Tx) error {
			if bucket := transaction.Bucket(aliasBucket); bucket != nil {
				_ = codec.Decode(bucket.Get(key.encode()), &alias) // an absent key decodes as zero
			}
			return nil
		})
	}); err != nil {
		i.owner.reportError(fmt.Errorf("read the index of file IDs %q: %w", i.database.Path(), err))
	}
	return alias
}

func (i *aliasIndex) store(changes []AliasChange) error {
	// bbolt inserts in any other order in quadratic time.
	slices.SortFunc(changes, func(a, b AliasChange) int { return bytes.Compare(a.key.encode(), b.key.encode()) })
	return catchFault(func() error {
		transaction, err := i.database.Begin(true)
		if err != nil {
			return err
		}
		defer func() { _ = transaction.Rollback() }() // that of Update reads the file again, and keeps its lock if that faults
		bucket, err := transaction.CreateBucketIfNotExists(aliasBucket)
		for index := 0; err == nil && index < len(changes); index++ {
			if change := &changes[index]; change.alias == (Alias{}) {
				err = bucket.Delete(change.key.encode())
			} else {
				err = bucket.Put(change.key.encode(), codec.Append(nil, &change.alias))
			}
		}
		if err != nil {
			return err
		}
		return transaction.Commit()
	})
}

// AliasState is what a checkpoint has of the aliases.
type AliasState struct {
	HasIndex bool
	Changes  []AliasChange
}

// Code implements codec.Message.
func (s *AliasState) Code(c *codec.Codec) {
	c.Bool(&s.HasIndex)
	for index := range codec.List(c, &s.Changes, math.MaxInt32) {
		s.Changes[index].Code(c)
	}
}

// GetState returns the state for a checkpoint.
func (t *Aliases) GetState() AliasState {
	t.mu.RLock()
	defer t.mu.RUnlock()
	state := AliasState{HasIndex: t.index != nil}
	for key, alias := range t.changes {
		state.Changes = append(state.Changes, AliasChange{key, alias})
	}
	return state
}

// Restore loads a checkpoint's state. The index may be of a later checkpoint.
func (t *Aliases) Restore(state AliasState, indexPath string) (err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if state.HasIndex {
		if _, err = os.Stat(indexPath); err == nil {
			t.index, err = t.openIndex(indexPath)
		}
	}
	for _, change := range state.Changes {
		t.setLocked(change.key, change.alias)
	}
	if t.index != nil {
		// A change may hide one key of a later alias. Its other key must not remain.
		for _, change := range state.Changes {
			if indexed := t.index.find(change.key); indexed != change.alias {
				t.removeLocked(indexed)
			}
		}
	}
	t.isUsed.Store(len(t.changes) > 0 || t.index != nil)
	return err
}

// CreateIndex starts an index if there is none, and memory has more than
// maxChangeCount changes. It replaces any that no checkpoint refers to.
func (t *Aliases) CreateIndex(path string, maxChangeCount int) error {
	t.mu.RLock()
	isNeeded := t.index == nil && len(t.changes) > maxChangeCount
	t.mu.RUnlock()
	if !isNeeded {
		return nil
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	index, err := t.openIndex(path)
	if err == nil {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.index = index
	}
	return err
}

// MoveToIndex stores the changes of a state that has an index, and frees their
// memory. The log and the tree must be durable up to that state. After an error
// the changes stay in memory. Calls of it and of CreateIndex must not overlap.
func (t *Aliases) MoveToIndex(state AliasState) error {
	if err := t.index.store(state.Changes); err != nil {
		return err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, change := range state.Changes {
		if t.changes[change.key] == change.alias {
			delete(t.changes, change.key)
			t.index.getCacheElement(change.key).Store(nil)
		}
	}
	return nil
}

// PrefetchIndex reads the whole index sequentially, before a scan. Each lookup would otherwise fault
// in one page, and a page fault keeps its P, so that only GOMAXPROCS of them are in flight.
func (t *Aliases) PrefetchIndex() {
	t.mu.RLock()
	index := t.index
	if t.mu.RUnlock(); index == nil {
		return
	}
	if file, err := os.Open(index.database.Path()); err == nil {
		_, _ = io.Copy(io.Discard, file) // a lookup meets any error again
		_ = file.Close()
	}
}

func (t *Aliases) close() {
	if t.index != nil {
		_ = t.index.database.Close() // every transaction is durable
	}
}
