package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestOnlyManyBusyConnectionsPinTheLoops(t *testing.T) {
	require.True(t, needsPinning(50_000, 4000, 16, false))
	require.False(t, needsPinning(500_000, 2*protocol.MaxSecondaryCount, 2, false), "one mount")
	require.False(t, needsPinning(30_000, 4000, 16, false))
	require.True(t, needsPinning(30_000, 4000, 16, true))
	require.False(t, needsPinning(20_000, 4000, 16, true))
}
