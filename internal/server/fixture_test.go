package server

import (
	"fmt"
	"log/slog"
	"math"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	filePath    = "show/shot/file"
	fileSize    = 20 << 10
	artistGID   = 2000
	testTimeout = time.Minute
)

var (
	artist   = protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{artistGID}}
	outsider = protocol.Credentials{UID: 1001, GID: 1001}
	// impostor claims a group that the user database does not grant.
	impostor = protocol.Credentials{UID: 1001, GID: 1001, Groups: []uint32{artistGID}}
)

// fixture is a server in real time, with a user database, on a file system of its own.
// The volume has filePath, which only the group artistGID may read.
type fixture struct {
	t                 *testing.T
	server            *Server
	volume            *volume.Volume
	export, groupFile string
	onStep            atomic.Pointer[func(string)] // of mutations
	clockOffset       atomic.Int64
	clientCount       uint64
}

func startFixture(t *testing.T, fileSystem string, changes ...func(*Options)) *fixture {
	directory := t.TempDir()
	disk := filepath.Join(directory, "disk")
	if fileSystem == "tmpfs" {
		require.NoError(t, os.Mkdir(disk, 0o755))
		require.NoError(t, unix.Mount("tmpfs", disk, "tmpfs", 0, ""), "this test needs root, to mount tmpfs")
		t.Cleanup(func() { require.NoError(t, unix.Unmount(disk, unix.MNT_DETACH)) })
	} else {
		fields := strings.Fields(fileSystem) // its type, and options of mkfs
		image := loopimage.Image{Path: filepath.Join(directory, "image"), Mountpoint: disk, FileSystem: fields[0]}
		require.NoError(t, image.Format(512<<20, fields[1:]...))
		require.NoError(t, image.Mount())
		t.Cleanup(func() { require.NoError(t, image.Unmount()) })
	}
	f := &fixture{t: t, export: filepath.Join(disk, "export"), groupFile: filepath.Join(directory, "group")}
	f.createTree()
	passwdFile := filepath.Join(directory, "passwd")
	require.NoError(t, os.WriteFile(passwdFile, []byte("artist:x:1000:1000::/:\noutsider:x:1001:1001::/:\n"), 0o644))
	require.NoError(t, os.WriteFile(f.groupFile, []byte("artists:x:2000:artist\n"), 0o644))
	resolver, err := identity.NewServerResolver(passwdFile, f.groupFile)
	require.NoError(t, err)

	start := time.Now()
	options := volume.Options{
		ExportDirectory: f.export, StateDirectory: filepath.Join(disk, "state"), AllowUnsafeFileSystem: true, LogSize: 8 << 20,
		Logger: slog.New(slog.DiscardHandler), OnForeignChange: func(treewatch.Report) {}, KeepsIdleMarks: true, FlushDelay: time.Hour,
		Clock: func() time.Duration { return time.Since(start) + time.Duration(f.clockOffset.Load()) },
		OnStep: func(step string) error {
			if onStep := f.onStep.Load(); onStep != nil {
				(*onStep)(step)
			}
			return nil
		},
	}
	require.NoError(t, volume.Initialize(options))
	serverOptions := Options{Volumes: map[string]volume.Options{"volume": options}, Identity: resolver, RootHosts: []string{"*"}, Logger: options.Logger}
	for _, change := range changes {
		change(&serverOptions)
	}
	f.server, err = New(serverOptions)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, f.server.Close()) })
	f.volume = f.server.ListVolumes()["volume"]
	return f
}

