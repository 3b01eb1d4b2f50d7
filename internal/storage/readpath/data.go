package readpath

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/changefeed"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// readAccess has the bits of the handles that may read data.
const readAccess = fscall.ReadAccess

func getReadFlags(request *protocol.Request) int {
	return unix.O_RDONLY | int(request.OpenFlags&unix.O_NOATIME)
}

// ReadFile executes an OpRead.
func (r *Reader) ReadFile(call *fscall.Call) error {
	if call.Request.Flags&protocol.FlagPageCache != 0 && call.RequireHandle(readAccess) == nil {
		err := r.Coherence.PreparePageRead(call)
		defer call.UnlockPages(r.Keys)
		defer r.Coherence.EndAllocation(call)
		if err != nil {
			return err
		}
		if call.Request.Flags&protocol.FlagExclusive != 0 { // under the pages lock, and before the read
			recallNumber := call.Recalls.GetLastNumber()
			defer func() { call.Reply.Count = recallNumber }()
		}
	}
	var err error
	if call.Request.Mode != 0 {
		err = r.readVersionedFile(call, readAccess)
	} else {
		err = r.readOpenFile(call, readAccess, 0, r.readData)
	}
	if err == nil {
		err = r.Coherence.CheckPagesComplete(call)
	}
	if err == nil && call.Request.Flags&protocol.FlagPageCache != 0 {
		err = r.Coherence.ReservePages(call)
	}
	return err
}

// ListDirectory executes an OpReadDirectory.
func (r *Reader) ListDirectory(call *fscall.Call) error {
	request := readdir.Request{Offset: call.Request.Offset, Size: call.Request.Length}
	readEntries := func(call *fscall.Call, directory *tree.File) (err error) {
		lock := lockorder.MakeEntriesLock(directory.ID, keylock.List)
		r.Keys.Lock(lock) // first, since a change makes the atime due
		defer r.Keys.Unlock(lock)
		if err := directory.Stat(); err != nil {
			return err
		}
		defer r.beginRead(call.Request, directory).End()
		call.Reply.Listing, err = r.Listings.ReadEntries(directory, &request)
		return err
	}
	waitForScan := func(done <-chan struct{}) { // which reports the progress
		call.PrepareReplayWait()
		<-done
		call.AcquireResumeToken(r.View.ResumeTokens)
		call.ResumeWork()
	}
	for {
		err := r.readOpenFile(call, unix.R_OK, unix.O_DIRECTORY, readEntries) // getdents uses the file offset, so that descriptor is not shared
		if !errors.Is(err, readdir.ErrNeedsScan) {
			return err
		}
		if err := r.Listings.ScanDirectory(r.Resolver.GetBaseID(&call.Request.Target), &request, waitForScan); err != nil {
			return err
		}
	}
}

// SeekFile executes an OpSeek.
func (r *Reader) SeekFile(call *fscall.Call) error {
	return r.readOpenFile(call, fscall.AnyAccess, 0, seekData)
}

// readOpenFile runs read on the file of a handle that has any of the bits in access.
func (r *Reader) readOpenFile(call *fscall.Call, access uint32, openFlags int, read func(*fscall.Call, *tree.File) error) error {
	if err := call.RequireHandle(access); err != nil {
		return err
	}
	if call.Request.Length > protocol.MaxDataSize {
		return unix.E2BIG
	}
	file, err := r.Resolver.OpenBase(&call.Request.Target, getReadFlags(call.Request)|openFlags)
	if err != nil {
		return err
	}
	defer file.Close()
	if openFlags&unix.O_DIRECTORY == 0 && call.Request.Flags&protocol.FlagPageCache == 0 {
		err = r.Coherence.WriteBackPages(call, file.ID)
	}
	if err != nil {
		return err
	}
	lock, err := r.View.LockForRead(call, file.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer r.Keys.Unlock(lock)
	if err := call.CheckOpener(file); err != nil {
		return err
	}
	return r.CheckRead(file, read(call, file))
}

// CheckRead takes the result of a read of file. It stops the volume if that may have missed a write, whose writeback has failed.
func (r *Reader) CheckRead(file *tree.File, readErr error) error {
	if err := r.Tree.CheckWriteback(file.ID); err != nil {
		return r.Lifecycle.Fail(err)
	}
	return readErr
}

// beginRead precedes a system call of request that may update the atime of file, whose attributes are current.
func (r *Reader) beginRead(request *protocol.Request, file *tree.File) changefeed.Read {
	if request.OpenFlags&unix.O_NOATIME != 0 {
		return changefeed.Read{}
	}
	return r.Feed.BeginRead(r.Tree, file)
}

func (r *Reader) readData(call *fscall.Call, file *tree.File) error {
	request := call.Request
	if err := file.Stat(); err != nil {
		return err
	}
	if file.Attributes.IsDirectory() {
		return unix.EISDIR
	}
	if file.Attributes.LinkCount == 0 { // another process has removed it; an orphan has its hidden link
		return unix.ESTALE
	}
	if request.Flags&protocol.FlagPageCache != 0 {
		call.GrantHolds(file.ID, protocol.HoldPages)
	}
	size := file.Attributes.Size
	// A read at the end of the file updates the atime too.
	buffer := call.AllocateData(int(min(request.Length, max(1, size-min(size, request.Offset)))))
	defer r.beginRead(request, file).End()
	count, err := file.ReadAt(buffer, request.Offset)
	if err == nil {
		call.Reply.Data = buffer[:count]
	}
	return err
}

func seekData(call *fscall.Call, file *tree.File) error {
	if call.Request.Mode != unix.SEEK_DATA && call.Request.Mode != unix.SEEK_HOLE {
		return unix.EINVAL
	}
	offset, err := unix.Seek(file.FD, int64(call.Request.Offset), int(call.Request.Mode))
	call.Reply.Offset = uint64(max(offset, 0))
	return err
}
