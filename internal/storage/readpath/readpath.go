// Package readpath executes the calls that change nothing: lookups, opens, reads and listings.
// It knows neither the log nor mutations. Package visibility tells it when to wait for those.
//
// Invariants:
//   - The kernel checks each call with the user's credentials.
//   - A file is inspected, and its holds are granted, under its shared inode lock. So no call sees
//     a half-done mutation, and a later mutation sees the holds. TryRead validates versions instead.
//
// Lock order: a file's pages, one name, its inode, readLockTable.mu or readLock.sourceMu.
package readpath

import (
	"cmp"
	"errors"
	"log/slog"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/changefeed"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Reader executes the calls of one serving volume that change nothing. Each method fills the call's reply, except for its errno.
type Reader struct {
	Tree      *tree.Tree
	Keys      *keylock.Table
	Watch     *treewatch.Watch // may be nil
	Feed      *changefeed.Feed
	Listings  *readdir.Lister
	View      *visibility.View
	Resolver  *resolve.Resolver
	Coherence Coherence
	Lifecycle *lifecycle.State
	Progress  *progress.Tracker
	Logger    *slog.Logger
	// StartTime distinguishes the data versions of this start from those of others.
	StartTime protocol.Timestamp

	readLocks readLockTable
}

// Coherence relates a read to what other clients have of its file. *coherence.Manager implements it, and describes the methods.
type Coherence interface {
	// IssueHandle runs under the inode lock, and never waits.
	IssueHandle(call *fscall.Call, file protocol.FileID, isDirectory bool, opener protocol.Credentials)

	// These never wait.
	HasPageOwner(file protocol.FileID) bool
	ReportStores(call *fscall.Call)
	CheckPagesComplete(call *fscall.Call) error
	ReservePages(call *fscall.Call) error
	EndAllocation(call *fscall.Call)

	// These may wait for a client, and so run without name and inode locks.
	RecallStores(call *fscall.Call)
	CheckTextBusy(call *fscall.Call) error
	PreparePageRead(call *fscall.Call) error
	WriteBackPages(call *fscall.Call, file protocol.FileID) error
}

// InspectPath executes a call that names its file by a path or a node: a lookup, access, open, readlink, statfs, or a
// read of xattrs.
func (r *Reader) InspectPath(call *fscall.Call) error {
	r.Coherence.RecallStores(call)
	err := r.readSegment(call)
	if errors.Is(err, fscall.ErrSymlink) {
		err = r.readAfterSymlink(call)
	}
	r.Coherence.ReportStores(call)
	if err == nil && call.Reply.Handle != nil {
		err = r.Coherence.CheckTextBusy(call)
	}
	return err
}

// readSegment repeats readTarget after each wait for another client.
func (r *Reader) readSegment(call *fscall.Call) error {
	err := r.readTarget(call)
	for errors.Is(err, fscall.ErrPostponed) { // see visibility.View.LockForWalk
		call.Reply.Entries = nil
		if err = call.RunPostponedWait(); err == nil {
			err = r.readTarget(call)
		}
	}
	return err
}

// readTarget walks to the call's target as the user, and inspects it.
func (r *Reader) readTarget(call *fscall.Call) error {
	request, reply := call.Request, &call.Reply
	base, err := r.Resolver.OpenBase(&request.Target, unix.O_PATH)
	if err != nil {
		return err
	}
	defer base.Close()
	if request.Target.Path == "" {
		return r.readBase(call, base)
	}
	if call.SearchedDirectory != (protocol.FileID{}) {
		isAbsent := r.readAbsentName(call, base)
		if call.SearchedDirectory = (protocol.FileID{}); isAbsent {
			return unix.ENOENT
		}
	}
	if err := r.readKnownPath(call, base); !errors.Is(err, resolve.ErrUnknownPath) {
		return err
	}
	return call.RunAsUser(func(isFinal bool) error {
		return r.Resolver.Walk(call, base, request.Target.Path, func(file *tree.File, isLast bool) (err error) {
			if isFinal {
				if err := call.AddEntry(file); err != nil {
					return err
				}
			}
			isFollowed := file.Attributes.GetType() == unix.S_IFLNK && (!isLast || request.Flags&protocol.FlagFollow != 0)
			switch {
			case isFollowed && isFinal:
				if reply.Data, err = r.Feed.ReadLink(r.Tree, file); err != nil {
					return err
				}
				return fscall.ErrSymlink
			case isLast && !isFollowed:
				return call.RunAsOwner(file, func() error { return r.inspectTarget(call, file, isFinal) })
			}
			return nil
		})
	})
}

func (r *Reader) readBase(call *fscall.Call, base *tree.File) error {
	lock, err := r.View.LockForRead(call, base.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer r.Keys.Unlock(lock)
	if err := r.View.Stat(base); err != nil {
		return err
	}
	if r.View.IsRemoved(base) {
		return unix.ESTALE
	}
	switch call.Request.Op {
	case protocol.OpLookup, protocol.OpReadLink, protocol.OpGetUsage: // these need no permission
		if err = call.LoadUser(); err == nil {
			err = r.inspectTarget(call, base, true)
		}
	default:
		if fscall.HasManyGroups(&call.Request.Caller) {
			if call.RelevantGroups, err = fscall.AppendFileGroups(nil, base); err != nil {
				return err
			}
		}
		err = call.RunAsUser(func(isFinal bool) error {
			return call.RunAsOwner(base, func() error { return r.inspectTarget(call, base, isFinal) })
		})
	}
	if call.User != nil {
		call.Reply.Entries = []protocol.Entry{fscall.MakeEntry(base.ID, base.Attributes)}
	}
	return err
}

// inspectTarget executes the call on its locked target. Unless isFinal, only its error counts.
func (r *Reader) inspectTarget(call *fscall.Call, file *tree.File, isFinal bool) (err error) {
	request := call.Request
	var data []byte
	switch request.Op {
	case protocol.OpLookup:
	case protocol.OpAccess:
		err = cmp.Or(file.CheckAccess(request.Mode), call.CheckWritable(file))
	case protocol.OpOpen:
		if request.OpenFlags&(unix.O_CREAT|unix.O_TRUNC) != 0 {
			return unix.EINVAL
		}
		if err = cmp.Or(fscall.CheckOpen(request, file), call.CheckWritable(file)); err == nil && isFinal {
			r.Coherence.IssueHandle(call, file.ID, file.Attributes.IsDirectory(), call.User.Granted)
		}
	case protocol.OpReadLink:
		if file.Attributes.GetType() != unix.S_IFLNK {
			return unix.EINVAL
		}
		data, err = r.Feed.ReadLink(r.Tree, file)
	case protocol.OpGetUsage:
		call.Reply.Usage, err = r.Tree.GetVisibleUsage(file)
	case protocol.OpGetXattr:
		data, err = file.ReadXattr(request.Name)
	case protocol.OpListXattrs:
		data, err = file.ListXattrs()
	default:
		return unix.ENOSYS
	}
	if isFinal {
		call.Reply.Data = data
	}
	return err
}
