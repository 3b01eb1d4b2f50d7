package cache

import (
	"strings"
	"time"

	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxFillCount fills suffice for the account, the inode before and after each wait for a leader, and each block of
// the largest read. A call that needs more is forwarded.
const maxFillCount = 4 + maxLeaderWaitCount + protocol.MaxDataSize/blockSize

// accountKey is a key kind of this package, for the contention of an account.
const accountKey cachewire.KeyKind = 0

// fillKey is equal for the fills that would add the same entry.
type fillKey struct {
	kind cachewire.FillKind
	// change invalidates the entry.
	change         cachewire.Key
	file           protocol.FileID
	inode          *store.Entry[store.Inode] // of the data or listing
	offset, length uint64
}

// fillRequest describes a missing entry.
type fillRequest struct {
	fillKey
	path string // the name of change, and the components after it
}

func makeAccountFill(uid uint32) fillRequest {
	return fillRequest{fillKey: fillKey{kind: cachewire.FillAccount, change: cachewire.Key{Kind: accountKey, Inode: uint64(uid)}}}
}

// makeInodeFill takes the kind of the change that has made the fill necessary.
func makeInodeFill(kind cachewire.KeyKind, file protocol.FileID) fillRequest {
	return fillRequest{fillKey: fillKey{kind: cachewire.FillInode, change: cachewire.Key{Kind: kind, Inode: file.Inode}, file: file}}
}

func makePathFill(directory protocol.FileID, name, path string) fillRequest {
	return fillRequest{fillKey{kind: cachewire.FillPath, change: cachewire.Key{Kind: cachewire.KeyName, Inode: directory.Inode, Name: name}, file: directory}, path}
}

func makeDataFill(file *store.Entry[store.Inode], offset uint64) fillRequest {
	request := makeInodeFill(cachewire.KeyInode, file.Value.ID)
	request.kind, request.inode, request.offset, request.length = cachewire.FillData, file, offset, min(blockSize, file.Value.Attributes.Size-offset)
	return request
}

func makeListingFill(directory *store.Entry[store.Inode], offset, length uint64) fillRequest {
	request := makeInodeFill(cachewire.KeyContents, directory.Value.ID)
	request.kind, request.inode, request.offset, request.length = cachewire.FillListing, directory, offset, length
	return request
}

// fill is a request in flight. It has no timeout: a forwarded call would wait for the same disk.
type fill struct {
	fillRequest
	volume  *volume
	sentAt  time.Duration
	waiters []*call // guarded by volume.mu
}

// waitForFill has c computed again once the missing entry has arrived, or forwards it.
func (w *worker) waitForFill(c *call, missing *fillRequest) {
	v := c.getVolume()
	var running *fill
	if c.fillCount++; c.fillCount <= maxFillCount {
		v.mu.Lock()
		if running = w.findFillLocked(c, missing); running != nil {
			running.waiters = append(running.waiters, c)
		}
		v.mu.Unlock()
	}
	if running == nil {
		w.forwardCall(c)
	}
}

func (w *worker) prefetchBlock(c *call, missing *fillRequest) {
	v := c.getVolume()
	v.mu.Lock()
	defer v.mu.Unlock()
	w.findFillLocked(c, missing)
}

// admitDataFills decides once for all blocks of a read. If more data were in flight than the store keeps, the first blocks of
// each read would be evicted before its last arrive, and the primary would send them again. See journal/bugs/caches-7.md.
func (c *call) admitDataFills() (isAdmitted bool) {
	s := c.connection.server
	c.mayFillData = c.mayFillData || s.fillingSize.Load() < s.store.GetBlobSizeLimit()/4
	return c.mayFillData
}

func (k *fillKey) getDataSize() int64 {
	if k.kind != cachewire.FillData {
		return 0
	}
	return int64(k.length)
}

// findFillLocked starts the fill unless it is running. It returns nil if its key is contended, the store has no room for it, or the volume has ended.
func (w *worker) findFillLocked(c *call, missing *fillRequest) *fill {
	v := c.getVolume()
	if running := v.fills[missing.fillKey]; running != nil {
		return running
	}
	now := monotime.Now()
	if v.contention.isContended(store.HashChange(missing.change), c.isLargeRead(), now) && !v.server.options.RefillsContendedKeys {
		return nil
	}
	if missing.kind == cachewire.FillData && !c.admitDataFills() {
		return nil
	}
	started := &fill{fillRequest: *missing, volume: v, sentAt: now}
	started.path = strings.Clone(missing.path) // not a part of the call's frame
	started.change.Name = started.path[:len(missing.change.Name)]
	w.request.Kind, w.request.Fill = cachewire.KindFill, cachewire.Fill{Kind: missing.kind, File: missing.file, Path: started.path, Offset: missing.offset, Length: missing.length}
	if missing.kind == cachewire.FillAccount {
		w.request.Fill.UID = uint32(missing.change.Inode)
	}
	stream := v.startRequestLocked(&w.request, missing.inode != nil, started)
	if stream == nil {
		return nil
	}
	w.addUnflushed(stream)
	v.fillCount.Add(1)
	v.server.fillingSize.Add(started.getDataSize())
	v.fills[started.fillKey] = started
	return started
}

// takeWaiters ends the fill.
func (f *fill) takeWaiters(hasFailed bool) []*call {
	v := f.volume
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.fills, f.fillKey)
	v.server.fillingSize.Add(-f.getDataSize())
	if hasFailed {
		v.contention.addInvalidation(store.HashChange(f.change), monotime.Now())
	}
	return f.waiters
}

