package pagecache

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A forwarded stat can answer a GETATTR that the kernel sent after the extension, so the kernel takes that size.
func TestOldReplyDuringExtensionVoidsItsConfirmation(t *testing.T) {
	m, file := newTestManager(), AllocateNode()
	old, current := &protocol.Attributes{Size: 6000}, &protocol.Attributes{Size: 7500}
	getSize(file).initialize(old)
	action, resetCount := m.chooseSizeAction(file, sizeObservation{current, m.nodes.GetClock()})
	require.Equal(t, extendSize, action)
	m.nodes.SetAttributes(file, old)
	require.False(t, m.recordConfirmation(file, current, resetCount, false))
	action, _ = m.chooseSizeAction(file, sizeObservation{current, m.nodes.GetClock()})
	require.Equal(t, extendSize, action)
}

func TestAppendOffsetsCoverAnOpenWithTruncationUntilItReturns(t *testing.T) {
	m, file := newTestManager(), AllocateNode()
	appender, truncating := &inode.Handle{ID: 1, Node: file}, &inode.Handle{ID: 2, Node: file}
	recordWrite := func(end uint64) {
		m.RecordResize(file, end)
		m.RecordExtension(file, end, false)
	}
	getSize(file).initialize(&protocol.Attributes{Size: 500})
	m.recordPendingTruncation(truncating, &sizeReset{thread: caller.NewThread(0)})
	require.True(t, m.MayBeAppendOffset(appender, 500), "the append chose its offset before fuse_open zeroed i_size")
	require.False(t, m.MayBeAppendOffset(truncating, 500))
	recordWrite(600)
	require.True(t, m.MayBeAppendOffset(appender, 0), "handle_truncate follows the write")
	m.EndPendingTruncation(truncating)
	require.True(t, m.MayBeAppendOffset(appender, 0))
	recordWrite(100)
	require.True(t, m.MayBeAppendOffset(appender, 100))
	require.False(t, m.MayBeAppendOffset(appender, 0))
}

func TestForwardedSizeStaysOutdatedAfterAnotherOldReply(t *testing.T) {
	m := newTestManager()
	m.nodes.SetNameObserver(ignoredNames{})
	reply := &protocol.Reply{Entries: []protocol.Entry{{Attributes: protocol.Attributes{Mode: unix.S_IFREG, Size: 16}}}}
	name := inode.EntryName{Parent: m.nodes.Get(fusedev.RootID), Name: "file"}
	file := m.nodes.Register(name, reply, 0, false)
	forwardClock := m.nodes.GetClock()
	m.RecordResize(file, 32)
	m.nodes.SetAttributes(file, &reply.Entries[0].Attributes)
	require.True(t, m.nodes.HasNewerState(name, reply.Entries, forwardClock))
}

// The write's handler can wait long for a READ. If the stat's reply raised i_size meanwhile, the kernel would zero the last page beyond it.
func TestStatExtendsPagedFileBeforeSlowWriteIsApplied(t *testing.T) {
	m, file := newTestManager(), AllocateNode()
	getFile(file).pages = new(filePages)
	getSize(file).initialize(&protocol.Attributes{Size: 64})
	getSize(file).lastWriter.Store(1)
	m.RecordResize(file, 128)
	getSize(file).lastWriteTime -= 2 * ReplyApplyTime
	action, _ := m.chooseSizeAction(file, sizeObservation{&protocol.Attributes{Size: 128}, m.nodes.GetClock()})
	require.Equal(t, extendSize, action)
}
