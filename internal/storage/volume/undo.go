package volume

import "slices"

// settleUndoRecords undoes each in-place write that failed or has no intent. An intent follows all of its data.
func (r *redo) settleUndoRecords() error {
	v := r.volume
	records, err := v.stages.ListUndoRecords()
	for _, u := range records {
		_, isUnfinished := r.unfinished[u.Id]
		hasSucceeded := isUnfinished || slices.ContainsFunc(r.finished, func(change loggedChange) bool {
			return change.id == u.Id && change.end.Outcome != nil && change.end.Outcome.Errno == 0
		})
		if err := v.stages.SettleUndoRecord(u, hasSucceeded); err != nil {
			return err
		}
	}
	return err
}
