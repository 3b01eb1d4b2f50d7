package volume

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/recovery"
	"nelmark.example/nelfs/internal/storage/wal"
)

// Every reply waits for a standby's applier, and an undo image can take many seconds. So a large one is
// saved beside the applier. The marker then passes the header before the record exists, which is safe:
// the primary keeps the file locked, and ships no payload and no intent until the record is reported.

// UndoReport says that the standby has done a part of the work for a large undo record, or all of it.
type UndoReport struct {
	Position wal.Position // of the record's header, in the primary's log
	IsSaved  bool
}

// SaveUndoRecords saves large undo records, in the order of the log, until ctx ends. It follows FinishCopy,
// and must return before the standby is promoted or copied to. Any error but that of ctx has stopped the standby.
func (s *Standby) SaveUndoRecords(ctx context.Context, reports chan<- UndoReport) error {
	v := s.volume
	for {
		v.roleMu.Lock()
		f := v.follower
		tasks := f.TakeUndoTasks()
		v.roleMu.Unlock()
		for _, task := range tasks {
			if err := v.runUndoTask(ctx, task, reports); ctx.Err() != nil {
				return context.Cause(ctx)
			} else if err != nil {
				return v.lifecycle.Fail(fmt.Errorf("save the data that a write replaces in %s: %w", v.store.DescribeFile(task.Record.File), err))
			}
			v.roleMu.Lock()
			f.FinishUndoTask(task)
			v.roleMu.Unlock()
			select {
			case reports <- UndoReport{Position: task.Position, IsSaved: true}:
			case <-ctx.Done():
			}
		}
		select {
		case <-f.UndoTaskAdded:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// runUndoTask sends a report of progress whenever reports has room for one.
func (v *Volume) runUndoTask(ctx context.Context, task recovery.UndoTask, reports chan<- UndoReport) error {
	task.Record.OnProgress = func() error {
		err := v.lifecycle.RunFailpoint("undo-image-read")
		select {
		case reports <- UndoReport{Position: task.Position}:
		default:
		}
		return cmp.Or(err, ctx.Err(), v.lifecycle.Err())
	}
	err := v.stages.PrepareStandbyWrite(task.Record, task.Mode, false)
	// A later write may have taken the reserve. This wait reports no progress, so the primary's timeout ends it.
	for errors.Is(err, largewrite.ErrReserveInUse) && ctx.Err() == nil {
		if time.Sleep(largewrite.ReservePollInterval); v.stages.GetIdleUndoReserveSize() > 0 {
			err = v.stages.PrepareStandbyWrite(task.Record, task.Mode, false)
		}
	}
	return err
}
