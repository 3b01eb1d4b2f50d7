package replica

import (
	"context"
	"time"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
)

// undoWaits is the writes that wait for the standby to save a large undo record. Primary.mu guards it.
type undoWaits struct {
	waiterCount int
	// isSaved has the positions that are reported, until their writes have seen that.
	isSaved map[wal.Position]bool
	// progressedAt is the time of the latest report for any record, since the standby saves one at a time.
	progressedAt time.Duration
}

// WaitForUndoRecord implements volume.Mirror.
func (a *attachment) WaitForUndoRecord(position wal.Position, onProgress func()) {
	p, waits := a.primary, &a.undoWaits
	p.mu.Lock()
	defer p.mu.Unlock()
	if waits.waiterCount++; waits.waiterCount == 1 {
		waits.progressedAt = p.volume.ReadClock()
	}
	for !waits.isSaved[position] && p.standby == a && p.volume.Err() == nil {
		previous := waits.progressedAt
		if p.waitLocked(nil); waits.progressedAt != previous {
			onProgress()
		}
	}
	waits.waiterCount--
	delete(waits.isSaved, position)
}

// ReportUndo takes the standby's progress with a large undo record.
func (s *Service) ReportUndo(request *Request[volume.UndoReport], _ *bool) error {
	return s.runLocked(request.Token, func(a *attachment) error {
		waits := &a.undoWaits
		if waits.isSaved == nil {
			waits.isSaved = map[wal.Position]bool{}
		}
		if waits.progressedAt = s.primary.volume.ReadClock(); request.Argument.IsSaved {
			waits.isSaved[request.Argument.Position] = true
		}
		s.primary.notifyLocked()
		return nil
	})
}

// forwardReports calls send with each report, until ctx ends or send fails.
func forwardReports[Report any](ctx context.Context, reports <-chan Report, send func(Report) error) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case report := <-reports:
			if err := send(report); err != nil {
				return err
			}
		}
	}
}

// makeReporter returns a function that calls method with its argument.
func makeReporter[Report any](primary *remote, method string) func(Report) error {
	return func(report Report) error { return callRemote(primary, method, report, new(bool)) }
}
