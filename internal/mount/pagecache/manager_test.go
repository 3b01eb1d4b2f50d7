package pagecache

import (
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// newTestManager returns a manager without a mount or a server.
func newTestManager() *Manager {
	return &Manager{nodes: inode.NewTable("volume", AllocateNode)}
}

// importMappedFile returns a file that has inherited pages and a writable handle.
func importMappedFile() (*Manager, *inode.Node) {
	m, state := newTestManager(), inode.NodeState{ID: 2, HasPages: true, LookupCount: 1}
	file := m.nodes.Import([]inode.NodeState{state}, 0, state.ID).Find(state.ID)
	m.ImportFile(file, &state)
	m.nodes.AddHandle(&inode.Handle{Node: file, Remote: &protocol.Handle{Access: unix.R_OK | unix.W_OK}})
	return m, file
}

func TestInheritedPagesMayBeDirty(t *testing.T) {
	m, file := importMappedFile()
	require.True(t, m.mayHaveDirtyPages(file))
}

// The kernel refuses a reply without a file type, and never returns its lookup count.
func TestSyncedLookupOfInheritedFileHasItsType(t *testing.T) {
	m, file := importMappedFile()
	var out fuse.EntryOut
	require.Equal(t, fuse.OK, m.fillSyncedEntry(file, &out))
	require.EqualValues(t, unix.S_IFREG, out.Mode&unix.S_IFMT)
}

type ignoredNames struct{}

func (ignoredNames) RecordFormerNameLocked(*inode.Node, inode.EntryName) {}

func (ignoredNames) IsContestedLocked(inode.EntryName) bool { return false }
