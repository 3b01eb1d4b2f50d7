package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOnlyOldSizesOfSilentClientsAreRemoved(t *testing.T) {
	const second = int64(time.Second)
	for name, test := range map[string]struct {
		seekEndTime int64
		record      Record
		isRemoved   bool
	}{
		"end of file long after a reply":    {second, Record{Call: Sendfile, Offset: 2}, true},
		"padding long after a reply":        {second, Record{Call: Load, Offset: 2, Data: string(holeBlock)}, true},
		"end of file after a delayed reply": {8 * second, Record{Call: Sendfile, Offset: 2}, false},
		"end of file below the seen size":   {second, Record{Call: CopyRange, Offset: 1}, false},
		"data":                              {second, Record{Call: Sendfile, Offset: 2, Data: "a"}, false},
		"a size from the mount":             {second, Record{Call: SeekEnd, Offset: 2}, false},
	} {
		remaining := RemoveOldSizeResults([]*Record{
			makeRecord("A", 0, test.seekEndTime, Record{Call: SeekEnd, Position: 2 * blockSize}),
			makeRecord("B", 0, 8*second, Record{Call: SeekEnd, Position: 3 * blockSize}),
			makeRecord("A", 9*second, 10*second, test.record),
		})
		assert.Equal(t, test.isRemoved, len(remaining) == 2, name)
	}
}
