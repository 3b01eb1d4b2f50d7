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

func (q *handshakeQueue) getAdmittedCount() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.admittedCount
}

// blockHandshakes keeps every handshake in the queue until resume.
func blockHandshakes() (resume func()) {
	addAdmitted := func(count int) {
		handshakes.mu.Lock()
		defer handshakes.mu.Unlock()
		handshakes.admittedCount += count
		handshakes.admitLocked(handshakes.limit)
	}
	addAdmitted(maxAdmittedCount)
	return func() { addAdmitted(-maxAdmittedCount) }
}

func TestStalledPeersHoldNoHandshakeToken(t *testing.T) {
	for range handshakes.limit + 1 {
		result, isAnswered := startHandshake(t, false)
		require.True(t, isAnswered())
		require.Empty(t, result, "the server waits for the client's second flight")
	}
	require.Zero(t, handshakes.getAdmittedCount())
}

func TestAbandonedHandshakeIsNotComputed(t *testing.T) {
	result, _ := startHandshake(t, true)
	require.ErrorIs(t, <-result, errPeerClosed)
	require.Zero(t, handshakes.getAdmittedCount())
}

func TestHandshakeIsRefusedAfterLongWait(t *testing.T) {
	defer func(original time.Duration) { maxHandshakeWait = original }(maxHandshakeWait)
	maxHandshakeWait = time.Millisecond
	defer blockHandshakes()()
	result, _ := startHandshake(t, false)
	require.ErrorContains(t, <-result, "overloaded")
}

func TestBusyProcessAdmitsHandshakesInOrder(t *testing.T) {
	const waiterCount = 20
	queue := &handshakeQueue{limit: 1}
	var admissions []<-chan struct{}
	for range waiterCount { // none gets the CPU to reach its first write
		admitted, _ := queue.enter()
		admissions = append(admissions, admitted)
	}
	for start := time.Now(); queue.getAdmittedCount() < waiterCount; { // uses CPU time
		require.Less(t, time.Since(start), time.Minute)
		if count := queue.getAdmittedCount(); count > 0 {
			<-admissions[count-1]
		}
	}
}
