package volume

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// recallRecorder is a Peer whose recalls the test answers.
type recallRecorder chan *protocol.Recall

func (r recallRecorder) SendRecall(recall *protocol.Recall) { r <- recall }

func (recallRecorder) Disconnect() {}

// createHeldFile returns a file of user 1000, and a client that holds it as kinds.
func (v *testVolume) createHeldFile(kinds protocol.HoldSet) (protocol.Location, *fscall.Connection, recallRecorder) {
	reply := v.connect()(protocol.Request{Op: protocol.OpCreate, Target: protocol.Location{Path: "file"}, OpenFlags: unix.O_CREAT, Mode: 0o644})
	require.NoError(v.t, reply.GetError())
	recalls := make(recallRecorder, 16)
	holder, err := v.Connect("holder", &protocol.Hello{Version: protocol.Version, Attempt: 1}, recalls)
	require.NoError(v.t, err)
	holder.Account.Grant(reply.GetLastEntry().Node.ID, kinds)
	return protocol.Location{Base: reply.GetLastEntry().Node}, holder, recalls
}

func newTruncation(target protocol.Location) protocol.Request {
	return protocol.Request{Op: protocol.OpSetAttributes, Target: target, Change: &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 1}}
}

func TestDeniedTruncationRecallsNothing(t *testing.T) {
	v := openTestVolume(t)
	target, _, recalls := v.createHeldFile(protocol.HoldPages | protocol.HoldExecute)
	call := v.connectAs(protocol.Credentials{UID: 1001, GID: 1001})
	require.Equal(t, unix.EACCES, call(newTruncation(target)).Errno)
	require.Equal(t, unix.EACCES, call(protocol.Request{Op: protocol.OpCreate, Target: target, OpenFlags: unix.O_WRONLY | unix.O_TRUNC}).Errno)
	require.Empty(t, recalls)
}

// Each transmission starts while the previous one waits, which it can do only without the slot and the inode lock.
func TestRetransmissionWaitsForRecalls(t *testing.T) {
	v := openTestVolume(t)
	target, holder, recalls := v.createHeldFile(protocol.HoldReference | protocol.HoldWrite)
	writer, err := v.Connect("writer", &protocol.Hello{Attempt: 1}, silentPeer{})
	require.NoError(t, err)
	transmit := func(whileWaiting func()) {
		request, hasWaited := newTruncation(target), false
		request.Sequence, request.Deadline = 1, math.MaxInt64
		call := &fscall.Call{Connection: writer, Request: &request, ResolveUser: func(*protocol.Request) (fscall.User, error) { return fscall.User{}, nil }}
		call.BeforeClientWait = func() {
			hasWaited = true
			whileWaiting()
		}
		require.NoError(t, v.Mutate(call))
		require.NoError(t, call.Reply.GetError())
		require.True(t, hasWaited)
	}
	transmit(func() { transmit(func() { holder.Recalls.Acknowledge((<-recalls).Number) }) })
	require.Empty(t, recalls)
}
