package treecopy

import (
	"cmp"
	"math"
	"slices"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// EndOfFile is the End of a range that has no limit.
const EndOfFile = math.MaxInt64

// Range is a part of a file's data.
type Range struct{ Offset, End uint64 }

// Changes names what has changed in a source, and so must be read again. The
// zero value is empty. The source adds each change after it has made it.
type Changes struct {
	Names map[protocol.FileID]map[string]bool // by directory
	Files map[protocol.FileID][]Range         // their attributes, and these ranges
	// Allocations are ranges that may have been preallocated, and whose data is as before.
	Allocations map[protocol.FileID][]Range
	Count       int // of mutations; a large write counts several times
}

// AddName notes that a name was added to directory, removed, or given to another file.
func (c *Changes) AddName(directory protocol.FileID, name string) {
	if c.Names == nil {
		c.Names = map[protocol.FileID]map[string]bool{}
	}
	if c.Names[directory] == nil {
		c.Names[directory] = map[string]bool{}
	}
	c.Names[directory][name] = true
	c.AddFile(directory, Range{})
}

// AddFile notes a change to the attributes of file, and to data, which may be empty.
func (c *Changes) AddFile(file protocol.FileID, data Range) {
	if file != OrphanDirectory {
		addRange(&c.Files, file, data)
	}
}

// AddAllocation notes that a range of file was preallocated.
func (c *Changes) AddAllocation(file protocol.FileID, allocated Range) {
	addRange(&c.Allocations, file, allocated)
}

func addRange(table *map[protocol.FileID][]Range, file protocol.FileID, added Range) {
	if *table == nil {
		*table = map[protocol.FileID][]Range{}
	}
	if ranges := (*table)[file]; len(ranges) == 0 || added.End != 0 {
		added.Offset -= added.Offset % blockSize
		(*table)[file] = appendRange(ranges, added)
	}
}

// appendRange extends the last of ranges if added overlaps or adjoins it.
func appendRange(ranges []Range, added Range) []Range {
	last := len(ranges) - 1
	if last < 0 || added.Offset > ranges[last].End || ranges[last].Offset > added.End {
		return append(ranges, added)
	}
	ranges[last] = Range{min(ranges[last].Offset, added.Offset), max(ranges[last].End, added.End)}
	return ranges
}

// merge adds other, and leaves no ranges of its files that overlap.
func (c *Changes) merge(other *Changes) {
	for directory, names := range other.Names {
		for name := range names {
			c.AddName(directory, name)
		}
	}
	mergeRanges(&c.Files, other.Files)
	mergeRanges(&c.Allocations, other.Allocations)
}

func mergeRanges(table *map[protocol.FileID][]Range, other map[protocol.FileID][]Range) {
	for file, ranges := range other {
		ranges = slices.Concat((*table)[file], ranges)
		slices.SortFunc(ranges, func(a, b Range) int { return cmp.Compare(a.Offset, b.Offset) })
		delete(*table, file)
		for _, added := range ranges {
			addRange(table, file, added)
		}
	}
}

func (c *Changes) isEmpty() bool { return len(c.Names)+len(c.Files)+len(c.Allocations) == 0 }
