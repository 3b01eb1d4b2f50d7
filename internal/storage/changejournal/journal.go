// Package changejournal keeps the names and byte ranges that have changed in a replica's tree since it was
// equal to the other replica's. Two trees then differ only in what their two journals name, so a
// catch-up needs no scan. docs/design/replication.md has the argument.
//
// Invariant: for each Baseline, every difference between the tree and the volume's state at a position from
// Start to End is named by the journal, or by the replica's log, marks or undo records, or is in an inode whose ctime is at
// least watchedUntil. Naming too much costs only time. Whatever would break the invariant discards the journal.
//
// Lock order: surveyMu, saveMu, mu. mu is never held during I/O.
package changejournal

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// NoPosition is that of a change which the other replica may never get from the log.
	NoPosition wal.Position = math.MaxUint64 - 1

	// DefaultMaxSize holds about 2 million changes, beyond which a scan is no slower.
	DefaultMaxSize = 128 << 20
	// segmentChangeCount bounds how many changes from before a position are kept with those after it.
	segmentChangeCount = 512
	maxPeriodCount     = 16
)

// Baseline is a range of a primary's log. The tree has every change before End, and the journal every change from Start on.
type Baseline struct {
	Token      uint64 // of the attachment whose catch-up made the two trees equal
	EpochNonce uint64 // of the log
	Start, End wal.Position
}

// Point is a state of the volume that both replicas have had. The zero value is none.
type Point struct {
	Token    uint64
	Position wal.Position
}

// period lasts from the start of one catch-up to that of the next.
type period struct {
	number uint64 // ascending
	Baseline
	isEstablished bool // the catch-up has ended; Start and End are void before
}

// segment has changes of one period, whose outcomes are all before end.
type segment struct {
	periodNumber uint64
	end          wal.Position
	changes      *treecopy.Changes // nil once data has their encoding
	data         []byte
}

// Options configure a Journal.
type Options struct {
	Store *backing.Store
	// DirectoryPath leads to the open state directory.
	DirectoryPath string
	Watch         *treewatch.Watch
	MaxSize       int
	Logger        *slog.Logger
}

// Journal is safe for concurrent use. The zero value records nothing.
type Journal struct {
	options Options

	surveyMu   sync.Mutex // held while the inode table is read
	surveyedAt time.Time  // in the background; guarded by surveyMu

	saveMu sync.Mutex // guards file and segments
	file   journalFile
	// segments are encoded. Those from savedCount on are not in the file yet.
	segments     []segment
	savedCount   int
	isUnwritable bool // the last Save has removed the file instead

	mu           spin.Mutex
	periods      []period // only the last may be unestablished; there is none while the journal is discarded
	periodNumber uint64   // the latest
	recent       []segment
	isLastOpen   bool     // the last of recent takes more changes
	epochNonce   uint64   // of the log that the positions of new changes refer to
	saved, peer  Baseline // the latest that each replica has stored, or it has no file
	watchState
	repairMark     tree.RepairMark
	repairMarkTime time.Time // when it was read
}

// IsEnabled reports whether Open has been called.
func (j *Journal) IsEnabled() bool { return j.options.Watch != nil }

// HasBaseline reports whether the journal is recording.
func (j *Journal) HasBaseline() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.hasBaselineLocked()
}

func (j *Journal) hasBaselineLocked() bool { return len(j.periods) > 0 && j.periods[0].isEstablished }

// AddIntent records an intent that may have been executed. created is its new file, or zero, and position that of its outcome.
func (j *Journal) AddIntent(in *record.Intent, created protocol.FileID, position wal.Position) {
	if !j.IsEnabled() {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.hasBaselineLocked() {
		return
	}
	if j.periods[len(j.periods)-1].EpochNonce != j.epochNonce {
		position = NoPosition
	}
	last := len(j.recent) - 1
	if !j.isLastOpen || j.recent[last].changes.Count == segmentChangeCount || (j.recent[last].end > NoPosition) != (position == NoPosition) {
		j.recent, j.isLastOpen, last = append(j.recent, segment{periodNumber: j.periodNumber, changes: new(treecopy.Changes)}), true, last+1
	}
	j.recent[last].changes.AddIntent(in, created)
	j.recent[last].end = max(j.recent[last].end, position+1)
}

// NoteProgress says that the tree has, and keeps through a crash, every change before position in the log with epochNonce.
// It must be called before the first change of another epoch is added.
func (j *Journal) NoteProgress(epochNonce uint64, position wal.Position) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.epochNonce = epochNonce
	if last := len(j.periods) - 1; last >= 0 && j.periods[last].isEstablished && j.periods[last].EpochNonce == epochNonce {
		j.periods[last].End = max(j.periods[last].End, position)
	}
}

