package fusefs

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A forwarded stat can answer a GETATTR that the kernel sent after the extension, so the kernel takes that size.
func TestOldReplyDuringExtensionVoidsItsConfirmation(t *testing.T) {
	table, file := new(nodeTable), new(node)
	old, current := &protocol.Attributes{Size: 6000}, &protocol.Attributes{Size: 7500}
	file.size.initialize(old)
	action, resetCount := table.chooseSizeAction(file, sizeObservation{current, table.getClock()})
	require.Equal(t, extendSize, action)
	table.setAttributes(file, old)
	require.False(t, table.recordConfirmation(file, current, resetCount, false))
	action, _ = table.chooseSizeAction(file, sizeObservation{current, table.getClock()})
	require.Equal(t, extendSize, action)
}

// The kernel discards no reply after an extension to the size that it already has.
func TestOldReplyDoesNotUndoRedundantExtension(t *testing.T) {
	m := startObservedMount(t)
	writeFile(t, m.remote+"/file", "123456")
	descriptor := openFile(t, m.path+"/file", unix.O_RDWR)
	appender := openFile(t, m.remote+"/file", unix.O_WRONLY|unix.O_APPEND)
	m.control("ignore refreshes")
	require.NoError(t, unix.Ftruncate(appender, 3))
	m.control("apply refreshes")
	m.runDuringCall("", func() {
		_, err := unix.Write(appender, []byte("456"))
		assert.NoError(t, err)
	})
	require.NoError(t, unix.Fstat(descriptor, new(unix.Stat_t)))

	require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX))
	kernelSize, err := unix.IoctlGetInt(descriptor, unix.TIOCINQ) // FIONREAD
	require.NoError(t, err)
	require.Equal(t, 6, kernelSize)
}

func TestAppendOffsetsCoverAnOpenWithTruncationUntilItReturns(t *testing.T) {
	table, file := new(nodeTable), new(node)
	appender, truncating := &handle{id: 1, node: file}, &handle{id: 2, node: file}
	recordWrite := func(end uint64) {
		table.recordResize(file, end)
		table.recordExtension(file, end, false)
	}
	file.size.initialize(&protocol.Attributes{Size: 500})
	table.recordEmptying(truncating, &sizeReset{thread: caller.NewThread(0)})
	require.True(t, table.mayBeAppendOffset(appender, 500), "the append chose its offset before fuse_open zeroed i_size")
	require.False(t, table.mayBeAppendOffset(truncating, 500))
	recordWrite(600)
	require.True(t, table.mayBeAppendOffset(appender, 0), "handle_truncate follows the write")
	table.endEmptying(truncating)
	require.True(t, table.mayBeAppendOffset(appender, 0))
	recordWrite(100)
	require.True(t, table.mayBeAppendOffset(appender, 100))
	require.False(t, table.mayBeAppendOffset(appender, 0))
}

func TestForwardedSizeStaysOutdatedAfterAnotherOldReply(t *testing.T) {
	table := newNodeTable("")
	reply := &protocol.Reply{Entries: []protocol.Entry{{Attributes: protocol.Attributes{Mode: unix.S_IFREG, Size: 16}}}}
	name := entryName{table.get(fusedev.RootID), "file"}
	file := table.register(name, reply, 0, false)
	forwardClock := table.getClock()
	table.recordResize(file, 32)
	table.setAttributes(file, &reply.Entries[0].Attributes)
	require.True(t, table.hasNewerState(name, reply.Entries, forwardClock))
}

// The write's handler can wait long for a READ. If the stat's reply raised i_size meanwhile, the kernel would zero the last page beyond it.
func TestStatExtendsPagedFileBeforeSlowWriteIsApplied(t *testing.T) {
	table, file := new(nodeTable), &node{pages: new(pageCache)}
	file.size.initialize(&protocol.Attributes{Size: 64})
	file.size.lastWriter.Store(1)
	table.recordResize(file, 128)
	file.size.lastWriteTime -= 2 * replyApplyTime
	action, _ := table.chooseSizeAction(file, sizeObservation{&protocol.Attributes{Size: 128}, table.getClock()})
	require.Equal(t, extendSize, action)
}
