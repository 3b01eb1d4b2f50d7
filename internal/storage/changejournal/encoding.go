package changejournal

import (
	"maps"
	"math"
	"slices"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// codedChanges is the encoding of a segment, in the file and between replicas.
type codedChanges treecopy.Changes

func (s *codedChanges) Code(c *codec.Codec) {
	codeTable(c, &s.Names, func(set *map[string]bool) {
		names := slices.Collect(maps.Keys(*set))
		for index := range codec.List(c, &names, math.MaxInt32) {
			c.String(&names[index], protocol.MaxNameSize)
		}
		if c.IsDecoding() {
			*set = make(map[string]bool, len(names))
			for _, name := range names {
				(*set)[name] = true
			}
		}
	})
	codeRanges := func(ranges *[]treecopy.Range) {
		for index := range codec.List(c, ranges, math.MaxInt32) {
			codec.Unsigned(c, &(*ranges)[index].Offset)
			codec.Unsigned(c, &(*ranges)[index].End)
		}
	}
	codeTable(c, &s.Files, codeRanges)
	codeTable(c, &s.Allocations, codeRanges)
	for index := range codec.List(c, &s.Unexplained, math.MaxInt32) {
		s.Unexplained[index].Code(c)
	}
}

func codeTable[Value any](c *codec.Codec, table *map[protocol.FileID]Value, codeValue func(*Value)) {
	files := slices.Collect(maps.Keys(*table))
	if codec.List(c, &files, math.MaxInt32); c.IsDecoding() {
		*table = make(map[protocol.FileID]Value, len(files))
	}
	for _, file := range files {
		file.Code(c)
		value := (*table)[file]
		if codeValue(&value); c.IsDecoding() {
			(*table)[file] = value
		}
	}
}

func encodeChanges(changes *treecopy.Changes) []byte {
	return slices.Clip(codec.Append(nil, (*codedChanges)(changes)))
}

// DecodeSegments returns the union of the results of ListSegments.
func DecodeSegments(segments [][]byte) (*treecopy.Changes, error) {
	var all treecopy.Changes
	for _, data := range segments {
		var next treecopy.Changes
		if err := codec.Decode(data, (*codedChanges)(&next)); err != nil {
			return nil, err
		}
		all.Append(&next)
	}
	merged := new(treecopy.Changes)
	merged.Merge(&all) // once, since it sorts all ranges of each file
	return merged, nil
}
