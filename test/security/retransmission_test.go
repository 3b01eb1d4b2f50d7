package security

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// repeatOpen sends an open, calls beforeDuplicate, and returns the file of the reply to its retransmission.
func (p *peer) repeatOpen(caller protocol.Credentials, path string, beforeDuplicate func()) protocol.Request {
	request := protocol.Request{Op: protocol.OpCreate, Caller: caller, Target: protocol.Location{Path: path}, OpenFlags: unix.O_CREAT | unix.O_TRUNC | unix.O_RDWR}
	p.requireSuccess(request)
	beforeDuplicate()
	p.lastTag--
	return getOpenFile(caller, p.requireSuccess(request))
}

func TestRetransmittedOpenDoesNotEscapeRevocation(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	replaceFile := func(name, text string) {
		require.NoError(t, os.WriteFile(directory+"/new", []byte(text), 0o644))
		require.NoError(t, os.Rename(directory+"/new", directory+"/"+name))
	}
	replaceFile("passwd", "member:x:2001:2001::/:\nnobody:x:65534:65534::/:\n")
	replaceFile("group", "project:x:3001:member\n")
	cluster := testcluster.Start(t, testcluster.Options{Clients: testcluster.NoClients, PasswdFile: directory + "/passwd", GroupFile: directory + "/group", Lease: ioTimeout})
	export, member := cluster.GetExportPath(0), protocol.Credentials{UID: 2001, GID: 2001, Groups: []uint32{3001}}
	createFile(t, export+"/project", "", 0o660, protocol.Credentials{GID: 3001})
	createFile(t, export+"/shared/public", "", 0o666, root)
	require.NoError(t, os.Chmod(export+"/shared", 0o777))
	p := startSession(t, cluster, "host")

	requireRevoked := func(file protocol.Request) {
		p.requireErrno(buildRead(file), unix.EACCES)
		p.requireUnwritable(file, unix.EACCES)
	}
	requireRevoked(p.repeatOpen(member, "project", func() { replaceFile("group", "") }))
	nobody := protocol.Credentials{UID: protocol.AnonymousID, GID: protocol.AnonymousID}
	requireRevoked(p.repeatOpen(nobody, "shared/public", func() { replaceFile("passwd", "member:x:2001:2001::/:\n") }))

	// A dropped group, or a squashed root, that the open did not need costs nothing. The new files have mode 0.
	p.requireSuccess(buildWrite(p.repeatOpen(member, "shared/created", func() {})))
	p.requireSuccess(buildWrite(p.repeatOpen(root, "shared/squashed", func() {})))
	public := p.repeatOpen(member, "shared/public", func() {})
	require.NoError(t, os.Chmod(export+"/shared/public", 0o600))
	p.requireSuccess(buildWrite(public))
}
