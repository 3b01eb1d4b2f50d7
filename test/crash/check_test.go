package crash

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// reference is what a scenario does without a crash.
type reference struct {
	before, after []string
	reply         string
	steps         []string
}

// describeReply omits what differs between runs: inode numbers, times and the session.
func describeReply(request *protocol.Request, reply *protocol.Reply) string {
	description := fmt.Sprintf("status=%d errno=%d offset=%d handle=%t granted=%d", reply.Status, reply.Errno, reply.Offset, reply.Handle != nil, reply.Granted)
	if request.Op != protocol.OpLock {
		description += fmt.Sprint(" count=", reply.Count)
	}
	for _, entry := range reply.Entries {
		description += describeAttributes(entry.Attributes)
	}
	return description
}

func describeAttributes(a protocol.Attributes) string {
	return fmt.Sprintf(" mode=%o owner=%d:%d links=%d size=%d", a.Mode, a.UID, a.GID, a.LinkCount, a.Size)
}

// requireSameReply allows recovery to have read the attributes again.
func requireSameReply(t *testing.T, call exchange, repeated *protocol.Reply) {
	require.Equal(t, describeReply(call.request, call.reply), describeReply(call.request, repeated), "reply to the retransmitted %v", call.request.Op)
	require.Equal(t, call.reply.Count, repeated.Count)
	require.Equal(t, call.reply.Handle, repeated.Handle)
	for index, entry := range call.reply.Entries {
		require.Equal(t, entry.Node, repeated.Entries[index].Node)
		require.Equal(t, entry.Attributes.ModifyTime, repeated.Entries[index].Attributes.ModifyTime)
	}
}

// queryReplyTable retransmits request with a deadline that has passed, so that
// only the reply table can answer it. The reply is StatusLate if that cannot.
func (f *fixture) queryReplyTable(request protocol.Request) *protocol.Reply {
	request.Deadline = 0
	reply, err := f.client.Send(request)
	require.NoError(f.t, err)
	return reply
}

// requireAtomic checks the first state that clients see after recovery.
// acknowledged is the state in which the client got its reply, if it did.
func (f *fixture) requireAtomic(expected reference, acknowledged *state) state {
	recovered := f.describeState()
	if acknowledged != nil {
		require.Equal(f.t, *acknowledged, recovered, "%s: the acknowledged state was not kept", f.scenario.name)
	}
	if !slices.Equal(recovered.portable, expected.before) {
		require.Equal(f.t, expected.after, recovered.portable, "%s: the call is half-applied", f.scenario.name)
	}
	return recovered
}

// requireExactlyOnce checks that the reply table agrees with the recovered
// state, and completes the call as its client would.
func (f *fixture) requireExactlyOnce(expected reference, recovered state) {
	t, name := f.t, f.scenario.name
	require.Equal(t, recovered, f.describeState(), "%s: the recovered state was not durable", name)
	for _, call := range f.earlierCalls {
		requireSameReply(t, call, f.queryReplyTable(*call.request))
	}
	reply := f.queryReplyTable(*f.call.request)
	if f.call.reply != nil {
		requireSameReply(t, f.call, reply)
	}
	if reply.Status == protocol.StatusLate {
		require.Equal(t, expected.before, recovered.portable, "%s: the call is applied, and the reply table lacks it", name)
		reply = f.client.Call(f.call.request)
	} else {
		require.Equal(t, recovered, f.describeState(), "%s: the retransmission changed the state", name)
	}
	require.Equal(t, expected.reply, describeReply(f.call.request, reply), name)
	require.Equal(t, expected.after, f.describeState().portable, "%s: the state disagrees with the reply", name)
	for _, entry := range reply.Entries {
		require.Equal(t, describeAttributes(entry.Attributes), describeAttributes(f.statNode(entry.Node)), "%s: the reply's file", name)
	}
}

// requireOrphansFreed closes every file, and waits for all hidden links to go.
func requireOrphansFreed(t *testing.T, m *machine.Machine, fixtures ...*fixture) {
	for _, f := range fixtures {
		f.observer.ReleaseHolds()
	}
	for _, f := range fixtures {
		f.client.ReleaseHolds()
	}
	for start := time.Now(); m.CountOrphans() > 0; time.Sleep(time.Millisecond) {
		require.Less(t, time.Since(start), time.Minute, "%d orphans were not freed", m.CountOrphans())
	}
}

// isTreeIntermediate reports whether the tree, before recovery, is in neither of the expected states.
func (f *fixture) isTreeIntermediate(expected reference) bool {
	tree := strings.Join(f.describeTree(), "\n") + "\nhandle"
	return !strings.HasPrefix(strings.Join(expected.before, "\n"), tree) && !strings.HasPrefix(strings.Join(expected.after, "\n"), tree)
}
