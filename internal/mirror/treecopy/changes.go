package treecopy

import (
	"math"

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
	Count int                                 // of mutations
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
	if file == OrphanDirectory {
		return
	}
	if c.Files == nil {
		c.Files = map[protocol.FileID][]Range{}
	}
	ranges := c.Files[file]
	data.Offset -= data.Offset % blockSize
	switch last := len(ranges) - 1; {
	case last < 0:
		c.Files[file] = []Range{data}
	case data.End == 0:
	case data.Offset <= ranges[last].End && ranges[last].Offset <= data.End:
		ranges[last] = Range{min(ranges[last].Offset, data.Offset), max(ranges[last].End, data.End)}
	default:
		c.Files[file] = append(ranges, data)
	}
}
