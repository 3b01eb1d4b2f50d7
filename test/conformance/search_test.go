package conformance

import (
	"encoding/binary"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/dirpair"
)

// TestChecksAtLookup covers the permissions that the kernel uses without a request of their own.
func TestChecksAtLookup(t *testing.T) {
	dirpair.Run(t, checkDotInSymlinkNeedsSearchPermission, checkDotAfterKnownName, checkDotOnCoveringMount, checkUndecodedCallsOnSpecialFiles)
}

// Opcodes of linux/io_uring.h.
const ringOpen, ringStatx, ringOpenHow, ringRename, ringUnlink = 18, 21, 28, 35, 36

// makeAddress copies data outside the Go heap, with a final NUL.
func makeAddress(t *testing.T, data string) uint64 {
	buffer := makeBuffer(t, len(data)+1)
	copy(buffer, data+"\x00")
	return getAddress(buffer)
}

// runPathEntry runs one io_uring request on path as alice, and returns its errno. It closes the result of an open.
func (r *ring) runPathEntry(path string, entry uring.Entry) error {
	entry.FD, entry.Address = unix.AT_FDCWD, makeAddress(r.t, path)
	return identity.RunAs(protocol.Credentials{UID: uint32(alice.UID), GID: uint32(alice.GID)}, func() error {
		switch result := r.run(entry)[0]; {
		case result < 0:
			return unix.Errno(-result)
		case entry.Opcode == ringOpen, entry.Opcode == ringOpenHow:
			return unix.Close(result)
		}
		return nil
	})
}

func makeStatxEntry(t *testing.T) uring.Entry {
	return uring.Entry{Opcode: ringStatx, Length: unix.STATX_BASIC_STATS, Offset: getAddress(makeBuffer(t, 256))}
}

func checkDotInSymlinkNeedsSearchPermission(t *testing.T, p pair) {
	require.NoError(t, unix.Chmod(p.A, 0o777))
	writeFile(t, p.A+"/file", "data", 0o666)
	r := newRing(t, 1, 0)
	for name, expected := range map[string]error{"private": unix.EACCES, "denying": unix.EACCES, "public": nil} {
		makeDirectory(t, p.A+"/"+name, map[bool]uint32{true: 0o700, false: 0o755}[name == "private"])
		if name == "denying" {
			require.NoError(t, errors.Join(unix.Setxattr(p.A+"/denying", accessACL, encodeACL(alice.UID, 0), 0), unix.Chmod(p.A+"/denying", 0o755)))
		}
		link, parent := p.B+"/link-"+name, p.B+"/"+name+"/.."
		require.NoError(t, unix.Symlink(name+"/../file", link))
		runAs(t, alice, func() {
			assert.Equal(t, expected, unix.Truncate(link, 0), name)
			assert.Equal(t, expected, unix.Utimes(link, nil), name)
			assert.Equal(t, expected, unix.Bind(makeSocket(t), &unix.SockaddrUnix{Name: parent + "/socket"}), name)
			assert.NoError(t, tryStat(p.B+"/./"+name), "the last component needs no search permission")
		})
		assert.Equal(t, expected, r.runPathEntry(parent+"/file", makeStatxEntry(t)), name)
		assert.NoError(t, r.runPathEntry(p.B+"/"+name, makeStatxEntry(t)), name)
	}
}

// The directory's name also occurs in the call's path, or in the target that an earlier request has followed.
func checkDotAfterKnownName(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/data", 0o755)
	makeDirectory(t, p.A+"/data/data", 0o700)
	writeFile(t, p.A+"/data/file", "data", 0o666)
	require.NoError(t, errors.Join(unix.Symlink("data/../file", p.A+"/data/link"), unix.Symlink("data", p.A+"/data/alias")))
	outside := dirpair.MakeDirectory(t, os.TempDir())
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(outside)) })
	require.NoError(t, errors.Join(unix.Mkdir(outside+"/data", 0o755), unix.Symlink(p.B+"/data/data/../file", outside+"/data/data")))
	hasAnnotation := dirpair.ProbeKernel(t).AnnotationError == nil
	runAs(t, alice, func() {
		assert.Equal(t, unix.EACCES, unix.Truncate(p.B+"/data/link", 0))
		if hasAnnotation { // nothing else shows the target of a symlink outside the volume
			assert.Equal(t, unix.EACCES, unix.Truncate(outside+"/data/data", 0))
		}
	})
	r := newRing(t, 1, 0)
	for range 3 {
		assert.NoError(t, r.runPathEntry(p.B+"/data/alias", makeStatxEntry(t)))
		assert.Equal(t, unix.EACCES, r.runPathEntry(p.B+"/data/data/../file", makeStatxEntry(t)))
	}
}

func checkDotOnCoveringMount(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/cache", 0o700)
	require.NoError(t, unix.Mount("none", p.B+"/cache", "tmpfs", 0, "mode=1777"))
	defer func() { require.NoError(t, unix.Unmount(p.B+"/cache", unix.MNT_DETACH)) }()
	r := newRing(t, 1, 0)
	for _, path := range []string{p.B + "/cache/.", p.B + "/cache/.."} {
		runAs(t, alice, func() { assert.NoError(t, tryStat(path), path) })
		assert.NoError(t, r.runPathEntry(path, makeStatxEntry(t)), path)
	}
}

func checkUndecodedCallsOnSpecialFiles(t *testing.T, p pair) {
	fifo, socket := p.B+"/fifo", p.B+"/socket"
	require.NoError(t, errors.Join(unix.Chmod(p.A, 0o777), unix.Mkfifo(fifo, 0o644), unix.Mknod(socket, unix.S_IFSOCK|0o644, 0)))
	r := newRing(t, 8, 0)
	for range 2 { // The queue still has the earlier entries.
		for flags, expected := range map[uint32]error{unix.O_RDONLY: nil, unix.O_RDWR: unix.EACCES, unix.O_WRONLY: unix.EACCES} {
			flags |= unix.O_NONBLOCK | unix.O_CLOEXEC
			runAs(t, alice, func() {
				assert.Equal(t, expected, getError(unix.Openat2(unix.AT_FDCWD, fifo, &unix.OpenHow{Flags: uint64(flags)})), "flags %#o", flags)
			})
			assert.Equal(t, expected, r.runPathEntry(fifo, uring.Entry{Opcode: ringOpen, TransferFlags: flags}), "flags %#o", flags)
			how := string(binary.NativeEndian.AppendUint64(nil, uint64(flags))) + makeZeros(16)
			assert.Equal(t, expected, r.runPathEntry(fifo, uring.Entry{Opcode: ringOpenHow, Offset: makeAddress(t, how), Length: unix.SizeofOpenHow}), "flags %#o", flags)
		}
	}
	if p.Cluster != nil { // That descriptor would let its holder connect.
		assert.Equal(t, unix.EACCES, r.runPathEntry(socket, uring.Entry{Opcode: ringOpen, TransferFlags: unix.O_PATH}))
	}
	assert.NoError(t, r.runPathEntry(socket, makeStatxEntry(t)))
	workingDirectory := int32(unix.AT_FDCWD)
	assert.NoError(t, r.runPathEntry(fifo, uring.Entry{Opcode: ringRename, Length: uint32(workingDirectory), Offset: makeAddress(t, socket)}))
	assert.NoError(t, r.runPathEntry(socket, uring.Entry{Opcode: ringUnlink}))
}
