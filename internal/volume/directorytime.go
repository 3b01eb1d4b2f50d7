package volume

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

// A directory's mtime is the time of the intent that last changed it, so that a
// redo gives the same one. Changes to one directory run concurrently, and each
// must advance it. One that runs after a later intent takes the next nanosecond
// instead, and flushes its outcome to record that.

// directoryStamp is the mtime that a change gave a directory.
type directoryStamp struct {
	directory  protocol.FileID // zero if there is none
	modifyTime protocol.Timestamp
}

func addNanosecond(t protocol.Timestamp) protocol.Timestamp {
	next := time.Unix(t.Seconds, int64(t.Nanoseconds)+1)
	return protocol.Timestamp{Seconds: next.Unix(), Nanoseconds: uint32(next.Nanosecond())}
}

// stampOrder has the latest stamp of the directories that hash to each element.
type stampOrder [4096]stampShard

type stampShard struct {
	mu     sync.Mutex // held for one system call
	latest protocol.Timestamp
	// From a change's system call to its stamp, a directory has the kernel's mtime,
	// which no call may see. changing has the mtime that is reported instead.
	changing                 map[protocol.FileID]changingDirectory
	runningCount, startCount atomic.Int64 // of changes
}

type changingDirectory struct {
	modifyTime  protocol.Timestamp
	changeCount int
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
	if changing.changeCount++; changing.changeCount == 1 {
		_ = directory.Stat() // the system call fails too
		changing.modifyTime = directory.Attributes.ModifyTime
	}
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
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if changing, ok := shard.changing[file.ID]; ok {
		file.Attributes.ModifyTime = changing.modifyTime
		return nil
	}
	return file.Stat()
}

// stampDirectory sets the mtime of a directory that a live call has just changed.
func (v *Volume) stampDirectory(directory *tree.File, modifyTime protocol.Timestamp) (protocol.Timestamp, error) {
	order := v.stampOrder.getShard(directory)
	order.mu.Lock()
	defer order.mu.Unlock()
	if order.latest.Compare(modifyTime) >= 0 {
		now, err := v.clock.read()
		if err != nil {
			return modifyTime, err
		}
		if order.latest.Seconds <= now.Seconds+1 { // otherwise the clock was set back
			modifyTime = addNanosecond(order.latest)
		}
	}
	order.latest = modifyTime
	if changing, ok := order.changing[directory.ID]; ok {
		order.changing[directory.ID] = changingDirectory{modifyTime, changing.changeCount}
	}
	return modifyTime, setDirectoryTime(directory, modifyTime)
}

func setDirectoryTime(directory *tree.File, modifyTime protocol.Timestamp) error {
	if err := directory.SetTimes(timeOmitted, modifyTime); !errors.Is(err, unix.EPERM) { // append-only: it keeps the kernel's time
		return err
	}
	return nil
}

// directoryTimes is what the log says of each directory's mtime.
type directoryTimes map[protocol.FileID]*directoryTime

type directoryTime struct {
	modifyTime protocol.Timestamp
	isUnsynced bool
}

// add takes the ends of changes in order. in is nil if the log no longer has it.
func (d directoryTimes) add(in *intent, end *record, isUnsynced, isRecovered bool) {
	if in != nil && in.change.Mask == protocol.ChangeTimes && in.change.ModifyTime.Nanoseconds != unix.UTIME_OMIT && end.outcome.Errno == 0 {
		delete(d, in.file)
	}
	for _, stamp := range end.effects.stamps {
		if stamp.directory == (protocol.FileID{}) {
			continue
		}
		latest := d[stamp.directory]
		switch {
		case latest == nil:
			latest = &directoryTime{modifyTime: stamp.modifyTime}
			d[stamp.directory] = latest
		case stamp.modifyTime.Compare(latest.modifyTime) > 0:
			latest.modifyTime = stamp.modifyTime
		case isRecovered:
			latest.modifyTime = addNanosecond(latest.modifyTime)
		}
		latest.isUnsynced = latest.isUnsynced || isUnsynced
	}
}

// restore sets the mtimes that differ.
func (d directoryTimes) restore(t *tree.Tree) error {
	for id, expected := range d {
		if !expected.isUnsynced {
			continue
		}
		directory, err := t.OpenFile(id, unix.O_PATH)
		if err == nil {
			if err = directory.Stat(); err == nil && directory.Attributes.ModifyTime != expected.modifyTime {
				err = setDirectoryTime(directory, expected.modifyTime)
			}
			directory.Close()
		}
		if err != nil && !errors.Is(err, unix.ESTALE) { // or else it was removed
			return err
		}
	}
	return nil
}
