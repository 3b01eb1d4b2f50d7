package recordlog

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/metrics"
)

// The outcome of a write whose payload the log lacks is appended only after a round has synced that payload, so
// no write of the log waits for a file. A deferred write replies meanwhile, and its outcome is pending. Recovery cuts
// off a write that has only its intent, and its client replays it. See journal/unlogged-payloads.md.
//
// Invariants:
//   - The position of its intent stands for such a write: in its mark, in its reply, and for Flush and IsDurable.
//   - Clients learn only the covered position, which does not pass that intent until the outcome is durable.
//   - A file's outcomes are appended in order, and before any other change to the file or the end of its writer's session.
//   - A checkpoint has no mark or reply of a write whose outcome is not durable.
//
// Lock order: payloadQueue.mu, then the marks' and the limiter's. It is never held while blocking.

// earlyRoundSize bytes of pending writes start a round before FlushDelay has passed, which keeps the disk busy.
const earlyRoundSize = 4 << 20

// UnloggedWrite is a write whose payload the log lacks, from its admission until its outcome is durable or it ends without one that is pending.
type UnloggedWrite struct {
	size    int64
	release func() // its share of the limiter

	// payloadQueue.mu guards the rest.
	floor       wal.Position // at most the position of its intent
	isEnded     bool         // without a pending outcome
	pending     PendingOutcome
	pendingTime time.Duration // by metrics.ReadClock
	roundNumber uint64        // of the round that appends its outcome, or zero
	position    wal.Position  // of that outcome, or zero
}

// PendingOutcome is an outcome that waits for the sync of its payload.
type PendingOutcome struct {
	IntentPosition wal.Position
	Reservation    *wal.Reservation
	Record         *record.Record
	Data           []byte // its encoding
	// OnAppend runs before the reservation is released.
	OnAppend func(wal.Position)
}

type payloadQueue struct {
	limiter *deferral.PayloadLimiter
	ctx     context.Context // ends with RunPayloadSyncer
	cancel  context.CancelFunc

	hasPending, isUrgent chan struct{} // for RunPayloadSyncer
	roundTimer           metrics.Timer

	// These are written under mu. The positions are math.MaxUint64 if there is none.
	oldestFloor, oldestOutcome atomic.Uint64 // of writes[0]
	deferrableSize             atomic.Int64  // of writes

	mu         spin.Mutex
	writes     []*UnloggedWrite                // those that may be deferred, by ascending floor
	byIntent   map[wal.Position]*UnloggedWrite // those of them that are
	queued     []*UnloggedWrite                // for the next round, in the order of their executions
	queuedSize int64
	// At most one round runs. roundEnd is closed when it ends, and nil otherwise.
	startedCount, finishedCount uint64
	roundEnd                    chan struct{}
	err                         error // of a round; sticky
}

func (q *payloadQueue) initialize() {
	q.limiter, q.byIntent = deferral.NewPayloadLimiter(), map[wal.Position]*UnloggedWrite{}
	q.hasPending, q.isUrgent = make(chan struct{}, 1), make(chan struct{}, 1)
	q.ctx, q.cancel = context.WithCancel(context.Background())
	q.pruneLocked(0)
}

// pruneLocked forgets the oldest writes, as far as they have ended or their outcomes are below durablePosition.
func (q *payloadQueue) pruneLocked(durablePosition wal.Position) {
	var floor, outcome wal.Position = math.MaxUint64, math.MaxUint64
	for ; len(q.writes) > 0; q.writes[0], q.writes = nil, q.writes[1:] {
		oldest := q.writes[0]
		if outcome := cmp.Or(oldest.position, math.MaxUint64); !oldest.isEnded && outcome >= durablePosition {
			break
		}
		if q.deferrableSize.Add(-oldest.size); !oldest.isEnded {
			delete(q.byIntent, oldest.pending.IntentPosition)
			oldest.release()
		}
	}
	if len(q.writes) > 0 {
		floor, outcome = q.writes[0].floor, cmp.Or(q.writes[0].position, outcome)
	}
	q.oldestFloor.Store(floor)
	q.oldestOutcome.Store(outcome)
}

