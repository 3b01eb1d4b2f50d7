package visibility

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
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
// after a later stamp. It returns that mtime.
func (o *DirectoryStamps) StampDirectory(directory *tree.File, modifyTime protocol.Timestamp, readClock func() (protocol.Timestamp, error)) (protocol.Timestamp, error) {
	shard := o.getShard(directory)
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.latest.Compare(modifyTime) >= 0 {
		now := modifyTime
		if shard.latest.Seconds > now.Seconds+1 { // the intent may have waited that long
			var err error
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
	err := directory.SetTimes(record.TimeOmitted, modifyTime)
	if errors.Is(err, unix.EPERM) { // an append-only directory keeps the kernel's time, so that is logged
		err = directory.Stat()
		modifyTime = directory.Attributes.ModifyTime
	}
	if changing, ok := shard.changing[directory.ID]; ok {
		changing.modifyTime = modifyTime
		shard.changing[directory.ID] = changing
	}
	return modifyTime, err
}
