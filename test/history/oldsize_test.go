package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyOldSizesOfSilentClientsAreRemoved(t *testing.T) {
	const second = int64(time.Second)
	seekEnd, endOfFile := Record{Call: SeekEnd, Position: 2 * blockSize}, Record{Call: Sendfile, Offset: 2}
	zeroLoad := Record{Call: Load, Offset: 2, Data: string(holeBlock)}
	for name, test := range map[string]struct {
		worker            string
		firstEnd, lastEnd int64
		first, last       Record
		isRemoved         bool
	}{
		"end of file after the silence":    {"silent", 10, 90, seekEnd, endOfFile, true},
		"padding after the silence":        {"silent", 10, 90, seekEnd, zeroLoad, true},
		"a reply that is recorded late":    {"silent", 50, 51, seekEnd, endOfFile, true},
		"end of file before the silence":   {"silent", 10, 15, seekEnd, endOfFile, false},
		"end of file early in the silence": {"silent", 10, 21, seekEnd, endOfFile, false},
		"end of file below seen data":      {"silent", 10, 90, Record{Call: Load, Offset: 2, Data: "a"}, endOfFile, false},
		"a reply after the silence":        {"silent", 85, 90, seekEnd, endOfFile, false},
		"another mount":                    {"healthy", 10, 90, seekEnd, endOfFile, false},
		"end of file below the seen size":  {"silent", 10, 90, seekEnd, Record{Call: CopyRange, Offset: 1}, false},
		"end of file below an own write":   {"silent", 10, 90, Record{Call: Write, Offset: 2, Data: "a"}, endOfFile, false},
		"zero in a file of fixed size":     {"silent", 10, 90, Record{Call: Truncate, Offset: 4}, zeroLoad, false},
		"data":                             {"silent", 10, 90, seekEnd, Record{Call: Sendfile, Offset: 2, Data: "a"}, false},
		"a size from the mount":            {"silent", 10, 90, seekEnd, seekEnd, false},
	} {
		remaining := RemoveOldSizeResults([]*Record{
			makeRecord(test.worker, 0, test.firstEnd*second, test.first),
			makeRecord("other", 0, 88*second, Record{Call: SeekEnd, Position: 3 * blockSize}),
			makeRecord(test.worker, test.lastEnd*second, test.lastEnd*second, test.last),
		}, []Silence{{WorkerSuffix: "silent", Start: 20 * second, End: 80 * second}})
		assert.Equal(t, test.isRemoved, len(remaining) == 2, name)
	}
}
