package crash

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// scenario is one mutation of the tree that newFixture builds.
type scenario struct {
	name        string
	makeRequest requestMaker
	err         error                // the expected result
	setUp       func(*fixture) error // changes the initial tree
	fileSize    int                  // of "file"
	logSize     int64                // if the request needs more than the default
	isInvisible bool                 // it succeeds, and describeState shows no change
}

type requestMaker func(*fixture) *protocol.Request

// largeSize spans many folios, so that writeback can tear it.
const largeSize, largeLogSize = 300_000, 2 << 20

var scenarios = []scenario{
	{name: "create", makeRequest: create("new", unix.O_EXCL)},
	{name: "create with an inherited ACL", makeRequest: create("empty/new", unix.O_EXCL), setUp: setDefaultACL},
	{name: "open with O_TRUNC", makeRequest: create("file", unix.O_TRUNC)},
	{name: "tmpfile", makeRequest: createTemporary, isInvisible: true},
	{name: "mkdir", makeRequest: makeNode("new", unix.S_IFDIR, "")},
	{name: "mkdir with an inherited ACL", makeRequest: makeNode("empty/new", unix.S_IFDIR, ""), setUp: setDefaultACL},
	{name: "mkfifo", makeRequest: makeNode("new", unix.S_IFIFO, "")},
	{name: "mknod of a device as a user", makeRequest: makeNode("new", unix.S_IFBLK, ""), err: unix.EPERM},
	{name: "symlink", makeRequest: makeNode("new", unix.S_IFLNK, "target")},
	{name: "long symlink", makeRequest: makeNode("new", unix.S_IFLNK, strings.Repeat("x", 1000))},

	{name: "link", makeRequest: move(protocol.OpLink, "file", "empty/new", 0)},
	{name: "link of a symlink", makeRequest: move(protocol.OpLink, "symlink", "empty/new", 0)},
	{name: "link of a tmpfile", makeRequest: linkTemporary},
	{name: "unlink of an open file", makeRequest: remove(protocol.OpUnlink, "file")},
	{name: "unlink of a closed file", makeRequest: remove(protocol.OpUnlink, "fifo")},
	{name: "unlink of one of two links", makeRequest: remove(protocol.OpUnlink, "link")},
	{name: "rmdir", makeRequest: remove(protocol.OpRemoveDirectory, "empty")},
	{name: "rmdir of a full directory", makeRequest: remove(protocol.OpRemoveDirectory, "full"), err: unix.ENOTEMPTY},

	{name: "rename", makeRequest: move(protocol.OpRename, "file", "empty/new", unix.RENAME_NOREPLACE)},
	{name: "rename over an open file", makeRequest: move(protocol.OpRename, "file", "other", 0)},
	{name: "rename over one of two links", makeRequest: move(protocol.OpRename, "file", "full/child", 0)},
	{name: "rename over a directory", makeRequest: move(protocol.OpRename, "full", "empty", 0)},
	{name: "rename over a full directory", makeRequest: move(protocol.OpRename, "empty", "full", 0), err: fs.ErrExist}, // ENOTEMPTY or EEXIST
	{name: "rename into itself", makeRequest: move(protocol.OpRename, "full", "full/new", 0), err: unix.EINVAL},
	{name: "exchange", makeRequest: move(protocol.OpRename, "empty", "full/child", unix.RENAME_EXCHANGE)},
	{name: "whiteout", makeRequest: move(protocol.OpRename, "file", "other", unix.RENAME_WHITEOUT)},

	{name: "chmod", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o400})},
	{name: "chmod with an ACL", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o640}), setUp: setAccessACL},
	{name: "chmod of a directory", makeRequest: change("empty", protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o700})},
	{name: "chmod of a FIFO", makeRequest: change("fifo", protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o600})},
	{name: "chown", makeRequest: runAsRoot(change("file", newOwner)), setUp: setPrivileges},
	{name: "chown of a symlink", makeRequest: runAsRoot(change("symlink", newOwner))},
	{name: "chown as a user", makeRequest: change("file", newOwner), err: unix.EPERM},
	{name: "utimens", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeTimes, ModifyTime: protocol.Timestamp{Seconds: 5}})},
	{name: "touch", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeTimes, AccessTime: now, ModifyTime: now})},
	{name: "touch of an append-only file", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeTimes, AccessTime: now, ModifyTime: now}), setUp: func(f *fixture) error { return f.setAppendOnly(true) }},
	{name: "truncate down", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 5000}), setUp: setPrivileges},
	{name: "truncate up", makeRequest: change("file", protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 50_000})},
	{name: "ftruncate of an orphan", makeRequest: truncateOpenFile("orphan", 2)},

	{name: "append", makeRequest: write("file", appendOffset, 100)},
	{name: "append to an orphan", makeRequest: write("orphan", appendOffset, largeSize), logSize: largeLogSize},
	{name: "large append", makeRequest: write("file", appendOffset, largeSize), logSize: largeLogSize},
	{name: "append to an append-only file", makeRequest: write("file", appendOffset, largeSize), logSize: largeLogSize, setUp: func(f *fixture) error { return f.setAppendOnly(true) }},
	{name: "staged append", makeRequest: write("file", appendOffset, protocol.MaxDataSize+largeSize)},
	{name: "append to an append-only file without its stage", makeRequest: appendWithoutStage, err: unix.ESTALE, setUp: func(f *fixture) error { return f.setAppendOnly(true) }},
	{name: "in-place append", makeRequest: writeInPlace("file", appendOffset)},
	{name: "in-place append after a logged write", makeRequest: writeInPlace("orphan", appendOffset)},
	{name: "in-place write across preallocated space", makeRequest: writeInPlace("file", 10_000), setUp: preallocate},
	{name: "in-place overwrite", makeRequest: writeInPlace("file", 5000), fileSize: 5 * largeSize},
	{name: "in-place write across data and the end", makeRequest: writeInPlace("orphan", 3)},
	{name: "in-place overwrite of a setuid file", makeRequest: writeInPlace("file", 10), setUp: setPrivileges},
	{name: "in-place append to an append-only file", makeRequest: writeInPlace("file", appendOffset), setUp: func(f *fixture) error { return f.setAppendOnly(true) }},
	{name: "overwrite", makeRequest: write("file", 5000, largeSize), logSize: largeLogSize, fileSize: 2 * largeSize},
	{name: "overwrite of a setuid file", makeRequest: write("file", 10, 100), setUp: setPrivileges},
	{name: "overwrite of a file with capabilities", makeRequest: write("file", 10, 100), setUp: setCapabilities},
	{name: "write across the end", makeRequest: write("file", 5000, largeSize), logSize: largeLogSize},
	{name: "write beyond the end", makeRequest: write("file", 50_000, largeSize), logSize: largeLogSize},
	{name: "write beyond the size limit", makeRequest: write("file", math.MaxInt64-10, 100), err: unix.EINVAL},
	{name: "fallocate", makeRequest: allocate(0)},
	{name: "punch hole", makeRequest: allocate(unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE), fileSize: 2 * largeSize},
	{name: "zero range", makeRequest: allocate(unix.FALLOC_FL_ZERO_RANGE)},

	{name: "create xattr", makeRequest: changeXattr(protocol.OpSetXattr, "user.new", unix.XATTR_CREATE, makeData(5, 2000))},
	{name: "create existing xattr", makeRequest: changeXattr(protocol.OpSetXattr, "user.old", unix.XATTR_CREATE, []byte("old")), err: unix.EEXIST},
	{name: "replace xattr", makeRequest: changeXattr(protocol.OpSetXattr, "user.old", unix.XATTR_REPLACE, makeData(5, 2000))},
	{name: "remove xattr", makeRequest: changeXattr(protocol.OpRemoveXattr, "user.old", 0, nil)},
	{name: "remove missing xattr", makeRequest: changeXattr(protocol.OpRemoveXattr, "user.new", 0, nil), err: unix.ENODATA},
	{name: "set capabilities", makeRequest: runAsRoot(changeXattr(protocol.OpSetXattr, capabilityName, 0, capability[:]))},
	{name: "set ACL", makeRequest: changeXattr(protocol.OpSetXattr, accessACL, 0, makeACL(7))},
	{name: "remove ACL", makeRequest: changeXattr(protocol.OpRemoveXattr, accessACL, 0, nil), setUp: setAccessACL},

	{name: "lock", makeRequest: lock},
	{name: "unlock", makeRequest: unlock},
}

