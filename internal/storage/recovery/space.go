package recovery

import "nelmark.example/nelfs/internal/storage/backing"

// lendReserves frees space for a redo. If the disk may be too full for it, that includes the
// undo reserve, which has the size of the log and so of all payloads, and the stages that no
// unfinished write needs; their clients send them again. refillReserves must follow.
func (r *Redo) lendReserves() error {
	replica := r.replica
	replica.Orphans.ReleaseReserve()
	neededSize, neededStages := uint64(0), map[string]bool{}
	for _, change := range append(r.listUnfinished(), r.finished...) {
		if in := change.intent; in != nil {
			neededSize += uint64(len(in.Data)) + 4*backing.PageSize
			if change.end == nil {
				neededStages[replica.Stages.GetStagePath(change.id.Session, in.StageID)] = true
			}
		}
	}
	usage, err := replica.Tree.GetUsage()
	if err != nil || usage.AvailableBlockCount*usage.BlockSize >= neededSize+backing.MinRedoSpace/2 {
		return err
	}
	replica.Stages.RemoveUnneededStages(neededStages)
	r.lentUndoSize += replica.Stages.ReleaseUndoReserve()
	return replica.SyncFileSystem() // freed blocks are usable only after a commit
}

// refillReserves takes back what lendReserves has lent, as far as the disk has room.
func (r *Redo) refillReserves() {
	r.replica.Orphans.RefillReserve()
	r.replica.Stages.RefillUndoReserve(r.lentUndoSize)
	r.lentUndoSize = 0
}