// GetCoveredPosition returns a position below which every write is durable, with its payload. It is the
// log's durable position, unless an outcome is pending. It may decrease, but stays true.
func (l *Log) GetCoveredPosition() wal.Position {
	q, durablePosition := &l.payloads, l.WAL.GetDurablePosition() // first: a write that is not listed yet has a later intent
	if q.oldestOutcome.Load() < durablePosition {
		q.mu.Lock()
		q.pruneLocked(durablePosition)
		q.mu.Unlock()
	}
	return min(durablePosition, q.oldestFloor.Load())
}

// AdmitUnloggedWrite blocks until user uid may write a payload of size bytes. The caller
// must hold no reservation. DeferOutcome or EndUnloggedWrite must follow, unless the volume stops.
func (l *Log) AdmitUnloggedWrite(uid uint32, size uint64) (*UnloggedWrite, error) {
	w := &UnloggedWrite{size: int64(size) + backing.PageSize} // which bounds the number of small ones
	var err error
	if w.release, err = l.payloads.limiter.Admit(l.payloads.ctx, uid, w.size, l.RequestRound); err != nil {
		return nil, l.Lifecycle.Err()
	}
	return w, nil
}

// HasUnloggedWrites reports whether user uid has a write that is admitted, or waits for that.
func (l *Log) HasUnloggedWrites(uid uint32) bool { return l.payloads.limiter.HasWrites(uid) }

// AllowDeferral holds the covered position back for w. It must precede the append of w's intent, if DeferOutcome may follow.
func (l *Log) AllowDeferral(w *UnloggedWrite) {
	q := &l.payloads
	q.mu.Lock()
	defer q.mu.Unlock()
	w.floor, q.writes = l.WAL.GetDurablePosition(), append(q.writes, w)
	q.deferrableSize.Add(w.size)
	q.pruneLocked(w.floor)
}

// EndUnloggedWrite ends w, whose outcome the caller has appended itself.
func (l *Log) EndUnloggedWrite(w *UnloggedWrite) {
	q := &l.payloads
	q.mu.Lock()
	defer q.mu.Unlock()
	w.isEnded = true
	w.release()
	q.pruneLocked(l.WAL.GetDurablePosition())
}

// DeferOutcome leaves the outcome of w to the next round, and applies its mark now. It
// returns the position that must be durable before w is acknowledged, or zero.
func (l *Log) DeferOutcome(w *UnloggedWrite, outcome PendingOutcome) (overduePosition wal.Position) {
	q, now := &l.payloads, metrics.ReadClock()
	q.mu.Lock()
	w.pending, w.pendingTime, w.roundNumber = outcome, now, q.startedCount+1
	q.byIntent[outcome.IntentPosition], q.queued, q.queuedSize = w, append(q.queued, w), q.queuedSize+w.size
	l.Marks.ReplayRecord(outcome.IntentPosition, outcome.Record)
	q.pruneLocked(l.WAL.GetDurablePosition())
	oldest := q.writes[slices.IndexFunc(q.writes, func(other *UnloggedWrite) bool { return other.roundNumber != 0 })]
	isLarge, isOldestOverdue := q.queuedSize >= earlyRoundSize, now-oldest.pendingTime > deferral.WindowFactor*l.FlushDelay
	oldestPosition := oldest.pending.IntentPosition
	q.mu.Unlock()

	if lifecycle.SendSignal(q.hasPending); isLarge || l.WAL.IsAwaitingRelease() {
		l.RequestRound()
	}
	if l.AddDeferredWrite(outcome.IntentPosition, 0) != 0 { // its own flush covers all earlier writes
		return outcome.IntentPosition
	} else if isOldestOverdue {
		return oldestPosition
	}
	return 0
}

// RequestRound starts the next round before FlushDelay has passed. It never blocks.
func (l *Log) RequestRound() { lifecycle.SendSignal(l.payloads.isUrgent) }

// RunPayloadSyncer makes each pending outcome durable, starting within FlushDelay, until the volume stops.
func (l *Log) RunPayloadSyncer() {
	q := &l.payloads
	defer q.cancel()
	for l.Lifecycle.WaitForSignal(q.hasPending, nil) && l.Lifecycle.WaitForSignal(q.isUrgent, time.After(l.FlushDelay)) {
		if l.Flush(math.MaxUint64) == nil { // an error has stopped the volume
			l.GetCoveredPosition() // which admits further writes
		}
	}
}

