package visibility

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/sys/sharedcall"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A directory's mtime is the time of the intent that last changed it, so that a
// redo gives the same one. Changes to one directory run concurrently, and each
// must advance it. One that runs after a later intent takes the next nanosecond
// instead, and flushes its outcome to record that. Before Linux 6.13 the clock of
// files advances only once a tick, so an intent reserves a later time than its predecessors'.

// AddNanosecond returns the timestamp that follows t.
func AddNanosecond(t protocol.Timestamp) protocol.Timestamp {
	next := time.Unix(t.Seconds, int64(t.Nanoseconds)+1)
	return protocol.Timestamp{Seconds: next.Unix(), Nanoseconds: uint32(next.Nanosecond())}
}

// DirectoryStamps has the latest stamp of the directories that hash to each element.
type DirectoryStamps [4096]stampShard

type stampShard struct {
	mu     spin.Mutex // held for one system call
	latest protocol.Timestamp
	// reserved is the latest result of ReserveStamp or StampDirectory, in nanoseconds since 1970.
	reserved atomic.Int64
	// From a change's system call to its stamp, a directory has the kernel's mtime,
	// which no call may see. changing has the mtime that is reported instead.
	changing                 map[protocol.FileID]changingDirectory
	runningCount, startCount atomic.Int64 // of changes
}

type changingDirectory struct {
	modifyTime  protocol.Timestamp
	changeCount int
	hidden      *hiddenChange // or nil
	writer      *stampWriter  // nil until a stamp overlaps with another change
}

// stampWriter lets the concurrent changes of one directory share a utimensat. That waits for the kernel's lock of the
// directory, behind their system calls, so it must not hold stampShard.mu. See journal/hot-files.md.
type stampWriter struct {
	gate         sharedcall.Gate // entered before stampShard.mu
	stampCount   uint64          // stampShard.mu guards it
	writtenCount atomic.Uint64   // of those stamps
}

// hiddenChange is a change that no call may see before its intent is durable.
type hiddenChange struct {
	priorAttributes protocol.Attributes // reported instead, unless isOverlapped
	isOverlapped    bool                // another change to the directory has begun
	flushIntent     func() error
}

func (o *DirectoryStamps) getShard(directory *tree.File) *stampShard {
	return o.getShardByID(directory.ID)
}

func (o *DirectoryStamps) getShardByID(directory protocol.FileID) *stampShard {
	return &o[directory.Inode*0x9e3779b97f4a7c15>>52]
}

// ReserveStamp returns the time for an intent that changes directories, which may be zero: now, or the nanosecond after a later reservation.
func (o *DirectoryStamps) ReserveStamp(now protocol.Timestamp, directories ...protocol.FileID) protocol.Timestamp {
	for _, directory := range directories {
		if directory != (protocol.FileID{}) {
			now = o.getShardByID(directory).reserveTime(now, 1)
		}
	}
	return now
}

// reserveTime returns the earliest time from minimum on that follows the latest reservation by gap nanoseconds, and reserves it.
func (shard *stampShard) reserveTime(minimum protocol.Timestamp, gap int64) protocol.Timestamp {
	for {
		reserved, next := shard.reserved.Load(), time.Unix(minimum.Seconds, int64(minimum.Nanoseconds))
		if following := time.Unix(0, reserved+gap); following.After(next) && following.Sub(next) < time.Second { // otherwise the clock was set back
			next = following
		}
		if shard.reserved.CompareAndSwap(reserved, next.UnixNano()) {
			return protocol.Timestamp{Seconds: next.Unix(), Nanoseconds: uint32(next.Nanosecond())}
		}
	}
}

// BeginChange hides the kernel's mtime of directory until EndChange. It must precede a live call's system call.
func (o *DirectoryStamps) BeginChange(directory *tree.File) {
	shard := o.getShard(directory)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	changing := shard.changing[directory.ID]
	if changing.changeCount == 0 {
		_ = directory.Stat() // the system call fails too
		changing.modifyTime = directory.Attributes.ModifyTime
	}
	if changing.hidden != nil {
		changing.hidden.isOverlapped = true
	}
	shard.addChangeLocked(directory, changing)
}

// BeginHiddenChange is BeginChange for a hiddenChange, and stats directory. It
// returns false, and begins nothing, while another change is running there.
func (o *DirectoryStamps) BeginHiddenChange(directory *tree.File, flushIntent func() error) bool {
	shard := o.getShard(directory)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.changing[directory.ID].changeCount > 0 || directory.Stat() != nil {
		return false
	}
	hidden := &hiddenChange{priorAttributes: directory.Attributes, flushIntent: flushIntent}
	shard.addChangeLocked(directory, changingDirectory{modifyTime: directory.Attributes.ModifyTime, hidden: hidden})
	return true
}

// EndHiddenChange ends a BeginHiddenChange, after the flush of its intent.
func (o *DirectoryStamps) EndHiddenChange(directory *tree.File) {
	shard := o.getShard(directory)
	shard.mu.Lock()
	changing := shard.changing[directory.ID]
	changing.hidden = nil
	shard.changing[directory.ID] = changing
	shard.mu.Unlock()
	o.EndChange(directory)
}

func (shard *stampShard) addChangeLocked(directory *tree.File, changing changingDirectory) {
	changing.changeCount++
	if shard.changing == nil {
		shard.changing = map[protocol.FileID]changingDirectory{}
	}
	shard.changing[directory.ID] = changing
	shard.runningCount.Add(1)
	shard.startCount.Add(1)
}

