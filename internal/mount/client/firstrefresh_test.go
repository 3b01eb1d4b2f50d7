package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

type passCountingKernel struct {
	cachingKernel
	passCount atomic.Int32
}

func (k *passCountingKernel) RefreshAll() { k.passCount.Add(1) }

// A mount paces a pass only if an earlier one has ended in the same session.
func TestKernelThatFollowsTheFirstConnectionIsRefreshed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernel := new(passCountingKernel)
		c := startClient(t, func(*protocol.Request) *protocol.Reply { return new(protocol.Reply) })
		synctest.Wait()
		c.SetKernel(kernel)
		synctest.Wait()
		require.EqualValues(t, 1, kernel.passCount.Load())
	})
}
