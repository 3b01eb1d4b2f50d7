package crash

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const (
	accessACL      = "system.posix_acl_access"
	capabilityName = "security.capability"
	defaultACL     = "system.posix_acl_default"
)

// initialTime is the mtime of every file that a fixture starts with.
var initialTime = time.Unix(1_000_000_000, 0)

// fixture is one scenario's directory and clients.
type fixture struct {
	t         *testing.T
	machine   *machine.Machine
	scenario  scenario
	directory string            // relative to the export
	labels    map[uint64]string // the first name of each initial inode

	client, observer *machine.Client
	openFiles        map[string]machine.File // of client
	observedFile     machine.File            // "file", opened by observer
	observerFile     machine.File            // a file that only observer uses
	earlierCalls     []exchange
	call             exchange // the scenario's mutation; reply is nil until it is acknowledged
}

type exchange struct {
	request *protocol.Request
	reply   *protocol.Reply
}

func makeData(seed byte, size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// makeACL grants permissions to user 2000, and nothing to the owning group.
func makeACL(permissions uint16) []byte {
	const undefinedID = math.MaxUint32
	acl, _ := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{0x01, 7, undefinedID}, {0x02, permissions, 2000}, {0x04, 0, undefinedID}, {0x10, permissions, undefinedID}, {0x20, 0, undefinedID}})
	return acl
}

func (f *fixture) getPath(name string) string {
	return f.machine.GetPath(filepath.Join(f.directory, name))
}

// newFixture creates the files, behind the back of a server that is not running.
func newFixture(t *testing.T, m *machine.Machine, s scenario, directory string) *fixture {
	f := &fixture{t: t, machine: m, scenario: s, directory: directory, labels: map[uint64]string{}, openFiles: map[string]machine.File{}}
	for _, name := range []string{"", "empty", "full", "private"} {
		require.NoError(t, os.Mkdir(f.getPath(name), 0o755))
	}
	require.NoError(t, errors.Join(
		os.WriteFile(f.getPath("file"), makeData(1, max(s.fileSize, 10_000)), 0o644),
		os.WriteFile(f.getPath("other"), makeData(2, 100), 0o644),
		os.WriteFile(f.getPath("full/child"), makeData(3, 100), 0o644),
		os.Link(f.getPath("full/child"), f.getPath("link")),
		os.Symlink("file", f.getPath("symlink")),
		unix.Mkfifo(f.getPath("fifo"), 0o644),
		unix.Setxattr(f.getPath("file"), "user.old", []byte("old"), 0)))
	times := slices.Repeat([]unix.Timespec{{Sec: initialTime.Unix()}}, 2)
	f.walkTree(func(name string, status *unix.Statx_t) {
		if f.labels[status.Ino] == "" {
			f.labels[status.Ino] = name
		}
		require.NoError(t, os.Lchown(f.getPath(name), int(machine.User.UID), int(machine.User.GID)))
		require.NoError(t, unix.UtimesNanoAt(unix.AT_FDCWD, f.getPath(name), times, unix.AT_SYMLINK_NOFOLLOW))
	})
	if s.setUp != nil {
		require.NoError(t, s.setUp(f))
	}
	return f
}

// connect opens files, makes an orphan through calls that stay in the reply
// table, and prepares the scenario's request.
func (f *fixture) connect() {
	f.client, f.observer = f.machine.NewClient(f.directory), f.machine.NewClient(f.directory+" observer")
	f.observerFile = f.observer.Open(f.directory+"/private/observer", 0)
	f.observedFile = f.openReadOnly(f.observer, "file")
	f.openFiles["other"] = f.openReadOnly(f.client, "other")
	f.openFiles["file"] = f.client.Open(f.directory+"/file", unix.O_APPEND)

	callEarlier := func(request *protocol.Request) *protocol.Reply {
		reply, err := f.client.Send(*f.client.Number(request, uint32(1+len(f.earlierCalls))))
		require.NoError(f.t, err)
		require.NoError(f.t, reply.GetError())
		f.earlierCalls = append(f.earlierCalls, exchange{request, reply})
		return reply
	}
	f.openFiles["orphan"] = machine.GetFile(callEarlier(create("private/orphan", unix.O_EXCL)(f)))
	callEarlier(f.openFiles["orphan"].NewAppend([]byte("orphan")))
	callEarlier(f.newRequest(protocol.OpUnlink, "private/orphan"))
	f.call.request = f.client.Number(f.scenario.makeRequest(f), 0)
}

