package security

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

const secretText = "text that no client may read"

// sentinel is a directory beside the export, on the same file system, that every
// user could change if a path reached it. The test fails if anything does.
type sentinel struct {
	t      *testing.T
	path   string
	inodes map[uint64]bool // its own, its file's and its parent's
}

func createSentinel(t *testing.T, cluster *testcluster.Cluster) *sentinel {
	s := &sentinel{t: t, path: filepath.Join(cluster.GetExportPath(0), "../outside"), inodes: map[uint64]bool{}}
	createFile(t, s.path+"/file", secretText, 0o666, ann)
	require.NoError(t, os.Chmod(s.path, 0o777))
	for _, path := range []string{s.path, s.path + "/file", s.path + "/.."} {
		s.inodes[getFileID(t, path).Inode] = true
	}
	original := s.describeTree()
	t.Cleanup(func() { assert.Equal(t, original, s.describeTree(), "a call changed something outside the export") })
	return s
}

// describeTree relies on the ctime, which every change to an inode advances.
func (s *sentinel) describeTree() (description string) {
	assert.NoError(s.t, filepath.WalkDir(s.path, func(path string, _ fs.DirEntry, _ error) error {
		var stat unix.Stat_t
		err := unix.Lstat(path, &stat)
		description += fmt.Sprintln(path, stat.Ino, stat.Mode, stat.Uid, stat.Nlink, stat.Size, stat.Ctim)
		return err
	}))
	return description
}

func (s *sentinel) checkReply(reply *protocol.Reply) *protocol.Reply {
	s.t.Helper()
	for _, entry := range reply.Entries {
		require.False(s.t, s.inodes[entry.Node.ID.Inode], "the reply refers to a file outside the export")
	}
	require.False(s.t, strings.Contains(string(reply.Data), secretText), "the reply contains the secret")
	return reply
}

// listPathRequests returns one request for each way to use location. Those with
// two locations expect a regular file named "source".
func listPathRequests(caller protocol.Credentials, location protocol.Location) []protocol.Request {
	source := protocol.Location{Path: "source"}
	change := func(change protocol.AttributeChange) protocol.Request {
		return protocol.Request{Op: protocol.OpSetAttributes, Change: &change}
	}
	requests := []protocol.Request{
		{Op: protocol.OpLookup},
		{Op: protocol.OpAccess, Mode: unix.R_OK},
		{Op: protocol.OpOpen},
		{Op: protocol.OpOpen, OpenFlags: unix.O_RDWR},
		{Op: protocol.OpReadLink},
		{Op: protocol.OpGetXattr, Name: "user.key"},
		{Op: protocol.OpListXattrs},
		{Op: protocol.OpCreate, OpenFlags: unix.O_RDWR | unix.O_TRUNC},
		{Op: protocol.OpCreate, OpenFlags: unix.O_RDWR | unix.O_CREAT, Mode: 0o666},
		{Op: protocol.OpCreateTemporary, OpenFlags: unix.O_RDWR, Mode: 0o666},
		{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o777},
		{Op: protocol.OpMakeNode, Mode: unix.S_IFLNK, Data: []byte("target")},
		change(protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o777}),
		change(protocol.AttributeChange{Mask: protocol.ChangeOwner, UID: caller.UID, GID: caller.GID}),
		change(protocol.AttributeChange{Mask: protocol.ChangeSize}),
		change(protocol.AttributeChange{Mask: protocol.ChangeTimes}),
		{Op: protocol.OpSetXattr, Name: "user.key"},
		{Op: protocol.OpRemoveXattr, Name: "user.key"},
		{Op: protocol.OpLink, Destination: &protocol.Location{Path: "linked"}},
		{Op: protocol.OpLink, Target: source, Destination: &location},
		{Op: protocol.OpRename, Destination: &protocol.Location{Path: "renamed"}},
		{Op: protocol.OpRename, Target: source, Destination: &location},
		{Op: protocol.OpUnlink},
		{Op: protocol.OpRemoveDirectory},
	}
	for index := range requests {
		if requests[index].Caller = caller; requests[index].Target != source {
			requests[index].Target = location
		}
	}
	return requests
}

