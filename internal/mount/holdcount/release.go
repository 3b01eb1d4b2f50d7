package holdcount

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/sys/signalchan"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// No caller waits for a release, so releases travel in batches. One is prompt if its delay could matter:
//
//   - A client that dies keeps its HoldWrite, HoldExecute and HoldPages, which refuse other clients' calls.
//   - The HoldReference of an unlinked file keeps its space. The server names those files in a recall.
//
// The other holds only make the server send a recall, and any recall makes the queued releases prompt. See journal/holds.md.
//
// With FeatureReleases, each call and ping on the main connection carries the queued releases. None travels on a
// secondary connection, where the acknowledgement of a recall could overtake it.

const (
	// PromptReleaseDelay is how long a prompt release waits for others.
	PromptReleaseDelay = 20 * time.Millisecond
	// LazyReleaseTickCount calls of AgeReleases, or maxLazyReleaseCount releases, end the delay of the others.
	LazyReleaseTickCount = 3
	maxLazyReleaseCount  = 256
	// maxCarriedReleaseCount keeps a call's frame small enough for the server's event loop.
	maxCarriedReleaseCount = 128
	// orphanRecallTime is how long every release is prompt after the recall of an unlinked file. That recall
	// may have overtaken the grant of the file's hold, and the server repeats it within a second.
	orphanRecallTime = 2 * time.Second
)

// QueueRelease returns count holds that the table does not have.
func (t *Table) QueueRelease(file protocol.FileID, kind protocol.HoldSet, count uint32) {
	t.releases = append(t.releases, protocol.Hold{File: file, Kind: kind, Count: count})
	mayBeOrphan := kind == protocol.HoldReference && (t.orphans[file] || time.Since(t.orphanRecalledAt) <= orphanRecallTime)
	if kind == protocol.HoldReference {
		delete(t.orphans, file)
	}
	if mayBeOrphan || len(t.releases) >= maxLazyReleaseCount {
		t.raiseUrgency(releaseNow)
	} else if kind != protocol.HoldRead && kind != protocol.HoldReference {
		t.raiseUrgency(releaseAfterCalls)
	}
}

// QueueCancellation takes a call that was sent to a cache age ago, and whose holds may be of any file that was recalled since.
func (t *Table) QueueCancellation(canceled protocol.CacheCall, age time.Duration) {
	t.cancellations = append(t.cancellations, canceled)
	if time.Since(t.orphanRecalledAt) <= age+orphanRecallTime || len(t.cancellations) >= maxCarriedReleaseCount {
		t.raiseUrgency(releaseNow)
	}
}

func (t *Table) hasQueuedReleases() bool { return len(t.releases)+len(t.cancellations) > 0 }

// releaseUrgency is when the queued releases need a request of their own.
type releaseUrgency uint8

const (
	releaseLazily releaseUrgency = iota
	// releaseAfterCalls is releaseNow, except that it waits while the primary has a call whose successor could carry them.
	releaseAfterCalls
	releaseNow // after PromptReleaseDelay
)

func (t *Table) raiseUrgency(urgency releaseUrgency) {
	t.releaseUrgency = max(t.releaseUrgency, urgency)
	signalchan.Trigger(t.releasesTrigger)
}

func (t *Table) takeReleases() (releases []protocol.Hold) {
	if releases, t.releases = t.releases, nil; len(t.cancellations) == 0 {
		t.releaseTickCount, t.releaseUrgency = 0, releaseLazily
	}
	return releases
}

// NoteFinishedCall gives the caller's next request PromptReleaseDelay to carry the releases that have waited for it.
func (t *Table) NoteFinishedCall() {
	if t.releaseUrgency == releaseAfterCalls {
		signalchan.Trigger(t.releasesTrigger)
	}
}

// NoteRecall makes the releases prompt that recall may be for.
func (t *Table) NoteRecall(recall *protocol.Recall) {
	if recall.Kind == protocol.HoldReference {
		t.orphanRecalledAt = time.Now()
		for _, file := range recall.Files {
			if _, isHeld := t.counts[holdKey{file, protocol.HoldReference}]; isHeld {
				t.orphans[file] = true
			}
		}
	}
	if t.hasQueuedReleases() {
		t.raiseUrgency(releaseNow)
	}
}

// AgeReleases runs once a second.
func (t *Table) AgeReleases() {
	if !t.hasQueuedReleases() {
		return
	}
	if t.releaseTickCount++; t.releaseTickCount >= LazyReleaseTickCount {
		signalchan.Trigger(t.recallsTrigger)
	}
}

// GetTriggers returns the current connection's channels. The first has an element when a release has become
// prompt, and the second when the releases must be sent at once.
func (t *Table) GetTriggers() (prompt, immediate <-chan struct{}) {
	return t.releasesTrigger, t.recallsTrigger
}

// AcknowledgeRecall queues the acknowledgement of the recall with number, behind the releases.
func (t *Table) AcknowledgeRecall(number uint64) {
	t.recallNumbers = append(t.recallNumbers, number)
	signalchan.Trigger(t.recallsTrigger)
}

// HastenReleases makes the queued releases prompt.
func (t *Table) HastenReleases() { t.raiseUrgency(releaseNow) }

// MayDelayReleases reports whether the queued releases can wait for a further call. hasCall reports whether the primary has one.
func (t *Table) MayDelayReleases(hasCall func() bool) bool {
	return t.releaseUrgency == releaseLazily || t.releaseUrgency == releaseAfterCalls && hasCall()
}

// AttachReleases moves the queued releases to a call or ping, unless they are too many, and reports whether it has.
func (t *Table) AttachReleases(request *protocol.Request) bool {
	if len(t.releases) > maxCarriedReleaseCount || !t.hasQueuedReleases() {
		return false
	}
	if request.Op == protocol.OpPing {
		request.CanceledCalls, t.cancellations = t.cancellations, nil
	}
	request.Holds = t.takeReleases()
	return true
}

// TakeRequests returns the OpReleases that empty the queue. Unless isReasserted, each HoldReference
// stays queued, since its release would remove the previous connection's hold too.
func (t *Table) TakeRequests(isReasserted bool) (requests []*protocol.Request) {
	canceled := t.cancellations
	t.cancellations = nil
	releases, recallNumbers := t.takeReleases(), t.recallNumbers
	t.recallNumbers = nil
	if !isReasserted {
		isReference := func(hold protocol.Hold) bool { return hold.Kind == protocol.HoldReference }
		t.releases = slices.DeleteFunc(slices.Clone(releases), func(hold protocol.Hold) bool { return !isReference(hold) })
		releases = slices.DeleteFunc(releases, isReference)
	}
	for len(releases)+len(recallNumbers)+len(canceled) > 0 {
		count := min(len(releases), protocol.MaxHoldsPerCall)
		request := &protocol.Request{Op: protocol.OpRelease, Holds: releases[:count], CanceledCalls: canceled}
		canceled = nil
		if releases = releases[count:]; len(releases) == 0 && len(recallNumbers) > 0 { // the server releases Holds first
			request.Offset, recallNumbers = recallNumbers[0], recallNumbers[1:]
		}
		requests = append(requests, request)
	}
	return requests
}
