package history

import (
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// A change of a directory's entries updates its ctime in several steps, between which other calls run. So the
// times of a partition's two directories are checked by the intervals of the calls, without the search.

// clockTick exceeds the granularity of the times that a kernel gives files.
const clockTick = 20 * time.Millisecond

// RemoveChangeTimes is for a history with a recovery or failover, which may change any ctime.
// Check then constrains only mtimes, and only until the next change of their file.
func RemoveChangeTimes(records []*Record) {
	for _, record := range records {
		record.Attributes.ChangeTime = 0
	}
}

// findEffect reports whether r may change the times of directory, and whether it certainly changes its entries.
func (r *Record) findEffect(directory Path) (mayChange, changesEntries bool) {
	isInside := func(path Path) bool {
		parent, isName := path.getParent()
		return isName && parent == directory
	}
	if r.Errno != 0 && !r.IsOutcomeUnknown() {
		return false, false
	}
	switch r.Call { //nolint:exhaustive // No other call changes a directory.
	case Mkdir, Symlink, Unlink, Rmdir, Install:
		return isInside(r.Path) || r.Path == directory, isInside(r.Path) && r.Errno == 0
	case Link:
		return isInside(r.Target), isInside(r.Target) && r.Errno == 0
	case Rename: // of two links to one file changes nothing
		return isInside(r.Path) || isInside(r.Target), false
	case Open:
		mayChange = isInside(r.Path) && r.Flags&unix.O_CREAT != 0
		return mayChange, mayChange && r.Flags&unix.O_EXCL != 0 && r.Errno == 0
	case Chmod, Chown:
		return r.Path == directory, false
	}
	return false, false
}

// checkDirectoryTimes returns "" if, of any two stats of directory that follow each other, the later has no older times,
// the same times if no call may have changed the directory meanwhile, and newer ones if a call has.
func checkDirectoryTimes(records []*Record, directory Path, clockError time.Duration) string {
	stats := slices.DeleteFunc(slices.Clone(records), func(r *Record) bool {
		return r.Call != Stat || r.Path != directory || r.Errno != 0 || r.Attributes.ChangeTime == 0
	})
	changes := slices.DeleteFunc(slices.Clone(records), func(r *Record) bool {
		mayChange, _ := r.findEffect(directory)
		return !mayChange
	})
	precedes := func(first, second *Record, margin time.Duration) bool {
		return first.End+(clockError+margin).Nanoseconds() < second.Start
	}
	for _, earlier := range stats {
		for _, later := range stats {
			if !precedes(earlier, later, 0) {
				continue
			}
			mayHaveChanged := slices.ContainsFunc(changes, func(change *Record) bool {
				return (change.hasLostMount() || !precedes(change, earlier, 0)) && !precedes(later, change, 0)
			})
			hasChanged := slices.ContainsFunc(changes, func(change *Record) bool {
				_, changesEntries := change.findEffect(directory)
				return changesEntries && precedes(earlier, change, clockTick) && precedes(change, later, 0)
			})
			modifyStep, changeStep := later.Attributes.ModifyTime-earlier.Attributes.ModifyTime, later.Attributes.ChangeTime-earlier.Attributes.ChangeTime
			if minStep := min(modifyStep, changeStep); minStep < 0 || hasChanged && minStep == 0 || !mayHaveChanged && modifyStep+changeStep != 0 {
				return fmt.Sprintf("partition %s is not linearizable\nthe times of a directory do not follow its changes (possible: %t, certain: %t):\n%v\n%v",
					earlier.Partition, mayHaveChanged, hasChanged, earlier, later)
			}
		}
	}
	return ""
}
