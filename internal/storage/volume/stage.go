package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A stage is a file in the state directory that collects a write too large for one frame or log record,
// unless it is made in place. Each part is durable before its reply, and the stage
// outlasts the flush of the write's outcome, so recovery can always use it.

// absentStageID names a stage that never exists.
const absentStageID = math.MaxUint64

// maxStageAge is how long a stage waits for its next part or its commit.
const maxStageAge = 2 * time.Minute

func (v *Volume) getStageDirectory() string {
	return filepath.Join(v.options.StateDirectory, backing.StageDirectoryName)
}

func (v *Volume) getStagePath(session, stageID uint64) string {
	return filepath.Join(v.getStageDirectory(), fmt.Sprintf("%x-%x", session, stageID))
}

func (v *Volume) stagePart(call *fscall.Call) error {
	request := call.Request
	if err := call.RequireHandle(unix.W_OK); err != nil {
		return err
	}
	if request.StageID == 0 || request.StageID == absentStageID || request.Offset > protocol.MaxWriteSize-uint64(len(request.Data)) {
		return unix.EINVAL
	}
	if request.Mode == protocol.WriteInPlace {
		return v.deliverPart(call)
	}
	if err := call.LoadUser(); err != nil {
		return err
	}
	// As the user, who may not use the file system's reserved blocks.
	writePart := func() error {
		return v.writeStagePart(call.Session.ID, &record.StagePart{StageID: request.StageID, Offset: request.Offset, Data: request.Data}, func(write func() error) error {
			return v.store.RunAllocating(call.User.Granted, write)
		})
	}
	err := writePart()
	if v.store.HasFreedSpace(call.Arrival, err) {
		err = writePart()
	}
	if err != nil {
		// The client abandons the write. Parts that are still in flight make a
		// new stage, which sweepStages removes.
		v.removeStage(call.Session.ID, request.StageID)
	}
	return err
}

// writeStagePart makes the write itself through run.
func (v *Volume) writeStagePart(session uint64, part *record.StagePart, run func(write func() error) error) error {
	fd, err := unix.Open(v.getStagePath(session, part.StageID), unix.O_WRONLY|unix.O_CREAT|unix.O_DSYNC|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	stage := &tree.File{FD: fd}
	defer stage.Close()
	return run(func() error {
		_, err := stage.WriteAt(part.Data, part.Offset)
		return err
	})
}

// mapStage maps a stage of length bytes into memory.
func (v *Volume) mapStage(session, stageID, length uint64) ([]byte, error) {
	fd, err := unix.Open(v.getStagePath(session, stageID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil, unix.ESTALE
	} else if err != nil {
		return nil, err
	}
	stage := &tree.File{FD: fd}
	defer stage.Close()
	if err := stage.Stat(); err != nil || stage.Attributes.Size != length {
		return nil, cmp.Or(err, error(unix.ESTALE))
	}
	// A hole is a part that went to another replica. The client stages the write again.
	if holeOffset, err := unix.Seek(fd, 0, unix.SEEK_HOLE); err != nil || uint64(holeOffset) != length {
		return nil, cmp.Or(err, error(unix.ESTALE))
	}
	return unix.Mmap(fd, 0, int(length), unix.PROT_READ, unix.MAP_SHARED)
}

func (v *Volume) removeStage(session, stageID uint64) {
	if stageID != 0 {
		v.freeStage(v.getStagePath(session, stageID), os.Remove)
	}
}

// freeStage frees the blocks of the stage at path once remove has durably unlinked it, since
// a power loss would otherwise take them back from later writes. sweepStages retries a failure.
func (v *Volume) freeStage(path string, remove func(path string) error) {
	stage, err := os.Open(path)
	if err != nil {
		return
	}
	defer stage.Close()
	if remove(path) == nil {
		_ = v.syncStageDirectory("stage-removed") // an error has stopped the volume
	}
}

// sweepStages removes the stages older than maxStageAge, whose writes were never committed.
func (v *Volume) sweepStages() {
	if v.inPlace.hasLentReserve.Load() && !v.marks.MayAwaitReplays() {
		v.allocateUndoReserve()
	}
	stages, _ := os.ReadDir(v.getStageDirectory())
	for _, stage := range stages {
		status, err := stage.Info()
		if err == nil && time.Since(status.ModTime()) > maxStageAge && !strings.HasPrefix(stage.Name(), undoPrefix) {
			v.freeStage(filepath.Join(v.getStageDirectory(), stage.Name()), v.removeUnusedStage)
		}
	}
}

// removeUnusedStage keeps the stage of a running write, which recovery may need.
func (v *Volume) removeUnusedStage(path string) error {
	usesStage := func(call *fscall.Call) bool { return v.getStagePath(call.Session.ID, call.Request.StageID) == path }
	return v.view.Gate.RunUnlessAdmitted(usesStage, func() error {
		if err := v.lifecycle.Err(); err != nil {
			return err
		}
		return os.Remove(path)
	})
}

// clearStages removes all stages and undo records of a replica whose tree a copy will replace.
func (v *Volume) clearStages() error {
	records, err := v.listUndoRecords()
	if err != nil {
		return err
	}
	for _, u := range records { // a power loss can keep a part without its ctime, by which the copy finds changes
		if file, openErr := v.tree.OpenFile(u.file, unix.O_PATH); openErr == nil {
			// An append-only file takes only these times. An immutable one got its ctime with that flag, after the parts.
			if touchErr := file.SetTimes(backing.TimeNow, backing.TimeNow); touchErr != nil && (file.Stat() != nil || !file.IsImmutable) {
				err = errors.Join(err, fmt.Errorf("set the times of %s: %w", v.store.DescribeFile(u.file), touchErr))
			}
			file.Close()
		}
	}
	if err != nil {
		return err
	}
	stages, err := os.ReadDir(v.getStageDirectory())
	for _, stage := range stages {
		err = errors.Join(err, os.Remove(filepath.Join(v.getStageDirectory(), stage.Name())))
	}
	return err
}
