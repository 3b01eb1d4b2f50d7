package store

import (
	"math/bits"
	"sync/atomic"
	"time"
)

// A file is popular if about minReaderCount readers have used it in the current period or the previous one.
const (
	minReaderCount   = 8
	popularityPeriod = 10 * time.Second
)

// Popularity estimates how many readers a file has. Its races lose no more than a reader.
type Popularity struct {
	readers                        atomic.Uint64 // one bit for each reader number modulo 64
	periodIndex, popularUntilIndex atomic.Int32
}

// AddReader reports whether the file is popular. Once it is, it writes no memory for the rest of the period.
func (p *Popularity) AddReader(readerNumber uint64, now time.Duration) (isPopular bool) {
	index := int32(now / popularityPeriod)
	if p.periodIndex.Load() != index {
		p.periodIndex.Store(index)
		p.readers.Store(0)
	}
	bit := uint64(1) << (readerNumber % 64)
	if p.popularUntilIndex.Load() < index+2 && p.readers.Load()&bit == 0 && bits.OnesCount64(p.readers.Or(bit)|bit) >= minReaderCount {
		p.popularUntilIndex.Store(index + 2)
	}
	return index < p.popularUntilIndex.Load()
}
