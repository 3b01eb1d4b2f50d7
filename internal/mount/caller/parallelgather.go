package caller

import "sync"

// One core copies 16 MiB from another process in 4.5 ms, during which a large write does nothing else. See journal/large-writes.md.
const minGatherPartSize, maxGatherPartCount = 2 << 20, 4

// GatherBuffer is Gather for the regions of buffer. It copies a large one in concurrent parts.
func (t *Thread) GatherBuffer(data []byte, buffer Buffer) []byte {
	partCount := min(len(data)/minGatherPartSize, maxGatherPartCount)
	if partCount < 2 {
		return t.Gather(data, buffer.Regions...)
	}
	getStart := func(index int) int { return len(data) * index / partCount }
	var ends [maxGatherPartCount]int
	gatherPart := func(index int) {
		start, end := getStart(index), getStart(index+1)
		ends[index] = start + len(t.Gather(data[start:end], buffer.SliceRegions(uint64(start), uint64(end-start))...))
	}
	var group sync.WaitGroup
	for index := 1; index < partCount; index++ {
		group.Go(func() { gatherPart(index) })
	}
	gatherPart(0)
	group.Wait()
	for index, end := range ends[:partCount] {
		if end < getStart(index+1) {
			return data[:end]
		}
	}
	return data
}