var (
	capability = [20]byte{3: 2, 4: 1} // revision 2, CAP_CHOWN permitted
	newOwner   = protocol.AttributeChange{Mask: protocol.ChangeOwner, UID: 3000, GID: 3000}
	now        = protocol.Timestamp{Nanoseconds: unix.UTIME_NOW}
)

func setAccessACL(f *fixture) error {
	return unix.Setxattr(f.getPath("file"), accessACL, makeACL(7), 0)
}

func setDefaultACL(f *fixture) error {
	return unix.Setxattr(f.getPath("empty"), defaultACL, makeACL(7), 0)
}

// setPrivileges adds what a write or chown removes in a transaction of its own.
func setPrivileges(f *fixture) error {
	return errors.Join(unix.Chmod(f.getPath("file"), 0o4755), setCapabilities(f))
}

func setCapabilities(f *fixture) error {
	return unix.Setxattr(f.getPath("file"), capabilityName, capability[:], 0)
}

func runAsRoot(makeRequest requestMaker) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := makeRequest(f)
		request.Caller = protocol.Credentials{}
		return request
	}
}

func create(name string, flags uint32) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.newRequest(protocol.OpCreate, name)
		request.OpenFlags, request.Mode, request.Umask = unix.O_RDWR|unix.O_CREAT|flags, 0o666, 0o027
		return request
	}
}