// GetSavedBaseline returns the latest Baseline in the file, or zero.
func (j *Journal) GetSavedBaseline() Baseline {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.saved
}

// NotePeerBaseline takes the other replica's GetSavedBaseline. The next Save drops the changes that both have.
func (j *Journal) NotePeerBaseline(peer Baseline) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.peer = peer
}

// advanceStartLocked keeps Start at or below the End that either replica has after a crash.
func (j *Journal) advanceStartLocked() {
	index := j.findPeriodLocked(j.peer.Token)
	if index >= 0 && j.saved.Token == j.peer.Token {
		j.periods = j.periods[index:]
		j.periods[0].Start = max(j.periods[0].Start, min(j.saved.End, j.peer.End))
	}
}

func (j *Journal) findPeriodLocked(token uint64) int {
	return slices.IndexFunc(j.periods, func(p period) bool { return p.isEstablished && p.Token == token })
}

// isAfter reports whether s may have a change from position on in p, or of a later period.
func (s *segment) isAfter(p *period, position wal.Position) bool {
	return s.periodNumber > p.number || s.periodNumber == p.number && s.end > position
}

// Discard forgets every Baseline, so that the next catch-up scans. That is durable after the next Save.
func (j *Journal) Discard(cause error) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.discardLocked(cause)
}

func (j *Journal) discardLocked(cause error) {
	if j.hasBaselineLocked() {
		j.options.Logger.Info("the next catch-up will scan the tree", "cause", cause)
	}
	j.periods, j.recent, j.isLastOpen, j.saved = nil, nil, false, Baseline{}
}

// ListBaselines follows Survey.
func (j *Journal) ListBaselines() (baselines []Baseline) {
	j.mu.Lock()
	defer j.mu.Unlock()
	for _, p := range j.periods {
		if p.isEstablished {
			baselines = append(baselines, p.Baseline)
		}
	}
	return baselines
}

// FindCommonPoint returns the latest Point that is in a Baseline of each list, or zero.
func FindCommonPoint(first, second []Baseline) Point {
	for _, a := range slices.Backward(first) {
		for _, b := range second {
			if position := min(a.End, b.End); a.Token == b.Token && max(a.Start, b.Start) <= position {
				return Point{a.Token, position}
			}
		}
	}
	return Point{}
}

// ListSegments returns the changes since point, for DecodeSegments. It reports false if the journal does not have them all.
func (j *Journal) ListSegments(point Point) (segments [][]byte, isComplete bool) {
	j.saveMu.Lock()
	defer j.saveMu.Unlock()
	j.encodeRecent()
	j.mu.Lock()
	defer j.mu.Unlock()
	index := j.findPeriodLocked(point.Token)
	if index < 0 || point.Position < j.periods[index].Start {
		return nil, false
	}
	for _, s := range j.segments {
		if s.isAfter(&j.periods[index], point.Position) {
			segments = append(segments, s.data)
		}
	}
	return segments, true
}

// encodeRecent moves recent to segments. saveMu is held.
func (j *Journal) encodeRecent() {
	j.mu.Lock()
	recent := j.recent
	j.recent, j.isLastOpen = nil, false
	j.mu.Unlock()
	for _, s := range recent {
		j.segments = append(j.segments, segment{periodNumber: s.periodNumber, end: s.end, data: encodeChanges(s.changes)})
	}
}

