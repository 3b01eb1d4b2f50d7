package bench

import (
	"context"
	"errors"
	"path/filepath"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/bare"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// callAllowance is what the roofline grants a call beyond its bare round trip.
const callAllowance = 30 * time.Microsecond

// OperationCounts are the waits that a job cannot avoid.
type OperationCounts struct {
	RoundTripCount int `json:"serial_round_trips,omitzero"`
	FlushCount     int `json:"serial_flushes,omitzero"`
}

// Costs are the times of a bare TLS round trip and of a flush.
type Costs struct{ RoundTrip, Flush time.Duration }

func (c Costs) getRoofline(localTime time.Duration, counts OperationCounts) time.Duration {
	return localTime + time.Duration(counts.RoundTripCount)*(c.RoundTrip+callAllowance) + time.Duration(counts.FlushCount)*c.Flush
}

// countOperations sums the calls so far of the mounts that contain paths, and the
// flushes that P1 requires for them. Another file system, or a mount without counters, counts as zero.
func countOperations(ctx context.Context, paths []string) (counts OperationCounts, _ error) {
	for _, path := range paths {
		path, err := filepath.EvalSymlinks(path)
		if err != nil {
			return counts, err
		}
		calls, err := trace.CountCalls(ctx, path)
		if err != nil && !errors.Is(err, trace.ErrNoMount) && !errors.Is(err, trace.ErrOtherVersion) {
			return counts, err
		}
		for op, count := range calls {
			counts.RoundTripCount += count
			switch op {
			case protocol.OpCreate: // and its close
				counts.FlushCount += 2 * count
			case protocol.OpMakeNode, protocol.OpLink, protocol.OpUnlink, protocol.OpRemoveDirectory, protocol.OpRename:
				counts.FlushCount += count
			}
		}
	}
	return counts, nil
}

// measureMissing measures each cost that is zero: over loopback, and in directory.
func (c *Costs) measureMissing(directory string) (err error) {
	if c.RoundTrip == 0 {
		c.RoundTrip, err = bare.MeasureLoopback(bare.RequestSize, 2000)
	}
	if c.Flush == 0 && err == nil {
		c.Flush, err = bare.MeasureFlush(directory)
	}
	return err
}
