package cache

import (
	"fmt"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// validator has one validation of a volume in flight at a time, so the batches grow with the round trip and
// with the primary's load. A call never joins that one, whose read of the feed may precede its arrival. volume.mu guards it.
type validator struct {
	volume *volume
	cursor uint64 // the store has all changes before this position
	// isRunning lasts from a request until its changes are applied. needsAnother is for a validation without calls.
	isRunning, needsAnother bool
	startTime               time.Duration // of the running one
	running, queued         []*call
	request                 cachewire.Request
}

// queueComputedCalls hands the calls that the batch has computed to their volumes.
func (w *worker) queueComputedCalls() {
	for remaining := w.computed; len(remaining) > 0; {
		v, count := remaining[0].getVolume(), 1
		for count < len(remaining) && remaining[count].getVolume() == v {
			count++
		}
		v.mu.Lock()
		v.validator.queued = append(v.validator.queued, remaining[:count]...)
		v.validator.startAndUnlock()
		remaining = remaining[count:]
	}
	clear(w.computed)
	w.computed = w.computed[:0]
}

// requestValidation makes the cache learn of the changes so far.
func (v *volume) requestValidation() {
	v.mu.Lock()
	v.validator.needsAnother = true
	v.validator.startAndUnlock()
}

// probePrimary returns for how long the running validation, which a primary answers at once, has been waiting. Without one, it starts one.
func (v *volume) probePrimary() (waitTime time.Duration) {
	v.mu.Lock()
	if v.validator.isRunning {
		waitTime = monotime.Now() - v.validator.startTime
	} else {
		v.validator.needsAnother = true
	}
	v.validator.startAndUnlock()
	return waitTime
}

// startAndUnlock sends the next validation if one is due, and releases volume.mu.
func (r *validator) startAndUnlock() {
	isDue := !r.isRunning && (len(r.queued) > 0 || r.needsAnother)
	var stream *rpc.Conn
	if isDue {
		stream = r.startLocked()
	}
	r.volume.mu.Unlock()
	if stream != nil {
		stream.StartFlush()
	} else if isDue {
		var declined replier
		r.abort(&declined)
		declined.flushStreams()
	}
}

// startLocked returns nil if the volume has ended.
func (r *validator) startLocked() *rpc.Conn {
	count := min(len(r.queued), cachewire.MaxCheckCount)
	r.running, r.queued = append(r.running, r.queued[:count]...), slices.Delete(r.queued, 0, count)
	r.isRunning, r.needsAnother, r.startTime = true, false, monotime.Now()
	checks := r.request.Validation.Checks[:0]
	for _, c := range r.running {
		checks = append(checks, c.makeCheck())
	}
	r.request.Kind, r.request.Validation = cachewire.KindValidate, cachewire.Validation{Cursor: r.cursor, Checks: checks}
	r.volume.validationCount.Add(1)
	return r.volume.startRequestLocked(&r.request, false, r)
}

func (c *call) makeCheck() cachewire.Check {
	a := &c.answer
	check := cachewire.Check{
		Client: c.attachment.clientID, Slot: c.request.Slot, Tag: c.request.Tag, UID: a.uid, Holds: a.holds, File: a.getLastInode().ID,
		NeedsDataVersion: c.request.Op == protocol.OpRead && c.request.Mode != 0,
	}
	if a.account != nil {
		check.AccountVersion = a.account.Value.Version
	}
	return check
}

// complete implements pendingRequest.
func (r *validator) complete(w *worker, response *cachewire.Response, _ []byte) {
	v, result := r.volume, &response.Validation
	if len(result.Results) != len(r.running) { // which nothing changes while isRunning
		v.cancel(fmt.Errorf("%w: a validation of %d calls has %d results", codec.ErrMalformed, len(r.running), len(result.Results)))
		r.abort(&w.replier)
		return
	}
	w.changes = v.entries.ApplyChanges(result.Changes, result.Cursor, w.changes[:0])
	v.mu.Lock()
	for _, change := range w.changes {
		v.contention.addInvalidation(store.HashChange(change), monotime.Now())
	}
	w.validated, r.running = r.running, w.validated[:0]
	r.cursor, r.isRunning = result.Cursor, false
	r.needsAnother = r.needsAnother || len(result.Changes) == cachewire.MaxChangeCount
	r.startAndUnlock()

	passed, totalSize := w.validated[:0], 0
	for index, c := range w.validated {
		if c.acceptResult(&result.Results[index]) {
			passed, totalSize = append(passed, c), totalSize+c.answer.size
		} else {
			w.forwardCall(c)
		}
	}
	v.hitCount.Add(uint64(len(passed)))
	v.hitSize.Add(uint64(totalSize))
	w.sendAnswers(passed)
	clear(w.validated)
}

// acceptResult reports whether the call's answer may be sent. The store has the changes of the validation.
func (c *call) acceptResult(result *cachewire.CheckResult) bool {
	c.recallCount, c.dataVersion = result.RecallCount, result.DataVersion
	if result.Verdict == cachewire.VerdictStaleAccount && c.answer.account != nil {
		c.getVolume().entries.RemoveAccount(c.answer.account)
	}
	return result.Verdict == cachewire.VerdictValid && c.answer.isCurrent()
}

// abort implements pendingRequest.
func (r *validator) abort(declined *replier) {
	r.volume.mu.Lock()
	aborted := slices.Concat(r.running, r.queued)
	r.running, r.queued, r.isRunning = nil, nil, false
	r.volume.mu.Unlock()
	for _, c := range aborted {
		c.abort(declined)
	}
}
