package diskfault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// runDebugfs edits the unmounted image, and mounts it again.
func runDebugfs(t *testing.T, m *machine.Machine, command string) {
	require.NoError(t, m.Image.Unmount())
	output, err := exec.Command("debugfs", "-n", "-w", "-R", command, m.Image.Path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, m.Image.Mount())
}

func TestCorruptInodeDoesNotCountAsRemoved(t *testing.T) {
	t.Parallel()
	// Groups of 8 inodes put the files beyond the first block of group descriptors.
	for name, mkfsArguments := range map[string][]string{
		"default":      nil,
		"32-bit":       {"-b", "1024", "-g", "2048", "-N", "640", "-O", "^64bit"},
		"meta_bg":      {"-b", "1024", "-g", "2048", "-N", "640", "-O", "64bit,meta_bg,^resize_inode"},
		"every backup": {"-b", "1024", "-g", "2048", "-N", "640", "-O", "64bit,meta_bg,^resize_inode,^sparse_super"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := startMachine(t, "ext4", mkfsArguments...)
			m.Stop()
			for index := range 400 {
				require.NoError(t, os.WriteFile(m.GetPath(fmt.Sprint(index)), nil, 0o644))
			}
			require.NoError(t, m.Start())
			client := m.NewClient("client")
			corrupt, removed, replaced := client.LookUp("399").Node, client.LookUp("398").Node, client.LookUp("397").Node
			m.Stop()
			require.NoError(t, os.Remove(m.GetPath("397")))
			m.Reboot()
			require.NoError(t, os.WriteFile(m.GetPath("new"), nil, 0o644))
			require.NoError(t, os.Remove(m.GetPath("398")))
			runDebugfs(t, m, "set_inode_field export/399 checksum 1")
			restartServer(t, m, client)

			lookUp := func(node protocol.Node) unix.Errno {
				return client.Call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: node}}).Errno
			}
			require.Equal(t, unix.EIO, lookUp(corrupt))
			require.Equal(t, unix.ESTALE, lookUp(removed))
			require.Equal(t, unix.ESTALE, lookUp(replaced))
		})
	}
}

func TestRecoveryKeepsTheLoggedWritesOfACorruptInode(t *testing.T) {
	t.Parallel()
	m := startMachine(t, "ext4")
	client := m.NewClient("client")
	file := client.Open("file", 0)
	restartServer(t, m, client)
	client.MustCall(file.NewAppend([]byte("logged")))
	m.CutPower()
	runDebugfs(t, m, "set_inode_field export/file checksum 1")
	require.ErrorIs(t, m.Start(), unix.EIO)

	runDebugfs(t, m, "set_inode_field export/file checksum calc")
	require.NoError(t, m.Start())
	requireContent(t, m, "file", []byte("logged"))
}

// ext4 opens no inode that holds an xattr's value, although it is allocated.
func TestFileWhoseInodeHoldsAnXattrCountsAsRemoved(t *testing.T) {
	t.Parallel()
	m := startMachine(t, "ext4", "-O", "ea_inode")
	m.Stop()
	require.NoError(t, errors.Join(os.WriteFile(m.GetPath("kept"), nil, 0o644), os.WriteFile(m.GetPath("removed"), nil, 0o644)))
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	removed := client.LookUp("removed").Node
	m.Stop()
	require.NoError(t, os.Remove(m.GetPath("removed")))
	runDebugfs(t, m, "set_super_value error_count 1")
	require.NoError(t, unix.Setxattr(m.GetPath("kept"), "user.large", makeData(8192), 0))
	restartServer(t, m, client)
	require.Equal(t, unix.ESTALE, client.Call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: removed}}).Errno)
}
