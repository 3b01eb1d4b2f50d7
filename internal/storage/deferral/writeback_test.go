package deferral

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The model is a disk that transfers one piece at a time, and completes each a fixed time later.
func TestPieceSizeFillsTheDiskButNotItsQueue(t *testing.T) {
	const roundSize = 16 << 20
	for name, disk := range map[string]struct {
		bytesPerSecond float64
		latency        time.Duration
	}{"slow": {200 << 20, 0}, "fast": {2 << 30, 50 * time.Microsecond}, "remote": {500 << 20, 5 * time.Millisecond}} {
		getTransferTime := func(size uint64) time.Duration {
			return time.Duration(float64(size) / disk.bytesPerSecond * float64(time.Second))
		}
		for _, pieceSize := range []uint64{minPieceSize, maxPieceSize} {
			var duration time.Duration
			for range 20 {
				pieceTime := getTransferTime(pieceSize) + disk.latency
				duration = max(getTransferTime(roundSize), pieceTime*roundSize/time.Duration(2*pieceSize))
				pieceSize = computePieceSize(roundSize, duration, pieceTime)
			}
			require.Equal(t, getTransferTime(roundSize), duration, "the %s disk is partly idle", name)
			require.LessOrEqual(t, getTransferTime(pieceSize), disk.latency+targetQueueTime+100*time.Microsecond, "the %s disk's queue", name)
		}
	}
}
