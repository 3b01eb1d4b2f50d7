package commit

import (
	"cmp"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// isRefusedWriteback reports whether a quota may have stopped a write of a mapping's pages, whose result was err.
func (e *liveExecution) isRefusedWriteback(err error) bool {
	return e.Op == protocol.OpWrite && e.call.Request.Flags&protocol.FlagPageCache != 0 && backing.IsDiskFull(cmp.Or(err, e.WriteErr))
}

// repeatWriteback repeats such a write without quotas. Its stores were accepted when their pages were
// read, and their program may have exited. err is the first result, which stands on a disk without quotas.
func (e *liveExecution) repeatWriteback(execute func(*fsop.Execution) error, err error) error {
	c := e.committer
	run := func() error {
		e.WriteErr = nil
		err = e.RunCall(execute)
		return cmp.Or(err, e.WriteErr) // a short write is a failure too
	}
	_ = c.Orphans.UseSpaceExclusively(func() error { // run sets err, and a failure to restore the quotas stops the volume
		return c.Tree.AllocateExclusively(func() error {
			if c.Tree.GetEnforcedQuotas() == 0 {
				return nil
			}
			e.isExemptFromLimits = true
			defer func() { e.isExemptFromLimits = false }()
			return c.RepeatWithoutQuotas(run, run())
		})
	})
	return err
}
