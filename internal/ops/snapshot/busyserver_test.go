package snapshot

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Each spinning goroutine keeps the only processor for 10 ms, which delays a reader of the output.
func TestProgramOutputIsCompleteOnABusyServer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var spinners sync.WaitGroup
	defer spinners.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	for range 12 {
		spinners.Go(func() {
			for ctx.Err() == nil {
				continue
			}
		})
	}
	output, err := runProgram(t.Context(), "head", "--bytes=60000", "/dev/zero")
	require.NoError(t, err)
	require.Equal(t, 60000, len(output)) //nolint:testifylint // Len would print the output
}