// complete implements pendingRequest.
func (f *fill) complete(w *worker, response *cachewire.Response, _ []byte) {
	isAdded := response.Fill.Lifetime > 0 && f.addEntries(&response.Fill)
	for _, c := range f.takeWaiters(!isAdded) {
		if isAdded {
			w.computeCall(c)
		} else {
			w.forwardOrFollow(c)
		}
	}
	if !isAdded { // the entries that have led to the fill may be outdated
		f.volume.requestValidation()
	}
}

// abort implements pendingRequest.
func (f *fill) abort(r *replier) {
	for _, c := range f.takeWaiters(false) {
		c.abort(r)
	}
}

func (f *fill) makeOrigin(result *cachewire.FillResult, lifetime time.Duration) store.Origin {
	return store.Origin{Position: result.Position, Expiry: f.sentAt + lifetime}
}

// addEntries reports whether it has added the missing entry.
func (f *fill) addEntries(result *cachewire.FillResult) (isAdded bool) {
	entries, origin := f.volume.entries, f.makeOrigin(result, result.Lifetime)
	switch f.kind {
	case cachewire.FillAccount:
		entries.AddAccount(origin, uint32(f.change.Inode), &result.Account)
		return true
	case cachewire.FillInode:
		return len(result.Inodes) == 1 && f.addInode(result, &result.Inodes[0]) && (f.change.Kind != cachewire.KeyContents || result.Inodes[0].HasContents)
	case cachewire.FillPath:
		return f.addPath(result)
	case cachewire.FillListing:
		return entries.AddListing(origin, f.inode, f.offset, f.length, codec.Append(nil, (*listing)(&result.Listing)))
	case cachewire.FillData:
		if result.PageVersion != f.inode.Value.PageVersion || uint64(len(result.Data)) != f.length {
			entries.RemoveInode(f.inode) // the file has changed, perhaps by a store to a mapping, which no feed reports
			return false
		}
		return entries.AddData(origin, f.file, result.PageVersion, f.offset, result.Data)
	}
	return false
}

func (f *fill) addInode(result *cachewire.FillResult, inode *cachewire.Inode) (isAdded bool) {
	if inode.Lifetime <= 0 {
		return false
	}
	class, err := f.volume.server.permissions.FindClass(&inode.Attributes, inode.ACL)
	return err == nil && f.volume.entries.AddInode(f.makeOrigin(result, inode.Lifetime), inode, class, monotime.Now())
}

// addPath reports whether it has added the first name.
func (f *fill) addPath(result *cachewire.FillResult) (isAdded bool) {
	parent, index := f.file, 0
	for name := range strings.SplitSeq(f.path, "/") {
		child, lifetime := protocol.FileID{}, cachewire.AbsenceLifetime
		if index < len(result.Inodes) {
			child, lifetime = result.Inodes[index].ID, max(result.Lifetime, result.Inodes[index].Lifetime)
			f.addInode(result, &result.Inodes[index])
		} else if index > len(result.Inodes) || !result.IsAbsent {
			break
		}
		if f.volume.entries.AddName(f.makeOrigin(result, lifetime), parent, name, child) && index == 0 {
			isAdded = true
		}
		parent, index = child, index+1
	}
	return isAdded
}
