package server

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// replyRelay forwards one kind of connection, and can delay or discard what the server sends.
type replyRelay struct {
	pause       sync.Mutex // held to delay the replies
	isResetting atomic.Bool
	isThrottled atomic.Bool // the replies pass at 16 KiB/s
	dialCount   atomic.Int32
}

type relayWriter struct {
	*replyRelay
	socket net.Conn
}

func (w relayWriter) Write(data []byte) (int, error) {
	w.pause.Lock()
	isResetting := w.isResetting.Load()
	w.pause.Unlock()
	if isResetting {
		return 0, unix.ECONNRESET
	}
	const chunkSize = 1 << 10
	offset := 0
	for ; w.isThrottled.Load() && len(data)-offset > chunkSize; offset += chunkSize {
		if _, err := w.socket.Write(data[offset : offset+chunkSize]); err != nil {
			return offset, err
		}
		time.Sleep(time.Second / 16)
	}
	size, err := w.socket.Write(data[offset:])
	return offset + size, err
}

func connectLoopback(t *testing.T) (near, far net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	near, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err = listener.Accept()
	require.NoError(t, err)
	return near, far
}

func (r *replyRelay) dialServer(t *testing.T, s *Server) net.Conn {
	r.dialCount.Add(1)
	clientSocket, front := connectLoopback(t)
	back, serverSocket := connectLoopback(t)
	relay := func(destination io.Writer, source net.Conn) {
		_, _ = io.Copy(destination, source)
		front.Close()
		back.Close()
	}
	go relay(back, front)
	go relay(relayWriter{r, front}, back)
	go s.ServeConnection(rpc.WrapSocket(serverSocket), "host")
	return rpc.WrapSocket(clientSocket)
}

// trunkedMount is a client whose next call uses its one secondary connection.
type trunkedMount struct {
	testMount
	server          *Server
	main, secondary replyRelay
	file            *protocol.Reply
}

func runWithSecondary(t *testing.T, onStep func(string) error, test func(*trunkedMount)) {
	t.Setenv("TMPDIR", "/dev/shm") // the volume needs ext4, XFS or tmpfs
	runInDirectory(t, t.TempDir(), onStep, func(t *testing.T, s *Server) {
		m := &trunkedMount{testMount: testMount{t: t}, server: s}
		m.Client = client.New(client.Options{
			Volume: "volume", MountName: "trunked", Logger: slog.New(slog.DiscardHandler), MaxSecondaryCount: 1,
			Dial: func(ctx context.Context) (net.Conn, error) {
				if rpc.IsSecondaryDial(ctx) {
					return m.secondary.dialServer(t, s), nil
				}
				return m.main.dialServer(t, s), nil
			},
		})
		defer m.Close()
		m.file = m.openFile("data")
		require.Eventually(t, m.usesSecondary, time.Minute, time.Millisecond)
		test(m)
	})
}

// usesSecondary makes calls, and reports whether one finishes without the main connection.
func (m *trunkedMount) usesSecondary() bool {
	for range 32 {
		m.callFile(m.file, directRead)
	}
	m.main.pause.Lock()
	done := m.startCall(directRead)
	isAnswered := isClosedSoon(done)
	m.main.pause.Unlock()
	<-done
	return isAnswered
}

func (m *trunkedMount) startCall(request protocol.Request) (done chan struct{}) {
	done = make(chan struct{})
	go func() {
		defer close(done)
		assert.Zero(m.t, m.callFile(m.file, request))
	}()
	return done
}

func isClosedSoon(done chan struct{}) bool {
	select {
	case <-done:
		return true
	case <-time.After(200 * time.Millisecond):
		return false
	}
}

func (m *trunkedMount) readFile() []byte {
	reply, err := m.Call(&protocol.Request{
		Op: protocol.OpRead, Target: protocol.Location{Base: m.file.GetLastEntry().Node}, Handle: m.file.Handle, Length: protocol.MaxDataSize,
	})
	require.NoError(m.t, err)
	return reply.Data
}

func (m *trunkedMount) getMainConnection() *connection {
	m.server.mu.Lock()
	defer m.server.mu.Unlock()
	for key, main := range m.server.volumes["volume"].mainConnections {
		if key.mountName == "trunked" {
			return main
		}
	}
	return nil
}

// sendReports sends the progress reports of 20 s.
func (m *trunkedMount) sendReports() {
	main := m.getMainConnection()
	for range 20 {
		main.enqueueProgressReport(time.Duration(main.lastReport.Load()) + time.Second)
		main.stream.Flush()
		time.Sleep(50 * time.Millisecond)
	}
}

