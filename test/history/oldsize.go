package history

import (
	"slices"
	"time"

	"nelmark.example/nelfs/internal/server/coherence"
)

// RemoveOldSizeResults prepares the records of a run with silent clients for Check. It removes the
// results that the known issue "a mount is silent for 3 s" explains, and no others: the end of the
// file, at or beyond the size that the worker has seen, from a call that the kernel answers by
// itself, if the worker's last reply about that file is older than the server's wait for a client.
// Each worker's records must be in the order of its calls.
func RemoveOldSizeResults(records []*Record) []*Record {
	type key struct{ worker, partition string }
	lastReplyTimes, seenSizes := map[key]int64{}, map[key]int64{}
	return slices.DeleteFunc(records, func(r *Record) bool {
		k := key{r.Worker, r.Partition}
		switch {
		case r.Errno != 0:
		case slices.Contains([]Call{Open, Stat, SeekEnd, Write, Append}, r.Call):
			lastReplyTimes[k], seenSizes[k] = r.End, max(seenSizes[k], r.Position, r.Attributes.Size)
		case (r.Call == Sendfile || r.Call == CopyRange) && r.Data == "", r.Call == Load && r.Data == string(holeBlock):
			return int64(r.Offset)*blockSize >= seenSizes[k] && time.Duration(r.End-lastReplyTimes[k]) >= coherence.AnswerTimeout
		}
		return false
	})
}
