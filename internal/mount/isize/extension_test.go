package isize

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A thread that is on a CPU shows no stack, as on a kernel without stacks.
func TestExtensionOnACPUIsAwaitedBeyondExtensionTimeout(t *testing.T) {
	require.True(t, canReadKernelStacks(), "this test needs root and CONFIG_STACKTRACE")
	s, start := newTestModel(), time.Now()
	var hasNotified atomic.Bool
	isApplied := s.Extend(s.BeginExtension(100), func() {
		for time.Since(start) < 4*ExtensionTimeout {
			continue
		}
		hasNotified.Store(true)
	})
	if isApplied {
		require.True(t, hasNotified.Load())
	} else {
		require.GreaterOrEqual(t, time.Since(start), maxExtensionDelay)
	}
}
