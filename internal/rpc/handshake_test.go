package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startHandshake returns the server's result for a client that sends its
// ClientHello and reads nothing. The server has answered, or failed, at isAnswered.
func startHandshake(t *testing.T, closesEarly bool) (result chan error, isAnswered func() bool) {
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	dialed, accepted := connectTCP(t)
	t.Cleanup(func() { _ = errors.Join(dialed.Close(), accepted.Close()) })
	require.NoError(t, dialed.SetReadDeadline(time.Now()))
	require.Error(t, tls.Client(dialed, &tls.Config{ServerName: "server"}).HandshakeContext(context.Background()))
	require.NoError(t, dialed.SetReadDeadline(time.Time{}))
	if closesEarly {
		require.NoError(t, dialed.(*net.TCPConn).CloseWrite())
		require.Eventually(t, findSocket(WrapSocket(accepted)).hasPeerClosed, time.Minute, time.Millisecond)
	}
	config := certificates.TLS.Clone()
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, AdmitHandshake(hello) }
	result = make(chan error, 1)
	go func() { result <- tls.Server(WrapSocket(accepted), config).HandshakeContext(t.Context()) }()
	return result, func() bool {
		_, err := dialed.Read(make([]byte, 1))
		return err == nil
	}
}

func TestStalledPeersHoldNoHandshakeToken(t *testing.T) {
	for range cap(handshakeTokens) + 1 {
		result, isAnswered := startHandshake(t, false)
		require.True(t, isAnswered())
		require.Empty(t, result, "the server waits for the client's second flight")
	}
	require.Empty(t, handshakeTokens)
}

func TestAbandonedHandshakeIsNotComputed(t *testing.T) {
	result, _ := startHandshake(t, true)
	require.ErrorIs(t, <-result, errPeerClosed)
	require.Empty(t, handshakeTokens)
}

func TestHandshakeIsRefusedAfterLongWait(t *testing.T) {
	defer func(original time.Duration) { maxHandshakeWait = original }(maxHandshakeWait)
	maxHandshakeWait = time.Millisecond
	for range cap(handshakeTokens) {
		handshakeTokens <- struct{}{}
		defer func() { <-handshakeTokens }()
	}
	result, _ := startHandshake(t, false)
	require.ErrorContains(t, <-result, "overloaded")
}
