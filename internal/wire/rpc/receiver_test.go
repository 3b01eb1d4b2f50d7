package rpc

import (
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func connectTCP(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, dialErr := net.Dial("tcp", listener.Addr().String())
	accepted, acceptErr := listener.Accept()
	require.NoError(t, errors.Join(dialErr, acceptErr))
	return dialed, accepted
}

// connectTLS returns both ends of a loopback connection, with httptest's certificate.
func connectTLS(t *testing.T) (near, far *Conn) {
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	dialed, accepted := connectTCP(t)
	config := certificates.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	config.ServerName = "127.0.0.1"
	client, server := tls.Client(WrapSocket(dialed), config), tls.Server(WrapSocket(accepted), certificates.TLS)
	serverResult := make(chan error, 1)
	go func() { serverResult <- server.Handshake() }()
	require.NoError(t, client.Handshake())
	require.NoError(t, <-serverResult)
	near, far = NewConn(client), NewConn(server)
	t.Cleanup(near.Close)
	t.Cleanup(far.Close)
	return near, far
}

// TestReceiverDeliversWhatPollersLeave stops polling before, during and after
// the arrival of frames of every size. Nothing else follows to wake Run.
func TestReceiverDeliversWhatPollersLeave(t *testing.T) {
	t.Run("polled by Go", func(t *testing.T) {
		checkDelivery(t, func(conn *Conn, receive func() error) (*Receiver, error) { return NewReceiver(conn, receive), nil })
	})
	t.Run("direct", func(t *testing.T) { checkDelivery(t, NewDirectReceiver) })
}

func checkDelivery(t *testing.T, newReceiver func(*Conn, func() error) (*Receiver, error)) {
	near, far := connectTLS(t)
	received, reply := make(chan *protocol.Reply, 1), new(protocol.Reply)
	receiver, err := newReceiver(near, func() error {
		err := near.Read(reply)
		if err == nil {
			received <- reply
			reply = new(protocol.Reply)
		}
		return err
	})
	require.NoError(t, err)
	ended := make(chan error, 1)
	go func() { ended <- receiver.Run() }()

	for tag := range uint64(500) {
		data := bytes.Repeat([]byte{byte(tag)}, 1+rand.N(protocol.MaxDataSize>>rand.N(20)))
		receiver.changeUsers(func() { receiver.pollerCount++ })
		far.EnqueueReply(&protocol.Reply{Tag: tag, Data: data})
		go far.Flush()
		for range rand.N(4) {
			receiver.poll()
			time.Sleep(rand.N(100 * time.Microsecond))
			receiver.WaitUntil(0, rand.N(100*time.Microsecond), func() bool { return false })
		}
		receiver.changeUsers(func() { receiver.pollerCount-- })
		select {
		case actual := <-received:
			require.Equal(t, tag, actual.Tag)
			require.True(t, bytes.Equal(data, actual.Data))
			actual.Recycle()
		case <-time.After(time.Minute):
			require.FailNow(t, "a frame was not delivered", "%d bytes", len(data))
		}
	}
	far.Close()
	require.ErrorIs(t, <-ended, io.EOF)
}

// TestReceiverSeesEndBehindFrame has one wake-up announce both a frame and the end of the stream.
func TestReceiverSeesEndBehindFrame(t *testing.T) {
	dialed, accepted := connectTCP(t)
	near, frameCount := NewConn(WrapSocket(accepted)), 0
	NewConn(dialed).Send(&protocol.Reply{})
	require.NoError(t, dialed.Close())
	require.Eventually(t, near.socket.hasPeerClosed, time.Minute, time.Millisecond)
	require.NoError(t, accepted.SetReadDeadline(time.Now().Add(time.Minute)))
	require.ErrorIs(t, NewReceiver(near, func() (err error) {
		if err = near.Read(new(protocol.Reply)); err == nil {
			frameCount++
		}
		return err
	}).Run(), io.EOF)
	require.Equal(t, 1, frameCount)
}

// No goroutine runs the Receiver, so only the waiting one can receive.
func TestWaitingCallerReceivesItsReply(t *testing.T) {
	near, far := connectTLS(t)
	var reply protocol.Reply
	receiver, err := NewDirectReceiver(near, func() error { return near.Read(&reply) })
	require.NoError(t, err)
	go far.Send(&protocol.Reply{Tag: 7, Data: make([]byte, protocol.MaxDataSize)})
	receiver.WaitUntil(0, time.Minute, func() bool { return false })
	require.EqualValues(t, 7, reply.Tag)
}

func TestCloseEndsDirectReceiver(t *testing.T) {
	near, _ := connectTLS(t)
	receiver, err := NewDirectReceiver(near, func() error { return near.Read(new(protocol.Reply)) })
	require.NoError(t, err)
	// Package pki closes the connection of a revoked peer only while this succeeds.
	raw, err := near.socket.SyscallConn()
	require.NoError(t, errors.Join(err, raw.Control(func(uintptr) {})))

	ended := make(chan error)
	go func() { ended <- receiver.Run() }()
	go near.Close()
	receiver.WaitUntil(0, time.Hour, func() bool { return false })
	require.Error(t, <-ended)
}