func (f *fixture) openReadOnly(client *machine.Client, name string) machine.File {
	return machine.GetFile(client.MustCall(f.newRequest(protocol.OpOpen, name)))
}

func (f *fixture) newRequest(op protocol.Op, name string) *protocol.Request {
	return machine.NewRequest(op, filepath.Join(f.directory, name))
}

func (f *fixture) resumeClients() {
	f.client.Resume()
	f.observer.Resume()
}

func (f *fixture) setAppendOnly(isAppendOnly bool) error {
	file, err := os.Open(f.getPath("file"))
	if err != nil {
		return err
	}
	defer file.Close()
	return tree.SetInodeFlag(int(file.Fd()), tree.AppendOnlyFlag, isAppendOnly)
}

func (f *fixture) allowRemoval() {
	if f.scenario.setUp != nil {
		require.NoError(f.t, f.setAppendOnly(false))
	}
}

func (f *fixture) walkTree(visit func(name string, status *unix.Statx_t)) {
	require.NoError(f.t, fs.WalkDir(os.DirFS(f.getPath("")), ".", func(name string, _ fs.DirEntry, err error) error {
		var status unix.Statx_t
		if err = errors.Join(err, unix.Statx(unix.AT_FDCWD, f.getPath(name), unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BASIC_STATS, &status)); err == nil {
			visit(name, &status)
		}
		return err
	}))
}

// state describes a fixture, one line for each file.
type state struct {
	portable []string // equal in every run of the scenario
	exact    []string // file IDs and mtimes, which must be stable within one run
}

// describeTree reads the export directly, as a backup tool would.
func (f *fixture) describeTree() (lines []string) {
	f.walkTree(func(name string, status *unix.Statx_t) {
		path, modifyTime := f.getPath(name), "recent"
		if status.Mtime.Sec < initialTime.Unix()+1000 {
			modifyTime = fmt.Sprint(status.Mtime.Sec)
		}
		line := fmt.Sprintf("%s: inode=%q mode=%o owner=%d:%d links=%d mtime=%s append=%t", name, f.labels[status.Ino],
			status.Mode, status.Uid, status.Gid, status.Nlink, modifyTime, status.Attributes&unix.STATX_ATTR_APPEND != 0)
		switch status.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			data, err := os.ReadFile(path)
			require.NoError(f.t, err)
			line += describeData(data)
		case unix.S_IFLNK:
			target, err := os.Readlink(path)
			require.NoError(f.t, err)
			line += describeData([]byte(target))
		}
		buffer := make([]byte, 8192)
		size, err := unix.Llistxattr(path, buffer)
		require.NoError(f.t, err)
		for _, xattr := range slices.Sorted(strings.FieldsFuncSeq(string(buffer[:size]), func(r rune) bool { return r == 0 })) {
			size, err := unix.Lgetxattr(path, xattr, buffer)
			require.NoError(f.t, err)
			line += " " + xattr + describeData(buffer[:size])
		}
		lines = append(lines, line)
	})
	return lines
}

func describeData(data []byte) string {
	return fmt.Sprintf(" size=%d hash=%.4x", len(data), sha256.Sum256(data))
}

// describeState adds what clients see: file IDs, open files, orphans among them, and locks.
func (f *fixture) describeState() state {
	s := state{portable: f.describeTree()}
	for _, line := range s.portable {
		name, _, _ := strings.Cut(line, ":")
		entry := f.observer.LookUp(filepath.Join(f.directory, name))
		s.exact = append(s.exact, fmt.Sprint(name, " ", entry.Node.ID, entry.Attributes.ModifyTime, entry.Attributes.LinkCount))
	}
	for _, name := range slices.Sorted(maps.Keys(f.openFiles)) {
		file := f.openFiles[name]
		s.portable = append(s.portable, fmt.Sprintf("handle of %s: links=%d%s", name, f.statNode(file.Node).LinkCount, describeData(f.client.ReadFile(file))))
	}
	s.portable = append(s.portable, fmt.Sprintf("lock: %v", f.observer.MustCall(newLockRequest(f.observedFile, protocol.OpTestLock, protocol.WriteLock)).Lock))
	return s
}

func (f *fixture) statNode(node protocol.Node) protocol.Attributes {
	return f.client.MustCall(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: node}}).GetLastEntry().Attributes
}

func newLockRequest(file machine.File, op protocol.Op, lockType protocol.LockType) *protocol.Request {
	request := file.NewRequest(op)
	request.Lock = &protocol.Lock{Type: lockType, Owner: 1, End: 99}
	return request
}
