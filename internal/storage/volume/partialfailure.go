package volume

import "fmt"

// A truncation, a punch or FALLOC_FL_ZERO_RANGE can fail after it has discarded data, as on a
// local disk. A standby repeats only successes, and the log does not say which bytes are gone.
// Invariant: such a standby has left the in-sync set before any call can see the file.

// dropStandbyAfterPartialFailure leaves the file to a catch-up. The caller holds the file's lock.
func (e *liveExecution) dropStandbyAfterPartialFailure(callErr error) {
	if mirror := e.volume.link.Mirror.Load(); mirror != nil && e.MayHaveDiscardedData(callErr) {
		(*mirror).Drop(fmt.Errorf("a %v of %s failed after a part of its effect: %w", e.Op, e.volume.store.DescribeFile(e.File), callErr))
	}
}
