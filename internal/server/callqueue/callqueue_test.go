package callqueue

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/server/fairqueue"
)

func TestAcquireEndsWithItsContext(t *testing.T) {
	queue := Queue{Capacity: 1}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	release, hasToken := queue.Acquire(ctx, fairqueue.Owner{})
	require.True(t, hasToken)
	_, hasToken = queue.Acquire(ctx, fairqueue.Owner{})
	require.False(t, hasToken)
	time.AfterFunc(time.Millisecond, release)
	_, hasToken = queue.Acquire(t.Context(), fairqueue.Owner{})
	require.True(t, hasToken)
	release()
	waitingCount, runningCount := queue.GetCounts()
	require.Equal(t, []int{0, 1}, []int{waitingCount, runningCount})
}
