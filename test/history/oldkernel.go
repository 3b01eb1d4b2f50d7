package history

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// outageMargin is how far from a timed-out call another can belong to the same outage.
const outageMargin = int64(time.Second)

// ResolveKeptDentryErrors handles the ENOMEM with which a mount on an older kernel
// fails a denied or timed-out lookup. During that mount's outage such a call is removed, so it
// must have had no effect. At any other time it must be explained as EACCES.
func ResolveKeptDentryErrors(records []*Record) []*Record {
	timeouts := slices.DeleteFunc(slices.Clone(records), func(r *Record) bool { return r.Errno != unix.ETIMEDOUT })
	records = slices.DeleteFunc(records, func(r *Record) bool {
		return r.Errno == unix.ENOMEM && slices.ContainsFunc(timeouts, func(timeout *Record) bool {
			return getMountName(r) == getMountName(timeout) && r.Start <= timeout.End+outageMargin && timeout.Start <= r.End+outageMargin
		})
	})
	for _, r := range records {
		if r.Errno == unix.ENOMEM {
			r.Errno = unix.EACCES
		}
	}
	return records
}

// getMountName returns the last part of the worker's name.
func getMountName(r *Record) string { return r.Worker[strings.LastIndexByte(r.Worker, '-')+1:] }
