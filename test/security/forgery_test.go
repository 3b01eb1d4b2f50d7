package security

import (
	"encoding/binary"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// getFileID returns the ID of a file on the server's ext4 disk, but for the volume's salt.
func getFileID(t *testing.T, path string) protocol.FileID {
	handle, _, err := unix.NameToHandleAt(unix.AT_FDCWD, path, 0)
	require.NoError(t, err)
	return protocol.FileID{Inode: uint64(binary.NativeEndian.Uint32(handle.Bytes())), Generation: uint64(binary.NativeEndian.Uint32(handle.Bytes()[4:]))}
}

// listAlterations returns each value that differs from original in one bit of its encoding.
func listAlterations[Value any, Pointer interface {
	*Value
	codec.Message
}](original Pointer) (alterations []Pointer) {
	for bit := range 8 * len(codec.Append(nil, original)) {
		encoded, altered := codec.Append(nil, original), Pointer(new(Value))
		if encoded[bit/8] ^= 1 << (bit % 8); codec.Decode(encoded, altered) == nil {
			alterations = append(alterations, altered)
		}
	}
	return alterations
}

func TestForgedNodesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 2)
	export, outside := cluster.GetExportPath(0), createSentinel(t, cluster)
	createFile(t, export+"/source", "", 0o666, ann)
	createFile(t, export+"/private/inner/file", secretText, 0o666, ann)
	require.NoError(t, os.Chmod(export+"/private", 0o700))
	p, admin := startSession(t, cluster, "host"), startSession(t, cluster, "admin")
	genuine := p.findNode(ann, "source")
	salt := getFileID(t, export).Generation ^ p.findNode(ann, "").ID.Generation
	deriveID := func(path string) protocol.FileID {
		id := getFileID(t, path)
		id.Generation ^= salt
		return id
	}
	require.Equal(t, deriveID(export+"/source"), genuine.ID, "this test no longer knows how to derive file IDs")

	// These two are genuine, but another host's.
	forged := []protocol.Location{{Base: admin.findNode(root, "private/inner/file")}, {Base: admin.findNode(root, "private/inner"), Path: "file"}}
	for _, authenticator := range []protocol.Authenticator{{}, genuine.Authenticator, p.findNode(ann, "").Authenticator} {
		for _, directory := range []string{export + "/private/inner", outside.path} {
			forged = append(forged,
				protocol.Location{Base: protocol.Node{ID: deriveID(directory), Authenticator: authenticator}, Path: "file"},
				protocol.Location{Base: protocol.Node{ID: deriveID(directory + "/file"), Authenticator: authenticator}})
		}
	}
	for _, node := range listAlterations(&genuine) {
		forged = append(forged, protocol.Location{Base: *node})
	}
	for _, location := range forged {
		for _, request := range listPathRequests(ann, location) {
			require.Empty(t, p.requireErrno(request, unix.ESTALE).Entries)
		}
	}
	requireContent(t, export+"/private/inner/file", secretText)

	// An authenticator is valid on one volume only.
	other := dialServer(t, cluster, "host", 1)
	require.NoError(t, other.sendHello(newHello(1)))
	foreign := protocol.Node{ID: other.findNode(ann, "").ID, Authenticator: p.findNode(ann, "").Authenticator}
	other.requireErrno(protocol.Request{Op: protocol.OpLookup, Caller: ann, Target: protocol.Location{Base: foreign}}, unix.ESTALE)
}

func (p *peer) requireUnwritable(file protocol.Request, expected ...unix.Errno) {
	p.t.Helper()
	allocate := file
	allocate.Op, allocate.Mode, allocate.Length = protocol.OpAllocate, unix.FALLOC_FL_ZERO_RANGE, 100
	for _, request := range []protocol.Request{buildWrite(file), allocate, buildLock(file, protocol.OpLock, protocol.Lock{Type: protocol.WriteLock})} {
		p.requireErrno(request, expected...)
	}
	file.Op, file.Change = protocol.OpSetAttributes, &protocol.AttributeChange{Mask: protocol.ChangeSize}
	p.requireErrno(file, append(expected, unix.EACCES)...) // Without a handle it is truncate(2).
}

func TestForgedHandlesAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	export := cluster.GetExportPath(0)
	createFile(t, export+"/own", "own", 0o600, ann)
	createFile(t, export+"/readable", "readable", 0o644, bob)
	createFile(t, export+"/writable", secretText, 0o622, bob)
	createFile(t, export+"/secret", secretText, 0o600, root)
	p, admin := startSession(t, cluster, "host"), startSession(t, cluster, "admin")
	caller := protocol.Credentials{UID: ann.UID, GID: ann.GID, Groups: []uint32{7, 8}}

	readOnly := p.openFile(caller, "readable", unix.O_RDONLY)
	p.requireUnwritable(readOnly, unix.EBADF)
	p.requireErrno(buildRead(p.openFile(caller, "writable", unix.O_WRONLY)), unix.EBADF)
	secret := protocol.Location{Base: p.findNode(ann, "secret")}
	forged := []protocol.Request{
		{Target: secret, Handle: p.openFile(caller, "own", unix.O_RDWR).Handle},
		{Target: secret, Handle: admin.openFile(root, "secret", unix.O_RDWR).Handle},
		{Target: secret, Handle: &protocol.Handle{Access: unix.R_OK | unix.W_OK, Authenticator: secret.Base.Authenticator}},
		{Target: secret},
		{Target: protocol.Location{Path: "secret"}, Handle: p.openFile(caller, "", unix.O_RDONLY).Handle},
		admin.openFile(root, "secret", unix.O_RDWR),
	}
	for _, handle := range listAlterations(readOnly.Handle) {
		forged = append(forged, protocol.Request{Target: readOnly.Target, Handle: handle})
	}
	for _, file := range forged {
		file.Caller = ann
		p.requireUnwritable(file, unix.ESTALE, unix.EBADF)
		p.requireErrno(buildRead(file), unix.ESTALE, unix.EBADF)
		file.Op, file.StageID = protocol.OpStage, 1
		p.requireErrno(file, unix.ESTALE, unix.EBADF)
	}
	requireContent(t, export+"/readable", "readable")
	requireContent(t, export+"/secret", secretText)
}

