package locate

import (
	"context"
	"errors"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/wire/rpc"
)

func TestQueueNoticesReachTheCallerAndProlongTheDial(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expectedCount = 30
		errAdmitted, noticeCount := errors.New("admitted"), 0
		search := Search{Servers: []config.Endpoint{{}}, Dial: func(ctx context.Context, _ config.Endpoint) (net.Conn, error) {
			for range expectedCount {
				select {
				case <-time.After(rpc.NoticeInterval):
					rpc.GetNoticeHandler(ctx)()
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			}
			return nil, errAdmitted
		}}
		_, err := search.NewDialer()(rpc.WithNoticeHandler(t.Context(), func() { noticeCount++ }))
		require.ErrorIs(t, err, errAdmitted)
		require.Equal(t, expectedCount, noticeCount)
	})
}