// BeginCatchUp starts the period of the attachment token, whose primary has epochNonce. Both replicas call it, after Survey.
// A standby sets isCopying: what the copy changes is not recorded, and is found by its ctime if the copy is interrupted.
func (j *Journal) BeginCatchUp(token, epochNonce uint64, isCopying bool) {
	if !j.IsEnabled() {
		return
	}
	now, generation := j.readWatch()
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.hasBaselineLocked() { // the catch-up scans
		j.watchState = watchState{watchedUntil: now, generation: generation}
	}
	j.periods = slices.DeleteFunc(j.periods, func(p period) bool { return !p.isEstablished })
	j.periodNumber++
	j.periods = append(j.periods[max(len(j.periods)+1-maxPeriodCount, 0):], period{number: j.periodNumber, Baseline: Baseline{Token: token, EpochNonce: epochNonce}})
	j.epochNonce, j.isLastOpen, j.isCopying, j.surveyCount = epochNonce, false, isCopying, 0
}

// Establish says that the catch-up of the attachment token has made the trees equal at position. On a
// standby, it precedes the first change from the log, and EndCopy follows. It never waits for the disk.
func (j *Journal) Establish(token uint64, position wal.Position) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if last := len(j.periods) - 1; last >= 0 && j.periods[last].Token == token {
		p := &j.periods[last]
		p.Start, p.End, p.isEstablished = position, position, true
	}
}

// EndCopy says that a standby's checkpoints have the complete copy.
func (j *Journal) EndCopy() {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.isCopying = false
}

// Save makes the journal durable. If it cannot, as on a full disk, it removes the file, and keeps the journal in
// memory for the next Save. It returns an error only if an outdated file remains.
func (j *Journal) Save() error { return j.save(true) }

// save takes whether the replica goes on changing its tree.
func (j *Journal) save(isRunning bool) error {
	if !j.IsEnabled() {
		return nil
	}
	j.saveMu.Lock()
	defer j.saveMu.Unlock()
	j.checkWatch() // first, so that the file has every change that was added before watchedUntil
	j.encodeRecent()
	j.mu.Lock()
	j.advanceStartLocked()
	header := fileHeader{watchedUntil: j.watchedUntil, isWatching: isRunning && !j.hasGap && !j.isCopying, repairMark: j.repairMark}
	for _, p := range j.periods {
		// Until EndCopy, a crash may lose the file IDs and the data of the copy.
		if p.isEstablished && (!j.isCopying || p.number != j.periodNumber) {
			header.periods = append(header.periods, p)
		}
	}
	oldest := period{number: math.MaxUint64}
	if header.periodNumber = j.periodNumber; len(j.periods) > 0 {
		oldest = j.periods[0]
	}
	j.mu.Unlock()

	size := j.pruneSegments(&oldest)
	if size > j.options.MaxSize {
		j.Discard(fmt.Errorf("its journal of changes has exceeded %d bytes", j.options.MaxSize))
		j.segments, header.periods = nil, nil
	}
	savedCount := j.savedCount
	if j.savedCount = len(j.segments); len(header.periods) == 0 {
		return j.file.remove()
	}
	writeErr := j.file.write(&header, j.segments, savedCount, size)
	if writeErr != nil {
		if err := j.file.remove(); err != nil {
			return errors.Join(writeErr, err)
		}
		if !j.isUnwritable {
			j.options.Logger.Warn("cannot store the journal of changes, so a catch-up after a restart would scan the tree", "error", writeErr, "remedy", "free space on the disk")
		}
	}
	j.isUnwritable = writeErr != nil
	j.mu.Lock()
	defer j.mu.Unlock()
	if latest := header.periods[len(header.periods)-1]; j.findPeriodLocked(latest.Token) >= 0 {
		j.saved = latest.Baseline
	}
	return nil
}

// pruneSegments drops the segments that oldest does not need, and returns the size of the others. saveMu is held.
func (j *Journal) pruneSegments(oldest *period) (size int) {
	isObsolete := func(s segment) bool { return !s.isAfter(oldest, oldest.Start) }
	for _, s := range j.segments[:j.savedCount] {
		if isObsolete(s) {
			j.savedCount--
		}
	}
	j.segments = slices.DeleteFunc(j.segments, isObsolete)
	for _, s := range j.segments {
		size += len(s.data)
	}
	return size
}
