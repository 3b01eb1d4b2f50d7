package changejournal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The file is a sequence of frames:
//
//	size of the body (4 bytes) | CRC-32C of the size | CRC-32C of the body | body: version, header, more segments
//
// The last frame has the current header. A crash can cut the last frame short; any other damage discards the journal.

const (
	formatVersion   = 2 // version 1 lacks repairMark
	frameHeaderSize = 12
	// The file is rewritten once it exceeds twice the size of its live segments by maxWasteSize.
	maxWasteSize = 256 << 10
	// idleWriteInterval is how often an idle replica stores watchedUntil.
	idleWriteInterval = time.Minute
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

type fileHeader struct {
	watchedUntil protocol.Timestamp
	isWatching   bool // the replica is running without a gap, so watchedUntil advances at each Save
	periodNumber uint64
	periods      []period // established
	repairMark   tree.RepairMark
}

type frame struct {
	version uint32
	fileHeader
	segments []segment
}

func (f *frame) isReadable() bool { return 1 <= f.version && f.version <= formatVersion }

func (f *frame) Code(c *codec.Codec) {
	if codec.Unsigned(c, &f.version); !f.isReadable() {
		return
	}
	f.watchedUntil.Code(c)
	c.Bool(&f.isWatching)
	codec.Unsigned(c, &f.periodNumber)
	for index := range codec.List(c, &f.periods, maxPeriodCount) {
		p := &f.periods[index]
		for _, field := range [...]*uint64{&p.number, &p.Token, &p.EpochNonce, &p.Start, &p.End} {
			codec.Unsigned(c, field)
		}
		p.isEstablished = true
	}
	for index := range codec.List(c, &f.segments, math.MaxInt32) {
		s := &f.segments[index]
		codec.Unsigned(c, &s.periodNumber)
		codec.Unsigned(c, &s.end)
		c.Bytes(&s.data, math.MaxInt32)
	}
	if f.version >= 2 {
		codec.Unsigned(c, &f.repairMark.Value)
		codec.Unsigned(c, &f.repairMark.MountID)
	}
}

func encodeFrame(f *frame) []byte {
	data := codec.Append(make([]byte, frameHeaderSize), f)
	binary.LittleEndian.PutUint32(data, uint32(len(data)-frameHeaderSize))
	binary.LittleEndian.PutUint32(data[4:], crc32.Checksum(data[:4], checksumTable))
	binary.LittleEndian.PutUint32(data[8:], crc32.Checksum(data[frameHeaderSize:], checksumTable))
	return data
}

// decodeFrames returns the last header and all segments, and the size of the whole frames.
func decodeFrames(data []byte) (all frame, size int, _ error) {
	for rest := data; len(rest) >= frameHeaderSize; rest = data[size:] {
		end := frameHeaderSize + int(binary.LittleEndian.Uint32(rest))
		isSizeValid := binary.LittleEndian.Uint32(rest[4:]) == crc32.Checksum(rest[:4], checksumTable)
		if isSizeValid && end > len(rest) {
			break
		}
		var next frame
		if !isSizeValid || binary.LittleEndian.Uint32(rest[8:]) != crc32.Checksum(rest[frameHeaderSize:end], checksumTable) ||
			codec.Decode(rest[frameHeaderSize:end], &next) != nil || !next.isReadable() {
			return frame{}, 0, fmt.Errorf("the frame at offset %d is damaged, or of a later format than version %d", size, formatVersion)
		}
		all.fileHeader, all.segments, size = next.fileHeader, append(all.segments, next.segments...), size+end
	}
	return all, size, nil
}

// journalFile is guarded by Journal.saveMu.
type journalFile struct {
	path      string
	mayExist  bool
	size      int // zero if the next write must replace the file
	header    fileHeader
	writeTime time.Time
	// changeTime is that of the last write which stored more than watchedUntil. No ctime of a stored change is later.
	changeTime protocol.Timestamp
}

// write stores header and segments, whose size is liveSize. The file has the first savedCount of them.
func (f *journalFile) write(header *fileHeader, segments []segment, savedCount, liveSize int) error {
	isUnchanged := savedCount == len(segments) && header.isWatching == f.header.isWatching && header.repairMark == f.header.repairMark && slices.Equal(header.periods, f.header.periods)
	if !isUnchanged {
		f.changeTime = makeTimestamp(time.Now())
	}
	// watchedUntil is from a coarse clock, so it can precede the ctimes of the changes in its own frame.
	isIdle := header.isWatching && f.header.watchedUntil.Compare(f.changeTime) > 0 && time.Since(f.writeTime) < idleWriteInterval
	if f.size > 0 && isUnchanged && (header.watchedUntil == f.header.watchedUntil || isIdle) {
		return nil
	}
	path, flags := f.path, os.O_APPEND
	if f.size == 0 || f.size > 2*liveSize+maxWasteSize {
		path, flags, savedCount, f.size = f.path+".new", os.O_CREATE|os.O_TRUNC, 0, 0
	}
	f.mayExist = true
	file, err := os.OpenFile(path, os.O_WRONLY|flags, 0o600)
	if err != nil {
		return err
	}
	size, err := file.Write(encodeFrame(&frame{formatVersion, *header, segments[savedCount:]}))
	if err = cmp.Or(err, file.Sync(), file.Close()); err == nil && path != f.path {
		err = cmp.Or(os.Rename(path, f.path), syncDirectory(filepath.Dir(f.path)))
	}
	f.size, f.header, f.writeTime = f.size+size, *header, time.Now()
	return err
}

// remove needs no free space.
func (f *journalFile) remove() error {
	if !f.mayExist {
		return nil
	}
	err := Remove(filepath.Dir(f.path))
	f.size, f.mayExist = 0, err != nil
	return err
}

// Remove durably deletes the journal in stateDirectory, if there is one.
func Remove(stateDirectory string) error {
	hasRemoved := false
	for _, name := range []string{backing.ChangeJournalName, backing.ChangeJournalName + ".new"} {
		err := os.Remove(filepath.Join(stateDirectory, name))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("remove the journal of changes: %w", err)
		}
		hasRemoved = hasRemoved || err == nil
	}
	if !hasRemoved {
		return nil
	}
	return syncDirectory(stateDirectory)
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return cmp.Or(directory.Sync(), directory.Close())
}

// Open reads the file. It precedes every write to the replica's log and tree, and every other use of j.
func (j *Journal) Open(options Options) error {
	j.options, j.file = options, journalFile{path: filepath.Join(options.DirectoryPath, backing.ChangeJournalName), mayExist: true}
	data, err := os.ReadFile(j.file.path)
	var stored frame
	if err == nil {
		stored, j.file.size, err = decodeFrames(data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		options.Logger.Warn("cannot read the journal of changes, so the next catch-up will scan the tree", "error", err, "remedy", "check the disk")
	}
	if j.file.header = stored.fileHeader; j.file.size < len(data) {
		j.file.size = 0
	}
	j.periods, j.periodNumber, j.segments, j.savedCount = slices.Clone(stored.periods), stored.periodNumber, stored.segments, len(stored.segments)
	j.watchState = watchState{watchedUntil: stored.watchedUntil, generation: options.Watch.GetGeneration(), hasGap: true}
	if err := j.readRepairMark(); err != nil {
		j.Discard(err)
	} else if options.Store.Tree.HasRepairBetween(stored.repairMark, j.repairMark) {
		j.Discard(errors.New("e2fsck or xfs_repair has checked the file system, and their changes set no ctime"))
	}
	return j.Save() // it removes a file that is damaged or discarded
}