func createTemporary(f *fixture) *protocol.Request {
	request := f.newRequest(protocol.OpCreateTemporary, "empty")
	request.OpenFlags, request.Mode = unix.O_RDWR, 0o600
	return request
}

func linkTemporary(f *fixture) *protocol.Request {
	file := machine.GetFile(f.client.MustCall(createTemporary(f)))
	f.client.MustCall(file.NewAppend([]byte("temporary")))
	f.openFiles["temporary"] = file
	request := move(protocol.OpLink, "", "new", 0)(f)
	request.Target, request.Flags = protocol.Location{Base: file.Node}, protocol.FlagLinkable
	return request
}

func makeNode(name string, fileType uint32, target string) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.newRequest(protocol.OpMakeNode, name)
		request.Mode, request.Umask, request.Data = fileType|0o777, 0o027, []byte(target)
		return request
	}
}

func remove(op protocol.Op, name string) requestMaker {
	return func(f *fixture) *protocol.Request { return f.newRequest(op, name) }
}

func move(op protocol.Op, source, destination string, flags uint32) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.newRequest(op, source)
		request.Destination, request.Mode = &protocol.Location{Path: filepath.Join(f.directory, destination)}, flags
		return request
	}
}

func change(name string, attributes protocol.AttributeChange) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.newRequest(protocol.OpSetAttributes, name)
		request.Change = &attributes
		return request
	}
}

func truncateOpenFile(name string, size uint64) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.openFiles[name].NewRequest(protocol.OpSetAttributes)
		request.Change = &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: size}
		return request
	}
}

const appendOffset = math.MaxUint64

func write(name string, offset uint64, size int) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.openFiles[name].NewAppend(makeData(4, size))
		if offset != appendOffset {
			request.Flags, request.Offset = 0, offset
		}
		if size > protocol.MaxDataSize {
			require.NoError(f.t, f.client.Stage(request))
		}
		return request
	}
}

func appendWithoutStage(f *fixture) *protocol.Request {
	request := f.openFiles["file"].NewAppend(nil)
	request.StageID, request.Length = 1, 2*protocol.MaxDataSize
	return request
}

func writeInPlace(name string, offset uint64) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := write(name, offset, 0)(f)
		request.Data = makeData(4, protocol.MaxDataSize+largeSize)
		return f.client.SetInPlace(request)
	}
}

func preallocate(f *fixture) error {
	file, err := os.OpenFile(f.getPath("file"), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return errors.Join(unix.Fallocate(int(file.Fd()), 0, 0, protocol.MaxDataSize), file.Close(), os.Chtimes(file.Name(), initialTime, initialTime))
}

func allocate(mode uint32) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.openFiles["file"].NewRequest(protocol.OpAllocate)
		request.Mode, request.Offset, request.Length = mode, 5000, largeSize
		return request
	}
}

func changeXattr(op protocol.Op, name string, flags uint32, value []byte) requestMaker {
	return func(f *fixture) *protocol.Request {
		request := f.newRequest(op, "file")
		request.Name, request.Mode, request.Data = name, flags, value
		return request
	}
}

func lock(f *fixture) *protocol.Request {
	return newLockRequest(f.openFiles["file"], protocol.OpLock, protocol.WriteLock)
}

func unlock(f *fixture) *protocol.Request {
	f.client.MustCall(lock(f))
	return newLockRequest(f.openFiles["file"], protocol.OpLock, protocol.Unlock)
}