// EndChange ends a BeginChange, after the change's StampDirectory.
func (o *DirectoryStamps) EndChange(directory *tree.File) {
	shard := o.getShard(directory)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	changing := shard.changing[directory.ID]
	if changing.changeCount--; changing.changeCount == 0 {
		delete(shard.changing, directory.ID)
	} else {
		shard.changing[directory.ID] = changing
	}
	shard.runningCount.Add(-1)
}

// Stat is file.Stat, but gives a directory its latest stamp. It locks only if a change overlaps it.
func (o *DirectoryStamps) Stat(file *tree.File) error {
	if isOverlapped, err := o.statWithoutLock(file); !isOverlapped {
		return err
	}
	flushIntent, err := o.getShard(file).statChanging(file)
	if err != nil || flushIntent == nil {
		return err
	}
	return flushIntent()
}

// statWithoutLock is file.Stat, and reports whether that may have shown a change to a directory before its stamp.
func (o *DirectoryStamps) statWithoutLock(file *tree.File) (isOverlapped bool, _ error) {
	shard := o.getShard(file)
	startCount, runningCount := shard.startCount.Load(), shard.runningCount.Load()
	err := file.Stat()
	return err == nil && file.Attributes.IsDirectory() && (runningCount != 0 || shard.startCount.Load() != startCount), err
}

// statChanging returns a function if the attributes may show a hiddenChange.
func (shard *stampShard) statChanging(directory *tree.File) (flushIntent func() error, _ error) {
	shard.mu.Lock()
	defer shard.mu.Unlock()
	changing, isChanging := shard.changing[directory.ID]
	if !isChanging {
		return nil, directory.Stat()
	}
	directory.Attributes.ModifyTime = changing.modifyTime
	if hidden := changing.hidden; hidden != nil && hidden.isOverlapped {
		flushIntent = hidden.flushIntent
	} else if hidden != nil {
		directory.Attributes = hidden.priorAttributes
	}
	return flushIntent, nil
}

// StampDirectory sets the mtime of a directory that a live call has just changed, to modifyTime or to the nanosecond
// after a later stamp. It returns that mtime. The directory may then have the stamp of a concurrent, later change.
func (o *DirectoryStamps) StampDirectory(directory *tree.File, modifyTime protocol.Timestamp, readClock func() (protocol.Timestamp, error)) (protocol.Timestamp, error) {
	shard := o.getShard(directory)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	modifyTime, err := shard.orderStampLocked(modifyTime, readClock)
	if err != nil {
		return modifyTime, err
	}
	if shard.changing[directory.ID].changeCount > 1 && !directory.IsAppendOnly {
		err = shard.shareStampLocked(directory, modifyTime)
	} else if err = directory.SetTimes(record.TimeOmitted, modifyTime); err == nil {
		shard.reportTimeLocked(directory, modifyTime)
	}
	if errors.Is(err, unix.EPERM) { // an append-only directory keeps the kernel's time, so that is logged
		err = directory.Stat()
		modifyTime = directory.Attributes.ModifyTime
		shard.reportTimeLocked(directory, modifyTime)
	}
	return modifyTime, err
}

// orderStampLocked returns the shard's next stamp: modifyTime, or the nanosecond after a later one.
func (shard *stampShard) orderStampLocked(modifyTime protocol.Timestamp, readClock func() (protocol.Timestamp, error)) (_ protocol.Timestamp, err error) {
	if shard.latest.Compare(modifyTime) >= 0 {
		now := modifyTime
		if shard.latest.Seconds > now.Seconds+1 { // the intent may have waited that long
			if now, err = readClock(); err != nil {
				return modifyTime, err
			}
		}
		if shard.latest.Seconds <= now.Seconds+1 { // otherwise the clock was set back
			modifyTime = AddNanosecond(shard.latest)
		}
	}
	shard.latest = modifyTime
	shard.reserveTime(modifyTime, 0)
	return modifyTime, nil
}

// reportTimeLocked makes Stat give modifyTime, if directory is changing.
func (shard *stampShard) reportTimeLocked(directory *tree.File, modifyTime protocol.Timestamp) {
	if changing, isChanging := shard.changing[directory.ID]; isChanging {
		changing.modifyTime = modifyTime
		shard.changing[directory.ID] = changing
	}
}

// shareStampLocked returns once a utimensat that began after it has given the changing directory modifyTime or a later
// stamp. It releases mu meanwhile. Only a caller with a running change uses the gate, so the sole change needs none.
func (shard *stampShard) shareStampLocked(directory *tree.File, modifyTime protocol.Timestamp) error {
	changing := shard.changing[directory.ID]
	if changing.modifyTime = modifyTime; changing.writer == nil {
		changing.writer = new(stampWriter)
	}
	shard.changing[directory.ID] = changing
	writer := changing.writer
	writer.stampCount++
	stampCount := writer.stampCount
	shard.mu.Unlock()
	defer shard.mu.Lock()
	if !writer.gate.Enter(func() bool { return writer.writtenCount.Load() >= stampCount }) {
		return nil
	}
	defer writer.gate.Leave()
	shard.mu.Lock()
	latestTime, latestCount := shard.changing[directory.ID].modifyTime, writer.stampCount
	shard.mu.Unlock()
	err := directory.SetTimes(record.TimeOmitted, latestTime)
	if err == nil {
		writer.writtenCount.Store(latestCount)
	}
	return err
}
