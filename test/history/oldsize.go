package history

import (
	"slices"
	"strings"
	"time"
)

// minSilenceAge is the server's wait of 3 s for a client, less a second in which it may not have heard that client.
const minSilenceAge = 2 * time.Second

// Silence is a time, on the records' clock, in which one mount was paused or cut off.
type Silence struct {
	WorkerSuffix string // ends the name of each worker on that mount
	Start, End   int64
}

// RemoveOldSizeResults removes the records that the known issue "a mount is silent for 3 s" explains:
// the end of the file, at or beyond the size that the worker has seen, from a call that the kernel
// answers by itself, from minSilenceAge into a silence until the worker's first reply about that
// file after its end. Each worker's records must be in the order of its calls.
func RemoveOldSizeResults(records []*Record, silences []Silence) []*Record {
	type key struct{ worker, partition string }
	lastReplyTimes, seenSizes := map[key]int64{}, map[key]int64{}
	return slices.DeleteFunc(records, func(r *Record) bool {
		k, offset := key{r.Worker, r.Partition}, int64(r.Offset)*blockSize
		switch {
		case r.Errno != 0:
		case r.Call == Truncate:
			seenSizes[k] = offset
		case r.Call == Write:
			lastReplyTimes[k], seenSizes[k] = r.End, max(seenSizes[k], offset+int64(len(r.Data))*blockSize)
		case slices.Contains([]Call{Open, Stat, SeekEnd, Append}, r.Call):
			lastReplyTimes[k], seenSizes[k] = r.End, max(seenSizes[k], r.Position, r.Attributes.Size)
		case (r.Call == Sendfile || r.Call == CopyRange) && r.Data == "", r.Call == Load && r.Data == string(holeBlock):
			return offset >= seenSizes[k] && slices.ContainsFunc(silences, func(s Silence) bool {
				return strings.HasSuffix(r.Worker, s.WorkerSuffix) && s.Start+minSilenceAge.Nanoseconds() <= r.End && lastReplyTimes[k] <= s.End
			})
		case r.Call == Sendfile || r.Call == CopyRange || r.Call == Load:
			seenSizes[k] = max(seenSizes[k], offset+blockSize)
		}
		return false
	})
}