func TestPathsCannotLeaveExport(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	export, outside := cluster.GetExportPath(0), createSentinel(t, cluster)
	createFile(t, export+"/source", "", 0o666, ann)
	createFile(t, export+"/directory/file", "", 0o666, ann)
	require.NoError(t, os.Symlink("../outside", export+"/relative"))
	require.NoError(t, os.Symlink(outside.path, export+"/absolute"))
	p := startSession(t, cluster, "admin")
	check := func(location protocol.Location, expected unix.Errno) {
		for _, request := range listPathRequests(root, location) {
			for _, request.Flags = range []protocol.Flags{0, protocol.FlagFollow} {
				outside.checkReply(p.requireErrno(request, expected))
			}
		}
	}
	for _, path := range []string{
		"..", "../outside/file", "../outside/new", "directory/../..", "directory/../../outside/file", "./../outside/file",
		"directory/..", "directory/.", "directory//file", "directory/", "..\x00", "directory\x00/file", outside.path + "/file",
	} {
		check(protocol.Location{Path: path}, unix.EINVAL)
	}
	check(protocol.Location{Base: p.findNode(root, "directory"), Path: "../../outside/file"}, unix.EINVAL)
	for _, link := range []string{"relative", "absolute"} {
		for _, name := range []string{"file", "new"} {
			for _, request := range listPathRequests(root, protocol.Location{Path: link + "/" + name}) {
				outside.checkReply(p.requireErrno(request, unix.ELOOP, unix.ENOTDIR))
			}
			check(protocol.Location{Base: p.findNode(root, link), Path: name}, unix.ENOTDIR)
		}
	}

	// As the last component or the base, a symlink is itself the subject.
	for index := range listPathRequests(root, protocol.Location{}) {
		for _, target := range []string{"", "/file", "/new"} {
			for _, flags := range []protocol.Flags{0, protocol.FlagFollow} {
				name := fmt.Sprint("link", p.lastTag)
				require.NoError(t, os.Symlink(outside.path+target, export+"/"+name))
				createFile(t, export+"/source", "", 0o666, ann)
				for _, location := range []protocol.Location{{Base: p.findNode(root, name)}, {Path: name}} {
					request := listPathRequests(root, location)[index]
					request.Flags = flags
					require.Nil(t, outside.checkReply(p.call(request)).Handle, "%v opened a symlink", request.Op)
				}
			}
		}
	}
}

// A device node would give access to the server's own devices.
func TestServerOpensNoSpecialFile(t *testing.T) {
	t.Parallel()
	p := startSession(t, startServers(t, 1), "admin")
	for name, fileType := range map[string]uint32{"null": unix.S_IFCHR, "fifo": unix.S_IFIFO} {
		target := protocol.Location{Path: name}
		p.requireSuccess(protocol.Request{Op: protocol.OpMakeNode, Target: target, Mode: fileType | 0o666, Device: unix.Mkdev(1, 3)})
		for _, request := range listPathRequests(root, target) {
			if request.Op == protocol.OpOpen || request.Op == protocol.OpCreate {
				p.requireErrno(request, unix.ENXIO, unix.ESTALE)
			}
		}
	}
}

func TestWalkNeedsSearchPermission(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	export := cluster.GetExportPath(0)
	createFile(t, export+"/source", "", 0o666, bob)
	createFile(t, export+"/private/inner/file", secretText, 0o666, bob)
	require.NoError(t, os.Chmod(export+"/private/inner", 0o777))
	require.NoError(t, os.Chmod(export+"/private", 0o766))
	p := startSession(t, cluster, "host")
	for _, location := range []protocol.Location{
		{Path: "private/inner/file"}, {Path: "private/inner"}, {Path: "private/absent"}, {Base: p.findNode(bob, "private"), Path: "inner/file"},
	} {
		for _, request := range listPathRequests(bob, location) {
			require.LessOrEqual(t, len(p.requireErrno(request, unix.EACCES).Entries), 1, "%v disclosed an entry of the directory", request.Op)
		}
	}
	requireContent(t, export+"/private/inner/file", secretText)
}

// One host exchanges a name with others while a second host uses it. Every call
// must act on the file that its own walk was permitted to reach.
func TestRenameRacesGrantNothing(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	export, outside := cluster.GetExportPath(0), createSentinel(t, cluster)
	createFile(t, export+"/public/file", "public", 0o666, ann)
	createFile(t, export+"/private/file", secretText, 0o666, ann)
	createFile(t, export+"/ownfile", "public", 0o666, ann)
	createFile(t, export+"/rootfile", secretText, 0o600, root)
	require.NoError(t, os.Chmod(export+"/private", 0o700))
	require.NoError(t, os.Symlink(outside.path, export+"/directorylink"))
	require.NoError(t, os.Symlink(outside.path+"/file", export+"/filelink"))

	var stopped atomic.Bool
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stopped.Store(true)
	for _, path := range []string{"public/file", "ownfile", "public/file", "ownfile"} {
		p := startSession(t, cluster, "host")
		requests := slices.DeleteFunc(listPathRequests(ann, protocol.Location{Path: path}), func(request protocol.Request) bool {
			return request.Destination != nil || request.Op == protocol.OpUnlink // The names must stay.
		})
		callers.Go(func() {
			counts := map[unix.Errno]int{}
			for index := 0; !stopped.Load(); index++ {
				reply := outside.checkReply(p.call(requests[index%len(requests)]))
				if counts[reply.Errno]++; reply.Handle != nil {
					outside.checkReply(p.call(buildRead(getOpenFile(ann, reply))))
				}
			}
			t.Logf("%s: %v", path, counts)
			assert.Positive(t, min(counts[0], counts[unix.EACCES], counts[unix.ELOOP]), "the calls did not race")
		})
	}
	admin := startSession(t, cluster, "admin")
	for range 200 {
		for _, pair := range [][2]string{{"public", "private"}, {"public", "directorylink"}, {"ownfile", "rootfile"}, {"ownfile", "filelink"}} {
			for range 2 {
				admin.requireSuccess(protocol.Request{
					Op: protocol.OpRename, Mode: unix.RENAME_EXCHANGE, Target: protocol.Location{Path: pair[0]}, Destination: &protocol.Location{Path: pair[1]},
				})
			}
		}
	}
	requireContent(t, export+"/private/file", secretText)
	requireContent(t, export+"/rootfile", secretText)
}
