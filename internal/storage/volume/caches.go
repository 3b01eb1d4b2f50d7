package volume

import (
	"sync/atomic"

	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/metrics"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// GetFiller returns the part that serves caches.
func (v *Volume) GetFiller() *fill.Filler { return v.filler }

// readerCounter counts the connections that read in each period.
type readerCounter struct{ period, count atomic.Uint32 }

func (c *readerCounter) recordCall(call *fscall.Call) {
	if op := call.Request.Op; !op.IsControl() && !op.IsMutation() {
		c.addReader(call.Connection)
	}
}

func (c *readerCounter) addReader(reader *fscall.Connection) {
	if period := c.period.Load(); reader.ReadPeriod.Load() != period && reader.ReadPeriod.Swap(period) != period {
		c.count.Add(1)
	}
}

// AddReader counts, for TakeReaderCount, a connection for which a cache has answered.
func (v *Volume) AddReader(reader *fscall.Connection) { v.monitor.readers.addReader(reader) }

// TakeReaderCount returns how many connections have made a call that changes nothing since the previous TakeReaderCount.
func (v *Volume) TakeReaderCount() int {
	v.monitor.readers.period.Add(1)
	return int(v.monitor.readers.count.Swap(0))
}

// CountCalls returns the totals of the calls that the volume has executed, without control calls: all of them, those
// of the kinds that caches answer, and the bytes read.
func (v *Volume) CountCalls() (callCount, cacheableCount, readSize uint64) {
	counts := v.monitor.calls.ReadCounts()
	for op, count := range counts.Calls {
		if metrics.Classify(protocol.Op(op)) != metrics.ClassCount {
			callCount += count
		}
	}
	for op := protocol.OpLookup; op <= protocol.OpReadDirectory; op++ {
		cacheableCount += counts.Calls[op]
	}
	return callCount, cacheableCount, counts.ReadSize
}
