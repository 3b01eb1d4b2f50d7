package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueuedHandshakeGetsNoticesOnlyDuringProgress(t *testing.T) {
	defer func(original time.Duration) { maxHandshakeWait = original }(maxHandshakeWait)
	maxHandshakeWait = time.Millisecond
	certificates := httptest.NewTLSServer(nil)
	defer certificates.Close()
	dialed, accepted := connectTCP(t)
	defer func() { _ = errors.Join(dialed.Close(), accepted.Close()) }()
	resume := blockHandshakes()

	var checkCount, noticeCount atomic.Int32
	serverConfig := &tls.Config{Certificates: certificates.TLS.Certificates}
	serverConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) { return nil, AdmitHandshake(hello) }
	result := make(chan error, 1)
	go func() {
		result <- tls.Server(WrapSocket(accepted), serverConfig).HandshakeContext(WithProgressCheck(t.Context(), func() bool {
			count := checkCount.Add(1)
			if count == 3 {
				resume()
			}
			return count == 2
		}))
	}()
	ctx := WithNoticeHandler(t.Context(), func() { noticeCount.Add(1) })
	secure, err := StartTLS(ctx, dialed, &tls.Config{InsecureSkipVerify: true})
	require.NoError(t, errors.Join(err, <-result))
	require.EqualValues(t, 1, noticeCount.Load())
	require.Empty(t, secure.ConnectionState().NegotiatedProtocol)
	require.NotNil(t, findSocket(secure), "the connection cannot be polled")
}

func TestNoticesProlongAnAttemptOnlyUntilMaxQueueTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = 3 * NoticeInterval
		start := time.Now()
		ctx, timeout := WithIdleTimeout(WithNoticeHandler(t.Context(), func() {}), duration)
		defer timeout.Cancel()
		for ctx.Err() == nil {
			GetNoticeHandler(ctx)()
			time.Sleep(NoticeInterval)
		}
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
		require.WithinRange(t, time.Now(), start.Add(MaxQueueTime), start.Add(MaxQueueTime+duration))
	})
}
