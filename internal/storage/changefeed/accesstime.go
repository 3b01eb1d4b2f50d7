package changefeed

import (
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// AccessTimeMargin is how long before an atime is due that reads count as changes. It covers the time between BeginRead and the read.
const AccessTimeMargin = 5 * time.Second

const pendingIndexBits = 12

func (f *Feed) getPendingReads(file protocol.FileID) *atomic.Int32 {
	return &f.pendingReads[file.Inode*0x9e3779b97f4a7c15>>(64-pendingIndexBits)]
}

// Read is a running read, listing or readlink. Its zero value updates no atime.
type Read struct{ pendingCount *atomic.Int32 }

// BeginRead must precede each read, listing and readlink without O_NOATIME of a file in exported, whose attributes are
// current. If that may update the atime, it is a pending change until End. Such reads share their lock, so they are counted.
// A nil Feed is allowed.
func (f *Feed) BeginRead(exported *tree.Tree, file *tree.File) Read {
	if f == nil || exported.GetAccessTimeValidity(&file.Attributes) > AccessTimeMargin {
		return Read{}
	}
	read := Read{f.getPendingReads(file.ID)}
	read.pendingCount.Add(1)
	key := cachewire.Key{Kind: cachewire.KeyInode, Inode: file.ID.Inode}
	if file.Attributes.IsDirectory() { // the paths through it stay valid
		key.Kind = cachewire.KeyContents
	}
	f.Append(key)
	return read
}

// End follows the system call.
func (r Read) End() {
	if r.pendingCount != nil {
		r.pendingCount.Add(-1)
	}
}

// HasPendingRead reports whether a read may be updating the atime of file.
func (f *Feed) HasPendingRead(file protocol.FileID) bool { return f.getPendingReads(file).Load() != 0 }

// ReadLink is file.ReadLink inside BeginRead.
func (f *Feed) ReadLink(exported *tree.Tree, file *tree.File) ([]byte, error) {
	defer f.BeginRead(exported, file).End()
	return file.ReadLink()
}
