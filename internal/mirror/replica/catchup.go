package replica

import (
	"time"

	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
)

// checkpointInterval bounds what an interrupted catch-up copies again.
const checkpointInterval = 10 * time.Second

// catchUp copies the primary's tree and state, and returns the position from which it ships its log.
func (f *Follower) catchUp(primary *remote, joined *JoinReply, progress *treecopy.Progress) (wal.Position, error) {
	copier, err := f.startCopy(primary, joined, progress)
	if err != nil {
		return 0, err
	}
	attach := f.attachStandby
	if joined.IsSuccessor {
		attach = f.swapSuccessor
	}
	request, pacer := RoundRequest{MutationLimit: rate.Inf}, newRoundPacer(time.Now())
	for number, lastCheckpoint, isSynced := uint64(1), time.Now(), false; ; number++ {
		request.Number = number
		round := roundResult{start: time.Now()}
		paused, err := runRound(primary, copier, request)
		round.hasPaused = paused.State != nil || request.Pauses && time.Since(round.start) >= drainTimeout
		if err == nil && paused.State != nil {
			var isAttached bool
			if isAttached, err = attach(primary, copier, &paused); err == nil && isAttached {
				return paused.Position, nil
			}
		}
		if err != nil {
			return 0, err
		}
		round.end, round.isScanning, round.isBehind = time.Now(), copier.IsScanning(), copier.IsBehind()
		round.copiedCount, round.copyingCount = copier.CountChanges()
		if request = pacer.planRound(round); request.Pauses && !isSynced || time.Since(lastCheckpoint) > checkpointInterval {
			// Now, so that syncing the copy does not delay the first flushes of the log.
			if err := f.standby.Checkpoint(); err != nil {
				return 0, err
			}
			pacer.noteCheckpoint()
			// A pause must not have to copy what has changed during a long checkpoint.
			lastCheckpoint, isSynced, request.Pauses = time.Now(), request.Pauses, request.Pauses && time.Since(round.end) < max(round.end.Sub(round.start), shortRound/8)
		}
	}
}

// runRound returns the primary's state if it was paused for the round, and otherwise zero. That pause may have timed out since.
func runRound(primary *remote, copier *treecopy.Copier, request RoundRequest) (paused volume.PausedState, _ error) {
	var changes treecopy.Changes
	err := callRemote(primary, "StartRound", request, &changes)
	if err == nil && request.Pauses {
		err = callRemote(primary, "GetPausedState", true, &paused)
	}
	if err != nil {
		return paused, err
	} else if paused.State == nil {
		return paused, copier.RunRound(primary.ctx, &changes)
	}
	return paused, copier.RunLastRound(primary.ctx, &changes)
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

// attachStandby follows the last round. It reports false unless the primary has stayed paused throughout.
func (f *Follower) attachStandby(primary *remote, copier *treecopy.Copier, paused *volume.PausedState) (isAttached bool, _ error) {
	if err := callRemote(primary, "Attach", true, &isAttached); err != nil || !isAttached {
		return false, err
	}
	return true, f.finishCopy(primary, copier, paused)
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
