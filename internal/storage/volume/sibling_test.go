package volume

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestNewInstanceEndsOnlyItsPredecessorsSiblings(t *testing.T) {
	v := openTestVolume(t)
	startSession := func(host, mountName string, instance, acceptNumber uint64) *fscall.Connection {
		hello := &protocol.Hello{MountName: mountName, Instance: instance, Attempt: 1, AcceptNumber: acceptNumber}
		connection, err := v.Connect(host, hello, silentPeer{})
		require.NoError(t, err)
		return connection
	}
	hasSession := func(connection *fscall.Connection) bool { return v.state.Sessions.Get(connection.Session.ID) != nil }
	siblingName := protocol.NewSiblingName("mount#1", 1)
	first, second := startSession("host", siblingName, 2, 10), startSession("host", protocol.NewSiblingName(siblingName, 2), 3, 11)
	otherHost, otherMount := startSession("other", siblingName, 2, 12), startSession("host", protocol.NewSiblingName("mount#10", 1), 4, 13)

	require.NoError(t, v.EndSession(startSession("host", "mount#1", 1, 14).Session))
	require.True(t, hasSession(first) && hasSession(second), "a session of the same process ended its siblings")
	require.NoError(t, v.EndSession(startSession("host", "mount#1", 5, 9).Session))
	require.True(t, hasSession(first) && hasSession(second), "a delayed Hello ended later sessions")

	startSession("host", "mount#1", 6, 15)
	require.False(t, hasSession(first) || hasSession(second), "a sibling session of the predecessor remains")
	require.True(t, hasSession(otherHost) && hasSession(otherMount), "another mount's session has ended")
}
