package volume

import (
	"cmp"
	"time"
)

// PauseTree returns once no mutation is half done, and the tree has every call that has returned,
// as has that of an in-sync standby. Reads continue, and later mutations wait until resume is called.
// It fails if the running mutations take longer than drainTimeout.
func (v *Volume) PauseTree(drainTimeout time.Duration) (resume func(), _ error) {
	readmitWrites := v.largeWrites.ExcludeWrites()
	resumeLog, err := v.log.Pause(drainTimeout)
	if err != nil {
		readmitWrites()
		return nil, err
	}
	resume = func() {
		resumeLog()
		readmitWrites()
	}
	if err := cmp.Or(v.waitForStandbyTree(v.records.GetLastPosition(), true), v.lifecycle.Err()); err != nil {
		resume()
		return nil, err
	}
	return resume, nil
}