func TestReplayedHandlesEndWithTheirFileOrRootGrant(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	path := cluster.GetExportPath(0) + "/file"
	createFile(t, path, "old", 0o600, ann)
	createFile(t, cluster.GetExportPath(0)+"/secret", secretText, 0o600, root)
	p := startSession(t, cluster, "admin")
	removed, privileged := p.openFile(ann, "file", unix.O_RDWR), p.openFile(root, "secret", unix.O_RDWR)

	cluster.StopNode("server0")
	require.NoError(t, os.Remove(path))
	createFile(t, path, secretText, 0o600, bob)
	require.Equal(t, removed.Target.Base.ID.Inode, getFileID(t, path).Inode, "the file system did not reuse the inode")
	var settings config.Server
	_, err := config.Decode(cluster.GetConfigPath("server0"), &settings)
	require.NoError(t, err)
	settings.RootHosts = nil // the default
	require.NoError(t, config.Write(cluster.GetConfigPath("server0"), settings))
	cluster.StartNode("server0")

	p = startSession(t, cluster, "admin")
	p.requireErrno(buildRead(removed), unix.ESTALE)
	p.requireUnwritable(removed, unix.ESTALE)
	p.requireErrno(protocol.Request{Op: protocol.OpOpen, Target: privileged.Target}, unix.EACCES)
	p.requireErrno(buildRead(privileged), unix.EACCES)
	p.requireUnwritable(privileged, unix.EACCES)
}

func TestHostCannotUseAnotherHostsSession(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	createFile(t, cluster.GetExportPath(0)+"/file", "content", 0o666, ann)
	victim := startSession(t, cluster, "victim")
	lock, unlock := protocol.Lock{Type: protocol.WriteLock, Owner: 1}, protocol.Lock{Type: protocol.Unlock, Owner: 1}
	victimFile := victim.openFile(ann, "file", unix.O_RDWR)
	victim.requireSuccess(buildLock(victimFile, protocol.OpLock, lock))
	create := protocol.Request{Op: protocol.OpCreate, Caller: ann, Target: protocol.Location{Path: "created"}, OpenFlags: unix.O_CREAT | unix.O_EXCL | unix.O_RDWR}
	victim.requireSuccess(create)

	// From the victim's host, the first would resume the session and the second end it.
	for _, instance := range []uint64{victim.hello.Instance, victim.hello.Instance + 1} {
		p, hello := dialServer(t, cluster, "other", 0), victim.hello
		hello.Instance, hello.Attempt = instance, hello.Attempt+1
		require.NoError(t, p.sendHello(hello))
		require.NotEqual(t, victim.welcome.Session, p.welcome.Session)
		p.lastTag = victim.lastTag - 1 // the slot and sequence of the victim's create
		p.requireErrno(create, unix.EEXIST)
		file := p.openFile(ann, "file", unix.O_RDWR)
		p.requireSuccess(buildLock(file, protocol.OpLock, unlock))
		file.LockSession = victim.welcome.Session
		p.requireErrno(buildLock(file, protocol.OpLock, unlock), unix.EIO)
		p.requireSuccess(protocol.Request{Op: protocol.OpGoodbye})
	}
	lock.Owner++
	require.NotNil(t, victim.requireSuccess(buildLock(victimFile, protocol.OpTestLock, lock)).Lock, "the victim lost its lock")
}

// A duplicate gets its original's result, which must not become a handle with
// access that nothing checked.
func TestAlteredRetransmissionGrantsNothing(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	createFile(t, cluster.GetExportPath(0)+"/readable", "readable", 0o644, root)
	p := startSession(t, cluster, "host")
	target := protocol.Location{Path: "readable"}
	for _, original := range []protocol.Request{
		{Op: protocol.OpCreate, OpenFlags: unix.O_CREAT | unix.O_RDONLY},
		{Op: protocol.OpSetAttributes, Change: &protocol.AttributeChange{Mask: protocol.ChangeOwner, UID: 1<<32 - 1, GID: 1<<32 - 1}},
	} {
		original.Caller, original.Target = bob, target
		p.requireSuccess(original)
		p.lastTag--
		if reply := p.call(protocol.Request{Op: protocol.OpCreate, Caller: bob, Target: target, OpenFlags: unix.O_CREAT | unix.O_RDWR}); reply.Handle != nil {
			p.requireUnwritable(getOpenFile(bob, reply), unix.EBADF)
		}
	}
	requireContent(t, cluster.GetExportPath(0)+"/readable", "readable")
}

// A genuine witness of a position that the log lacks stops the volume.
func TestForgedWitnessDoesNotStopVolume(t *testing.T) {
	t.Parallel()
	cluster := startServers(t, 1)
	hello := newHello(0)
	hello.Witness = startSession(t, cluster, "host").welcome.Witness
	cluster.StopNode("server0")
	cluster.StartNode("server0")
	bystander := startSession(t, cluster, "other")
	for _, witness := range listAlterations(&hello.Witness) {
		hello.Witness, hello.Attempt = *witness, hello.Attempt+1
		require.NoError(t, dialServer(t, cluster, "host", 0).sendHello(hello))
	}
	bystander.requireSuccess(protocol.Request{Op: protocol.OpLookup, Caller: ann})
}
