package volume

import "runtime"

// finishSharedAppend makes p durable if it is such an append. The caller has
// released p's locks and still holds its slot, so a retransmission waits too.
func (v *Volume) finishSharedAppend(p *plan) error {
	if p.unflushedPosition == 0 {
		return nil
	}
	// The next holder of the inode lock is queued on this P. It now runs without waiting for a thread to wake.
	runtime.Gosched()
	return v.records.Flush(p.unflushedPosition)
}
