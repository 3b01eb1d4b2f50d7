package diskfault

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// The first release accepted inline_data, so such a volume must still open with the option.
func TestRedoFindsInlineDirectories(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4", "-O", "inline_data")
	m.Options.LogSize, m.Options.AllowUnsafeFileSystem = logSize, true
	m.Initialize()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	client.MustCall(newMakeNode("show", unix.S_IFDIR, ""))
	client.MustCall(newMakeNode("show/shot", unix.S_IFDIR, ""))
	client.Open("show/shot/old", 0)
	require.NoError(t, m.Sync())
	rename := machine.NewRequest(protocol.OpRename, "show/shot/old")
	rename.Destination = &protocol.Location{Path: "show/shot/new"}
	client.MustCall(rename)
	m.CutPower()
	restartServer(t, m, client)
	require.FileExists(t, m.GetPath("show/shot/new"))
}
