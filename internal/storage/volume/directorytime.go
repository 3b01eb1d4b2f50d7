package volume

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
// instead, and flushes its outcome to record that.

func addNanosecond(t protocol.Timestamp) protocol.Timestamp {
	next := time.Unix(t.Seconds, int64(t.Nanoseconds)+1)
	return protocol.Timestamp{Seconds: next.Unix(), Nanoseconds: uint32(next.Nanosecond())}
}

// stampOrder has the latest stamp of the directories that hash to each element.
type stampOrder [4096]stampShard

type stampShard struct {
	mu     spin.Mutex // held for one system call
	latest protocol.Timestamp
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

func (o *stampOrder) getShard(directory *tree.File) *stampShard {
	return &o[directory.ID.Inode*0x9e3779b97f4a7c15>>52]
}

// beginChange precedes a live call's system call in directory, and endChange follows its stamp.
func (o *stampOrder) beginChange(directory *tree.File) {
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

// beginHiddenChange is beginChange for a hiddenChange, and stats directory. It
// returns false, and begins nothing, while another change is running there.
func (o *stampOrder) beginHiddenChange(directory *tree.File, flushIntent func() error) bool {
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

// endHiddenChange follows the flush.
func (o *stampOrder) endHiddenChange(directory *tree.File) {
	shard := o.getShard(directory)
	shard.mu.Lock()
	changing := shard.changing[directory.ID]
	changing.hidden = nil
	shard.changing[directory.ID] = changing
	shard.mu.Unlock()
	o.endChange(directory)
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

func (o *stampOrder) endChange(directory *tree.File) {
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

// stat is file.Stat, but gives a directory its latest stamp. It locks only if a change overlaps it.
func (o *stampOrder) stat(file *tree.File) error {
	shard := o.getShard(file)
	startCount, runningCount := shard.startCount.Load(), shard.runningCount.Load()
	if err := file.Stat(); err != nil || !file.Attributes.IsDirectory() || runningCount == 0 && shard.startCount.Load() == startCount {
		return err
	}
	flushIntent, err := shard.statChanging(file)
	if err != nil || flushIntent == nil {
		return err
	}
	return flushIntent()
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

// stampDirectory sets the mtime of a directory that a live call has just changed.
func (v *Volume) stampDirectory(directory *tree.File, modifyTime protocol.Timestamp) (protocol.Timestamp, error) {
	order := v.stampOrder.getShard(directory)
	order.mu.Lock()
	defer order.mu.Unlock()
	if order.latest.Compare(modifyTime) >= 0 {
		now, err := v.clock.Read()
		if err != nil {
			return modifyTime, err
		}
		if order.latest.Seconds <= now.Seconds+1 { // otherwise the clock was set back
			modifyTime = addNanosecond(order.latest)
		}
	}
	order.latest = modifyTime
	err := setDirectoryTime(directory, modifyTime)
	if errors.Is(err, unix.EPERM) { // an append-only directory keeps the kernel's time, so that is logged
		err = directory.Stat()
		modifyTime = directory.Attributes.ModifyTime
	}
	if changing, ok := order.changing[directory.ID]; ok {
		changing.modifyTime = modifyTime
		order.changing[directory.ID] = changing
	}
	return modifyTime, err
}

func setDirectoryTime(directory *tree.File, modifyTime protocol.Timestamp) error {
	return directory.SetTimes(record.TimeOmitted, modifyTime)
}

// directoryTimes is what the log says of each directory's mtime.
type directoryTimes map[protocol.FileID]*directoryTime

type directoryTime struct {
	modifyTime protocol.Timestamp
	isUnsynced bool
}

// add takes the ends of changes in order. in is nil if the log no longer has it.
func (d directoryTimes) add(in *record.Intent, end *record.Record, isUnsynced, isRecovered bool) {
	if in != nil && in.Change.Mask == protocol.ChangeTimes && in.Change.ModifyTime.Nanoseconds != unix.UTIME_OMIT && end.Outcome.Errno == 0 {
		delete(d, in.File)
	}
	for _, stamp := range end.Effects.Stamps {
		if stamp.Directory == (protocol.FileID{}) {
			continue
		}
		latest := d[stamp.Directory]
		switch {
		case latest == nil:
			latest = &directoryTime{modifyTime: stamp.ModifyTime}
			d[stamp.Directory] = latest
		case stamp.ModifyTime.Compare(latest.modifyTime) > 0:
			latest.modifyTime = stamp.ModifyTime
		case isRecovered:
			latest.modifyTime = addNanosecond(latest.modifyTime)
		}
		latest.isUnsynced = latest.isUnsynced || isUnsynced
	}
}

// restore sets the mtimes that differ.
func (d directoryTimes) restore(v *Volume) error {
	for id, expected := range d {
		if !expected.isUnsynced {
			continue
		}
		directory, err := v.tree.OpenFile(id, unix.O_PATH)
		if err == nil {
			if err = directory.Stat(); err == nil && directory.Attributes.ModifyTime != expected.modifyTime {
				err = v.store.RestoreTimes(directory, record.TimeOmitted, expected.modifyTime)
			}
			if errors.Is(err, unix.EPERM) && directory.IsImmutable { // chattr +i followed the change, and fixes the times
				err = nil
			}
			directory.Close()
		}
		if err != nil && !errors.Is(err, unix.ESTALE) { // or else it was removed
			return err
		}
	}
	return nil
}
