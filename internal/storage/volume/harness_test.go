package volume

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/wire/protocol"
)

type silentPeer struct{}

func (silentPeer) SendRecall(*protocol.Recall) {}

func (silentPeer) Disconnect() {}

// testVolume makes calls without a server or a network.
type testVolume struct {
	*Volume
	t           testing.TB
	clientCount atomic.Uint64
}

func enableWatch(options *Options) { options.OnForeignChange = func(treewatch.Report) {} }

func openTestVolume(t testing.TB, optionSetters ...func(*Options)) *testVolume {
	directory := t.TempDir()
	options := Options{
		ExportDirectory: filepath.Join(directory, "export"), StateDirectory: filepath.Join(directory, "state"),
		AllowUnsafeFileSystem: true, Lease: time.Hour, Logger: slog.New(slog.DiscardHandler),
	}
	for _, setOption := range optionSetters {
		setOption(&options)
	}
	require.NoError(t, os.Mkdir(options.ExportDirectory, 0o755))
	require.NoError(t, os.Chown(options.ExportDirectory, 1000, 1000))
	require.NoError(t, Initialize(options))
	v, err := Open(options)
	require.NoError(t, err)
	opened := &testVolume{Volume: v, t: t}
	t.Cleanup(func() { require.NoError(t, opened.Close()) })
	return opened
}

// connect is connectAs for user 1000, who owns the export.
func (v *testVolume) connect(groups ...uint32) func(protocol.Request) *protocol.Reply {
	return v.connectAs(protocol.Credentials{UID: 1000, GID: 1000, Groups: groups})
}

// connectAs returns a function that makes one call at a time in a new session.
func (v *testVolume) connectAs(credentials protocol.Credentials) func(protocol.Request) *protocol.Reply {
	return v.connectAsUser(fscall.User{User: identity.User{Granted: credentials}})
}

func (v *testVolume) connectAsUser(user fscall.User) func(protocol.Request) *protocol.Reply {
	hello := &protocol.Hello{MountName: fmt.Sprint(v.clientCount.Add(1)), Attempt: 1}
	connection, err := v.Connect("host", hello, silentPeer{})
	require.NoError(v.t, err)
	resolveUser := func(*protocol.Request) (fscall.User, error) { return user, nil }
	var sequence uint64
	return func(request protocol.Request) *protocol.Reply {
		request.Caller = user.Granted
		call := &fscall.Call{Connection: connection, Request: &request, ResolveUser: resolveUser, BeforeClientWait: func() {}}
		if !request.Op.IsMutation() {
			v.Read(call)
			return &call.Reply
		}
		sequence++
		request.Sequence, request.Deadline = sequence, math.MaxInt64
		require.NoError(v.t, v.Mutate(call))
		return &call.Reply
	}
}

func makeGroups(count int) (groups []uint32) {
	for first := 2000 + rand.Uint32N(10000); len(groups) < count; first++ {
		groups = append(groups, first)
	}
	return groups
}
