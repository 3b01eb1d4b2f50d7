package replica

import (
	"cmp"
	"time"

	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
)

const (
	// shortRound is a round after which the next may hold mutations back.
	shortRound = 250 * time.Millisecond
	// If rounds stay long at the lowest limit, a pause is tried after each pauseInterval. On a
	// busy machine the calls slow the rounds down even below that limit, and a pause ends that.
	pauseInterval = 10 * time.Second
	// After stallTimeout at the lowest limit, the primary may hold calls for over 2 s.
	stallTimeout = time.Minute
	// checkpointInterval bounds what an interrupted catch-up copies again.
	checkpointInterval = 10 * time.Second
	// minMutationLimit is per second. Large writes have a limit of their own; see volume.ChangeTracker.
	minMutationLimit = 100
)

// catchUp copies the primary's tree and state, and returns the position from which it ships its log.
func (f *Follower) catchUp(primary *remote, joined *JoinReply, progress *treecopy.Progress) (wal.Position, error) {
	copier, err := f.startCopy(primary, joined, progress)
	if err != nil {
		return 0, err
	}
	runLastRound := f.runLastRound
	if joined.IsSuccessor {
		runLastRound = f.runSuccessorsLastRound
	}
	request := RoundRequest{MutationLimit: rate.Inf}
	lastCheckpoint, lastPause, lastUnthrottled, isSynced := time.Now(), time.Now(), time.Now(), false
	for previousStart, previousDuration := time.Now(), time.Hour; ; {
		var changes treecopy.Changes
		request.Number++
		start := time.Now()
		if err := callRemote(primary, "StartRound", request, &changes); err != nil {
			return 0, err
		}
		if request.Pauses {
			if position, isAttached, err := runLastRound(primary, copier, &changes); err != nil || isAttached {
				return position, err
			}
		} else if err := copier.RunRound(primary.ctx, &changes); err != nil {
			return 0, err
		}

		// Mutations slow down while they come faster than the rounds can shrink.
		duration := time.Since(start)
		isConverging := copier.IsScanning() || duration < shortRound || duration < previousDuration*3/4
		if copier.IsBehind() || !isConverging {
			mutationRate := rate.Limit(float64(changes.Count) / start.Sub(previousStart).Seconds())
			request.MutationLimit = max(min(mutationRate, request.MutationLimit)/2, minMutationLimit)
		} else if copier.IsScanning() {
			request.MutationLimit = rate.Inf
		}
		if request.Pauses || copier.IsScanning() {
			lastPause = time.Now()
		}
		isThrottled := request.MutationLimit == minMutationLimit
		if !isThrottled {
			lastUnthrottled = time.Now()
		}
		request.IsStalled = time.Since(lastUnthrottled) > stallTimeout
		isOverdue := isThrottled && time.Since(lastPause) > pauseInterval
		isClose := !copier.IsScanning() && !copier.IsBehind() && (duration < shortRound || isThrottled && duration < pauseTimeout/2 || isOverdue)
		if isClose && !isSynced || time.Since(lastCheckpoint) > checkpointInterval {
			// Now, so that syncing the copy does not delay the first flushes of the log.
			if err := f.standby.Checkpoint(); err != nil {
				return 0, err
			}
			lastCheckpoint, isSynced, isClose, duration = time.Now(), isClose, isClose && isOverdue, time.Hour
		}
		request.Pauses, previousStart, previousDuration = isClose && !request.Pauses, start, duration
	}
}

func (f *Follower) startCopy(primary *remote, joined *JoinReply, progress *treecopy.Progress) (*treecopy.Copier, error) {
	differences, err := f.findDifferences(primary, joined)
	if err != nil {
		return nil, err
	}
	f.mu.Lock()
	if f.status.IsIncremental = differences != nil; f.status.IsIncremental {
		f.status.TotalFileCount, f.status.TotalByteCount = uint64(len(differences.Files)+len(differences.Unexplained)), 0
	}
	fileCount := f.status.TotalFileCount
	f.mu.Unlock()
	copier, err := f.standby.StartCopy(&joined.Primary, treecopy.Options{Source: primary, Differences: differences, BytesPerSecond: f.options.BytesPerSecond, Progress: progress})
	if err == nil {
		f.options.Logger.Info("the standby is catching up", "scans", differences == nil, "files", fileCount)
	}
	return copier, err
}

// runLastRound attaches the standby only if the primary has stayed paused throughout.
func (f *Follower) runLastRound(primary *remote, copier *treecopy.Copier, changes *treecopy.Changes) (_ wal.Position, isAttached bool, _ error) {
	var paused volume.PausedState
	if err := cmp.Or(copier.RunLastRound(primary.ctx, changes), callRemote(primary, "GetPausedState", true, &paused)); err != nil {
		return 0, false, err
	}
	if err := callRemote(primary, "Attach", true, &isAttached); err != nil || !isAttached {
		return 0, false, err
	}
	return paused.Position, true, f.finishCopy(primary, copier, &paused)
}

func (f *Follower) finishCopy(primary *remote, copier *treecopy.Copier, paused *volume.PausedState) error {
	if err := copier.Finish(); err != nil {
		return err
	}
	f.standby.GetJournal().Establish(primary.token, paused.Position)
	return f.standby.FinishCopy(paused)
}

// makeCopyDurable follows finishCopy.
func (f *Follower) makeCopyDurable() error {
	for range 2 { // the log falls back to the older checkpoint if the newer is damaged
		if err := f.standby.Checkpoint(); err != nil {
			return err
		}
	}
	f.standby.GetJournal().EndCopy()
	return nil
}