func (f *fixture) createTree() {
	t, content := f.t, make([]byte, fileSize)
	for index := range content {
		content[index] = byte(index % 251)
	}
	require.NoError(t, os.MkdirAll(filepath.Join(f.export, "show/shot"), 0o755))
	for name, target := range map[string]string{"show/shot/link": "file", "show/latest": strings.Repeat("./", 300) + "shot"} {
		path := filepath.Join(f.export, name)
		require.NoError(t, os.Symlink(target, path))
		require.NoError(t, unix.Lutimes(path, []unix.Timeval{{Sec: time.Now().Add(time.Hour).Unix()}, {}}))
	}
	require.NoError(t, os.Mkdir(filepath.Join(f.export, "private"), 0o700))
	for _, name := range []string{filePath, "show/shot/other", "private/file"} {
		path := filepath.Join(f.export, name)
		require.NoError(t, os.WriteFile(path, content, 0o640))
		require.NoError(t, os.Chown(path, 0, artistGID))
		require.NoError(t, os.Chtimes(path, time.Now().Add(time.Hour), time.Time{})) // so no read updates the atime
	}
}

// testClient is a scriptedClient with a session of its own.
type testClient struct {
	scriptedClient
	main    *connection
	lastTag uint64
}

func (f *fixture) connectPipe() *testClient { return f.connectOver(net.Pipe()) }

func (f *fixture) connectOver(near, far net.Conn) *testClient {
	go f.server.ServeConnection(far, "host")
	require.NoError(f.t, near.SetDeadline(time.Now().Add(testTimeout)))
	f.clientCount++
	c, hello := &testClient{scriptedClient: scriptedClient{rpc.NewConn(near), f.t}}, makeHello(f.clientCount)
	f.t.Cleanup(c.Close)
	hello.MountName = fmt.Sprint(f.clientCount)
	require.Empty(f.t, c.sendHello(hello))
	f.server.mu.Lock()
	defer f.server.mu.Unlock()
	c.main = f.server.volumes["volume"].mainConnections[connectionKey{"host", hello.MountName, hello.Instance, hello.Attempt}]
	return c
}

// prepareRequest numbers request. It has no deadline, unless it has one already.
func (c *testClient) prepareRequest(request protocol.Request) *protocol.Request {
	c.lastTag++
	if request.Tag, request.Sequence = c.lastTag, c.lastTag; request.Deadline == 0 && request.Op.IsMutation() {
		request.Deadline = math.MaxInt64
	}
	return &request
}

// readAnswer skips progress reports, recalls and notices.
func (c *testClient) readAnswer() *protocol.Reply {
	for {
		if reply := c.readReply(); reply.Tag != 0 && reply.Status != protocol.StatusWaiting {
			return reply
		}
	}
}

func (c *testClient) makeCall(request protocol.Request) *protocol.Reply {
	c.Send(c.prepareRequest(request))
	reply := c.readAnswer()
	require.Equal(c.t, c.lastTag, reply.Tag)
	return reply
}

func (c *testClient) requireSuccess(request protocol.Request) *protocol.Reply {
	reply := c.makeCall(request)
	require.NoError(c.t, reply.GetError(), request.Op)
	return reply
}

func makePathRequest(op protocol.Op, path string) protocol.Request {
	return protocol.Request{Op: op, Caller: artist, Target: protocol.Location{Path: path}}
}

// asRoot makes request that of uid 0.
func asRoot(request protocol.Request) protocol.Request {
	request.Caller = protocol.Credentials{}
	return request
}

func makeFileRequest(op protocol.Op, opened *protocol.Reply) protocol.Request {
	return protocol.Request{Op: op, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle, Length: 4096}
}

// pauseMutation starts request, and returns once its intent is in the log. finish lets it end.
func (f *fixture) pauseMutation(c *testClient, request protocol.Request) (finish func()) {
	isPaused, isResumed := make(chan struct{}), make(chan struct{})
	f.onStep.Store(new(func(step string) {
		if step == "intent-logged" {
			f.onStep.Store(nil)
			close(isPaused)
			select {
			case <-isResumed:
			case <-f.t.Context().Done():
			}
		}
	}))
	c.Send(c.prepareRequest(request))
	<-isPaused
	return func() {
		close(isResumed)
		require.NoError(f.t, c.readAnswer().GetError())
	}
}