func TestSecondaryCarriesLargeFrames(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		data := bytes.Repeat([]byte("0123456"), protocol.MaxDataSize/28) // the log has 1 MiB
		m.main.pause.Lock()
		defer m.main.pause.Unlock()
		require.Zero(t, m.callFile(m.file, protocol.Request{Op: protocol.OpWrite, Data: data}))
		require.True(t, bytes.Equal(data, m.readFile()))
	})
}

func TestSecondaryReplyWaitsForAnEarlierRecall(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		m.main.pause.Lock()
		m.getMainConnection().SendRecall(&protocol.Recall{Kind: protocol.RecallRefresh | protocol.RecallOverdue})
		done := m.startCall(directRead)
		assert.False(t, isClosedSoon(done), "the reply overtook the recall")
		m.main.pause.Unlock()
		<-done
		require.EqualValues(t, 1, m.main.dialCount.Load())
	})
}

func TestLocksAndPageClaimsUseTheMainConnection(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		for _, request := range []protocol.Request{exclusiveFlock, exclusiveRead} {
			m.main.pause.Lock()
			done := m.startCall(request)
			assert.False(t, isClosedSoon(done), request.Op)
			m.main.pause.Unlock()
			<-done
		}
	})
}

func TestAppendWhoseSecondaryIsResetRunsOnce(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		m.secondary.isResetting.Store(true)
		<-m.startCall(byteAppend)
		require.Equal(t, "x", string(m.readFile()))
		require.EqualValues(t, 2, m.main.dialCount.Load())
	})
}

func TestAppendWhoseSecondaryIsSilentRunsOnce(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		m.secondary.pause.Lock()
		defer m.secondary.pause.Unlock()
		done := m.startCall(byteAppend)
		m.sendReports()
		<-done
		require.Equal(t, "x", string(m.readFile()))
	})
}

func TestSlowCallKeepsItsSecondary(t *testing.T) {
	var disk sync.RWMutex
	waitForDisk := func(string) error {
		disk.RLock()
		defer disk.RUnlock()
		return nil
	}
	runWithSecondary(t, waitForDisk, func(m *trunkedMount) {
		disk.Lock()
		done := m.startCall(byteAppend)
		m.sendReports()
		disk.Unlock()
		<-done
		require.EqualValues(t, 1, m.main.dialCount.Load())
	})
}

// These calls get StatusWaiting or StatusRecalling.
func TestSecondaryCallWaitsForAnotherClient(t *testing.T) {
	for _, name := range []string{"reads of owned pages", "appends to owned pages", "appends beside a reader"} {
		runWithSecondary(t, nil, func(m *trunkedMount) {
			holder, kernel := startMount(t, m.server, "holder"), stalledKernel{make(chan struct{})}
			defer holder.Close()
			holder.SetKernel(kernel)
			require.Zero(t, holder.callFile(holder.openFile("data"), conflicts[name].heldRequest))
			done := m.startCall(conflicts[name].waitingRequest)
			assert.False(t, isClosedSoon(done), name)
			assert.Zero(t, m.call(protocol.Request{Op: protocol.OpLookup}), name)
			close(kernel.isResumed)
			<-done
			require.EqualValues(t, 1, m.main.dialCount.Load(), name)
		})
	}
}

func TestServerReclaimsSecondaries(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		m.server.secondaries.pauseEnd.Store(1 << 62)
		for range 100 {
			require.Zero(t, m.callFile(m.file, directRead))
		}
		require.Eventually(t, func() bool { return m.server.secondaries.count.Load() == 0 }, 5*time.Second, time.Millisecond)
		require.EqualValues(t, 1, m.secondary.dialCount.Load())
		require.EqualValues(t, 1, m.main.dialCount.Load())
	})
}

func TestClientsShareTheSecondaryConnections(t *testing.T) {
	f := startFixture(t, "tmpfs")
	main := f.connectPipe().main
	secondary := &connection{server: f.server, main: main}
	for _, test := range []struct {
		totalCount, ownCount int
		mayDial, mayKeep     bool
	}{
		{0, 60, true, true}, {maxSecondaryCount / 2, fairSecondaryCount - 1, true, true}, {maxSecondaryCount / 2, fairSecondaryCount, false, true},
		{maxSecondaryCount - 1, fairSecondaryCount + 1, false, false}, {maxSecondaryCount, fairSecondaryCount, false, true}, {maxSecondaryCount, 0, false, true},
	} {
		f.server.secondaries.count.Store(int64(test.totalCount))
		main.secondaries.count.Store(int32(test.ownCount))
		require.Equal(t, []bool{test.mayDial, test.mayKeep}, []bool{main.hasSecondaryShare(), secondary.hasSecondaryShare()}, "%+v", test)
	}
}
