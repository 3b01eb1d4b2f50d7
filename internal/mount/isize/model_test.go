package isize

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A forwarded stat can answer a GETATTR that the kernel sent after the extension, so the kernel takes that size.
func TestOldReplyDuringExtensionVoidsItsConfirmation(t *testing.T) {
	s := newTestModel()
	old, current := &protocol.Attributes{Size: 6000}, &protocol.Attributes{Size: 7500}
	s.InitializeLocked(old)
	action, attempt := s.ChooseAction(Observation{current, s.nodes.GetClock()})
	require.Equal(t, ExtendSize, action)
	s.RecordReplyLocked(old, math.MaxUint64)
	require.False(t, s.RecordConfirmation(current, attempt, false))
	action, _ = s.ChooseAction(Observation{current, s.nodes.GetClock()})
	require.Equal(t, ExtendSize, action)
}

// The kernel zeroes i_size at the end of the open, which may follow the extension and precede its confirmation.
func TestExtensionDuringAnOpenWithTruncationIsRepeated(t *testing.T) {
	s := newTestModel()
	truncating, appended := &inode.Handle{ID: 2, Node: s.node}, &protocol.Attributes{Size: 7}
	s.RecordPendingTruncation(truncating, &Reset{thread: caller.NewThread(0)})
	action, attempt := s.ChooseAction(Observation{appended, s.nodes.GetClock()})
	require.Equal(t, ExtendSize, action)
	s.EndPendingTruncation(truncating)
	s.RecordConfirmation(appended, attempt, false)
	action, _ = s.ChooseAction(Observation{appended, s.nodes.GetClock()})
	require.Equal(t, ExtendSize, action)
}

func TestAppendOffsetsCoverAnOpenWithTruncationUntilItReturns(t *testing.T) {
	s := newTestModel()
	truncating := &inode.Handle{ID: 2, Node: s.node}
	recordWrite := func(end uint64) {
		s.RecordResize(end)
		s.RecordExtension(end)
	}
	s.InitializeLocked(&protocol.Attributes{Size: 500})
	s.RecordPendingTruncation(truncating, &Reset{thread: caller.NewThread(0)})
	recordWrite(600)
	require.Zero(t, s.appendOffsets.minimum, "handle_truncate follows the write")
	s.EndPendingTruncation(truncating)
	require.Zero(t, s.appendOffsets.minimum)
	recordWrite(100)
	require.EqualValues(t, 100, s.appendOffsets.minimum)
}

// The write's handler can wait long for a READ. If the stat's reply raised i_size meanwhile, the kernel would zero the last page beyond it.
func TestStatExtendsPagedFileBeforeSlowWriteIsApplied(t *testing.T) {
	s := newTestModel()
	s.MarkPagedLocked()
	s.InitializeLocked(&protocol.Attributes{Size: 64})
	s.LastWriter.Store(1)
	s.RecordResize(128)
	s.lastWriteTime -= 2 * ReplyApplyTime
	action, _ := s.ChooseAction(Observation{&protocol.Attributes{Size: 128}, s.nodes.GetClock()})
	require.Equal(t, ExtendSize, action)
}

// newTestModel returns the model of a node in a table of its own.
func newTestModel() *Model {
	s := new(Model)
	s.Attach(new(inode.Table), new(inode.Node))
	return s
}