// findOutcome returns the position of the record whose flush makes the one at position durable. If that is
// an outcome which is not appended yet, it returns the number of its round instead.
func (q *payloadQueue) findOutcome(position wal.Position) (_ wal.Position, roundNumber uint64) {
	if position < q.oldestFloor.Load() {
		return position, 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	switch w := q.byIntent[position]; {
	case position == math.MaxUint64 && len(q.queued) > 0:
		return position, q.startedCount + 1
	case position == math.MaxUint64 && q.finishedCount < q.startedCount:
		return position, q.startedCount
	case w == nil:
		return position, 0
	case w.position == 0:
		return 0, w.roundNumber
	default:
		return w.position, 0
	}
}

// IsOutcomePending reports whether position is that of an intent whose outcome waits for a round.
func (l *Log) IsOutcomePending(position wal.Position) bool {
	_, roundNumber := l.payloads.findOutcome(position)
	return roundNumber != 0
}

// AppendPendingOutcome returns once the outcome of the intent at position is not pending. math.MaxUint64 stands for all. An error has stopped the volume.
func (l *Log) AppendPendingOutcome(position wal.Position) error {
	_, roundNumber := l.payloads.findOutcome(position)
	return l.waitForRound(roundNumber)
}

// appendOutcomesOf appends the pending outcomes of session.
func (l *Log) appendOutcomesOf(session uint64) error {
	q, roundNumber := &l.payloads, uint64(0)
	q.mu.Lock()
	for _, w := range q.byIntent {
		if w.pending.Record.ID.Session == session {
			roundNumber = max(roundNumber, w.roundNumber)
		}
	}
	q.mu.Unlock()
	return l.waitForRound(roundNumber)
}

// SyncPayloads makes the payloads that are written or shipped so far durable, on both replicas. An error has stopped the volume.
func (l *Log) SyncPayloads() error {
	q := &l.payloads
	q.mu.Lock()
	roundNumber := q.startedCount + 1
	q.mu.Unlock()
	return l.waitForRound(roundNumber)
}

// waitForRound returns once the round with that number has ended. It runs the round if no other goroutine does.
func (l *Log) waitForRound(number uint64) error {
	if number == 0 {
		return nil
	}
	q := &l.payloads
	q.mu.Lock()
	defer q.mu.Unlock()
	for q.finishedCount < number && q.err == nil {
		if end := q.roundEnd; end != nil {
			q.mu.Unlock()
			<-end
			q.mu.Lock()
		} else {
			l.runRoundLocked()
		}
	}
	return q.err
}

// runRoundLocked releases the queue's mutex meanwhile.
func (l *Log) runRoundLocked() {
	q := &l.payloads
	writes := q.queued
	q.queued, q.queuedSize, q.roundEnd = nil, 0, make(chan struct{})
	q.startedCount++
	q.mu.Unlock()
	q.roundTimer.Start()
	positions, err := l.syncAndAppend(writes)
	q.roundTimer.Stop()
	if err != nil {
		err = l.Lifecycle.Fail(err)
	}
	q.mu.Lock()
	for index, position := range positions {
		writes[index].position = position
	}
	q.pruneLocked(l.WAL.GetDurablePosition())
	q.finishedCount++
	close(q.roundEnd)
	q.roundEnd, q.err = nil, err
}

func (l *Log) syncAndAppend(writes []*UnloggedWrite) (positions []wal.Position, _ error) {
	if err := l.SyncFiles(); err != nil {
		return nil, err
	}
	for _, w := range writes {
		outcome := &w.pending
		position := l.Marks.AppendPendingOutcome(outcome.Reservation, outcome.Data, outcome.Record.Mark.File, outcome.IntentPosition)
		l.addToBacklog(position, outcome.Record)
		outcome.OnAppend(position)
		outcome.Reservation.Release()
		positions = append(positions, position)
		if err := l.Lifecycle.RunFailpoint("pending-outcome-appended"); err != nil {
			return positions, err
		}
	}
	return positions, nil
}

// GetRoundAge returns how long the running sync of payloads has taken, or zero.
func (l *Log) GetRoundAge() time.Duration { return l.payloads.roundTimer.GetAge() }
