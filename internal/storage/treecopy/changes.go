package treecopy

import (
	"cmp"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/record"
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
	// Unexplained has files and directories that may have changed in any way. Some may be outside the tree.
	Unexplained []protocol.FileID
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

// Append adds other, and may leave ranges that overlap.
func (c *Changes) Append(other *Changes) {
	c.addNamesAndUnexplained(other)
	for _, pair := range [...][2]*map[protocol.FileID][]Range{{&c.Files, &other.Files}, {&c.Allocations, &other.Allocations}} {
		for file, ranges := range *pair[1] {
			for _, added := range ranges {
				addRange(pair[0], file, added)
			}
		}
	}
}

// Merge adds other, and leaves no ranges of its files that overlap.
func (c *Changes) Merge(other *Changes) {
	c.addNamesAndUnexplained(other)
	mergeRanges(&c.Files, other.Files)
	mergeRanges(&c.Allocations, other.Allocations)
}

func (c *Changes) addNamesAndUnexplained(other *Changes) {
	c.Unexplained = append(c.Unexplained, other.Unexplained...)
	for directory, names := range other.Names {
		for name := range names {
			c.AddName(directory, name)
		}
	}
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

// IsEmpty reports whether c names nothing.
func (c *Changes) IsEmpty() bool {
	return len(c.Names)+len(c.Files)+len(c.Allocations)+len(c.Unexplained) == 0
}

// AddIntent notes what an intent may have changed, even if it has failed. created is its new file, or zero.
func (c *Changes) AddIntent(in *record.Intent, created protocol.FileID) {
	c.Count++
	for _, name := range [...]record.EntryName{in.Entry, in.Source} {
		if name.Name != "" {
			c.AddName(name.Parent, name.Name)
		}
	}
	if in.RemovesEncodedName() { // the copy has the plain name
		c.Unexplained = append(c.Unexplained, in.Entry.Parent)
	}
	if in.Orphan != (protocol.FileID{}) {
		c.AddName(OrphanDirectory, orphan.FormatName(in.Orphan))
	}
	for _, directory := range in.MovedDirectories {
		c.AddFile(directory, Range{})
	}
	c.AddFile(created, Range{}) // the copy may have read a new directory before its mtime was set
	var data Range
	switch { // from the old end on, since a hole must replace whatever the copy has there
	case in.Op == protocol.OpWrite, in.Op == protocol.OpAllocate:
		start := min(in.Offset, EndOfFile)
		data = Range{Offset: min(start, in.PriorSize), End: start + min(in.Length, EndOfFile-start)}
		if in.Op == protocol.OpAllocate && in.Mode&^unix.FALLOC_FL_KEEP_SIZE == 0 { // it changes no existing data
			c.AddAllocation(in.File, Range{Offset: start, End: data.End})
			data = Range{Offset: in.PriorSize, End: max(data.End, in.PriorSize)}
		}
	case in.Change.Mask == protocol.ChangeSize:
		data = Range{Offset: min(in.Change.Size, in.PriorSize), End: EndOfFile}
	}
	c.AddFile(in.File, data)
}
