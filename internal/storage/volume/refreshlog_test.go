package volume

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (v *testVolume) restartVolume() {
	require.NoError(v.t, v.Close())
	restarted, err := Open(v.options)
	require.NoError(v.t, err)
	v.Volume = restarted
}

func (v *testVolume) expireRefreshRecords() {
	v.coherence.SweepRefreshLog()
	v.coherence.SweepRefreshLog()
}

// reconnectHost resumes or starts the session of host, and reasserts holds.
func (v *testVolume) reconnectHost(host string, holds ...protocol.Hold) (*fscall.Connection, recallRecorder) {
	recalls := make(recallRecorder, 16)
	connection, err := v.Connect(host, &protocol.Hello{Version: protocol.Version, Attempt: v.clientCount.Add(1)}, recalls)
	require.NoError(v.t, err)
	v.Reassert(connection, holds)
	connection.Account.CompleteReassertion()
	return connection, recalls
}

// transmitMutation runs onClientWait whenever request is about to wait for another client.
func (v *testVolume) transmitMutation(connection *fscall.Connection, request protocol.Request, sequence uint64, onClientWait func()) *protocol.Reply {
	request.Sequence, request.Deadline = sequence, math.MaxInt64
	call := &fscall.Call{
		Connection: connection, Request: &request, BeforeClientWait: onClientWait,
		ResolveUser: func(*protocol.Request) (fscall.User, error) { return fscall.User{}, nil },
	}
	require.NoError(v.t, v.Mutate(call))
	require.NoError(v.t, call.Reply.GetError())
	return &call.Reply
}

// acknowledgeAll returns the number of recalls that it has acknowledged.
func (r recallRecorder) acknowledgeAll(holder *fscall.Connection) (count int) {
	for len(r) > 0 {
		if number := (<-r).Number; number != 0 {
			holder.Recalls.Acknowledge(number)
			count++
		}
	}
	return count
}

func TestRefreshSurvivesRestartsUntilAcknowledged(t *testing.T) {
	entry := protocol.Location{Path: "entry"}
	createFile := protocol.Request{Op: protocol.OpCreate, Target: entry, OpenFlags: unix.O_CREAT, Mode: 0o644}
	createDirectory := protocol.Request{Op: protocol.OpMakeNode, Target: entry, Mode: unix.S_IFDIR | 0o755}
	for name, test := range map[string]struct {
		creation, change protocol.Request
		kind             protocol.HoldSet
	}{
		"reader": {createFile, newTruncation(entry), protocol.HoldRead},
		"writer": {createFile, newTruncation(entry), protocol.HoldWrite},
		"rename": {createDirectory, protocol.Request{Op: protocol.OpRename, Target: entry, Destination: &protocol.Location{Path: "moved"}}, protocol.HoldReference},
		"rmdir":  {createDirectory, protocol.Request{Op: protocol.OpRemoveDirectory, Target: entry}, protocol.HoldReference},
	} {
		t.Run(name, func(t *testing.T) {
			v := openTestVolume(t)
			writer, _ := v.reconnectHost("writer")
			held := protocol.Hold{File: v.transmitMutation(writer, test.creation, 1, func() {}).GetLastEntry().Node.ID, Kind: test.kind, Count: 1}
			holder, recalls := v.reconnectHost("holder", held)
			transmitChange := func() (recallCount int) {
				v.transmitMutation(writer, test.change, 2, func() { recallCount += recalls.acknowledgeAll(holder) })
				return recallCount
			}
			restartAndReconnect := func() {
				v.restartVolume()
				writer, _ = v.reconnectHost("writer")
				v.expireRefreshRecords() // while the holder is unknown
				holder, recalls = v.reconnectHost("holder", held)
			}
			v.transmitMutation(writer, test.change, 2, func() {
				v.holds.AddSession(0, true) // keeps the background sweep from ending the record before the restart
				recalls.acknowledgeAll(holder)
			})

			for range 2 {
				restartAndReconnect()
				require.Len(t, recalls, 2, "a refresh and its overdue notice")
				v.expireRefreshRecords() // while the refresh is unanswered
			}
			require.NotZero(t, transmitChange(), "the retransmission waits for the holder")

			v.expireRefreshRecords()
			restartAndReconnect()
			require.Empty(t, recalls)
		})
	}
}
