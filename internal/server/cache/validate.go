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
)

// A call never joins a validation in flight, whose read of the feed may precede its arrival. It waits for the next. That
// starts at once if none is in flight, and otherwise after a quarter of the round trip, so that a queue in the network
// stays full. So the batches grow with the load on either server and on their links. See journal/caches.md.
const (
	defaultMaxValidationCount = 4
	minValidationInterval     = 250 * time.Microsecond
)

// validator has the validations of a volume. volume.mu guards it.
type validator struct {
	volume *volume
	// cursor: the store has all changes before this position. Only the first link's reader changes it.
	cursor        uint64
	queued        []*call
	needsAnother  bool          // even without calls
	running, idle []*validation // running is in the order of their starts
	lastStartTime time.Duration
	roundTripTime time.Duration // a moving average
	request       cachewire.Request
}

// validation runs from its request until its changes are applied.
type validation struct {
	*validator
	calls     []*call
	startTime time.Duration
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

// probePrimary returns for how long the oldest validation, which a primary answers at once, has been waiting. Without one, it starts one.
func (v *volume) probePrimary() (waitTime time.Duration) {
	v.mu.Lock()
	if running := v.validator.running; len(running) > 0 {
		waitTime = monotime.Now() - running[0].startTime
	} else {
		v.validator.needsAnother = true
	}
	v.validator.startAndUnlock()
	return waitTime
}

// isDueLocked needs no timer: the end of a running validation asks again.
func (r *validator) isDueLocked() bool {
	maxCount := r.volume.server.options.maxValidationCount
	if len(r.queued) == 0 && !r.needsAnother || len(r.running) == maxCount {
		return false
	}
	return len(r.running) == 0 || monotime.Now()-r.lastStartTime >= max(minValidationInterval, r.roundTripTime/time.Duration(maxCount))
}

// startAndUnlock sends the next validation if one is due, and releases volume.mu.
func (r *validator) startAndUnlock() {
	if !r.isDueLocked() {
		r.volume.mu.Unlock()
		return
	}
	started := r.takeBatchLocked()
	stream := r.volume.startRequestLocked(&r.request, false, started)
	if r.volume.mu.Unlock(); stream != nil {
		stream.StartFlush()
		return
	}
	var declined replier
	started.abort(&declined)
	declined.flushStreams()
}

// takeBatchLocked moves queued calls to a running validation, and sets request.
func (r *validator) takeBatchLocked() (started *validation) {
	if last := len(r.idle) - 1; last >= 0 {
		started, r.idle = r.idle[last], r.idle[:last]
	} else {
		started = &validation{validator: r}
	}
	count := min(len(r.queued), cachewire.MaxCheckCount)
	started.calls, started.startTime = append(started.calls, r.queued[:count]...), monotime.Now()
	r.queued, r.running = slices.Delete(r.queued, 0, count), append(r.running, started)
	r.needsAnother, r.lastStartTime = false, started.startTime
	checks := r.request.Validation.Checks[:0]
	for _, c := range started.calls {
		checks = append(checks, c.makeCheck())
	}
	r.request.Kind, r.request.Validation = cachewire.KindValidate, cachewire.Validation{Cursor: r.cursor, Checks: checks}
	r.volume.validationCount.Add(1)
	return started
}

// finishLocked exchanges the validation's calls for the empty slice storage.
func (r *validation) finishLocked(storage []*call) (calls []*call) {
	index := slices.Index(r.running, r)
	r.running, r.idle = slices.Delete(r.running, index, index+1), append(r.idle, r)
	calls, r.calls = r.calls, storage
	return calls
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
func (r *validation) complete(w *worker, response *cachewire.Response, _ []byte) {
	v, result := r.volume, &response.Validation
	if len(result.Results) != len(r.calls) {
		v.cancel(fmt.Errorf("%w: a validation of %d calls has %d results", codec.ErrMalformed, len(r.calls), len(result.Results)))
		r.abort(&w.replier)
		return
	}
	// A validation that overlapped this one has brought the first changes.
	cursor := max(r.cursor, result.Cursor)
	newCount := int(min(cursor-r.cursor, uint64(len(result.Changes))))
	w.changes = v.entries.ApplyChanges(result.Changes[len(result.Changes)-newCount:], cursor, w.changes[:0])
	now := monotime.Now()
	v.mu.Lock()
	for _, change := range w.changes {
		v.contention.addInvalidation(store.HashChange(change), now)
	}
	r.cursor, r.roundTripTime = cursor, (7*r.roundTripTime+now-r.startTime)/8
	r.needsAnother = r.needsAnother || len(result.Changes) == cachewire.MaxChangeCount
	w.validated = r.finishLocked(w.validated[:0])
	r.startAndUnlock() // before the replies, which would delay it in the network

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
func (r *validation) abort(declined *replier) {
	r.volume.mu.Lock()
	aborted := append(r.finishLocked(nil), r.queued...)
	r.queued = nil
	r.volume.mu.Unlock()
	for _, c := range aborted {
		c.abort(declined)
	}
}
