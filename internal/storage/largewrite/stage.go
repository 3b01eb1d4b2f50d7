package largewrite

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
)

// A stage is a file in the state directory that collects a write too large for one frame or log record,
// unless it is made in place. Each part is durable before its reply, and the stage
// outlasts the flush of the write's outcome, so recovery can always use it.

// absentStageID names a stage that never exists.
const absentStageID = math.MaxUint64

func (d *Directory) getStageDirectory() string {
	return filepath.Join(d.StateDirectory, backing.StageDirectoryName)
}

// GetStagePath returns the path of a session's stage.
func (d *Directory) GetStagePath(session, stageID uint64) string {
	return filepath.Join(d.getStageDirectory(), fmt.Sprintf("%x-%x", session, stageID))
}

// WriteStagePart durably writes part into its stage. It passes the system call to run, which chooses the credentials.
func (d *Directory) WriteStagePart(session uint64, part *record.StagePart, run func(write func() error) error) error {
	fd, err := unix.Open(d.GetStagePath(session, part.StageID), unix.O_WRONLY|unix.O_CREAT|unix.O_DSYNC|unix.O_CLOEXEC, 0o600)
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

// MapStage maps a stage of length bytes into memory. Only system calls may read that, since a failed read would raise SIGBUS.
func (d *Directory) MapStage(session, stageID, length uint64) ([]byte, error) {
	stage, err := d.openCompleteStage(session, stageID, length)
	if err != nil {
		return nil, err
	}
	defer stage.Close()
	return unix.Mmap(stage.FD, 0, int(length), unix.PROT_READ, unix.MAP_SHARED)
}

// openCompleteStage gives ESTALE unless the stage has length bytes.
func (d *Directory) openCompleteStage(session, stageID, length uint64) (_ *tree.File, err error) {
	fd, err := unix.Open(d.GetStagePath(session, stageID), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if errors.Is(err, unix.ENOENT) {
		return nil, unix.ESTALE
	} else if err != nil {
		return nil, err
	}
	stage := &tree.File{FD: fd}
	defer func() {
		if err != nil {
			stage.Close()
		}
	}()
	if err := stage.Stat(); err != nil || stage.Attributes.Size != length {
		return nil, cmp.Or(err, error(unix.ESTALE))
	}
	// A hole is a part that went to another replica. The client stages the write again.
	if holeOffset, err := unix.Seek(fd, 0, unix.SEEK_HOLE); err != nil || uint64(holeOffset) != length {
		return nil, cmp.Or(err, error(unix.ESTALE))
	}
	return stage, nil
}

// RemoveStage durably removes a stage, unless stageID is zero.
func (d *Directory) RemoveStage(session, stageID uint64) {
	if stageID != 0 {
		d.freeStage(d.GetStagePath(session, stageID), os.Remove)
	}
}

// freeStage frees the blocks of the stage at path once remove has durably unlinked it, since
// a power loss would otherwise take them back from later writes. SweepStages retries a failure.
func (d *Directory) freeStage(path string, remove func(path string) error) {
	stage, err := os.Open(path)
	if err != nil {
		return
	}
	defer stage.Close()
	if remove(path) == nil {
		_ = d.syncStageDirectory("stage-removed") // an error has stopped the volume
	}
}

// RemoveUnneededStages frees the stages whose paths are not in neededPaths, for a redo. It keeps the undo records.
func (d *Directory) RemoveUnneededStages(neededPaths map[string]bool) {
	stages, _ := os.ReadDir(d.getStageDirectory()) // redo reports a lack of space
	for _, stage := range stages {
		if path := filepath.Join(d.getStageDirectory(), stage.Name()); !neededPaths[path] && !strings.HasPrefix(stage.Name(), undoPrefix) {
			_ = os.Remove(path)
		}
	}
}

// ClearStages removes all stages and undo records of a replica whose tree a copy will replace.
func (d *Directory) ClearStages() error {
	records, err := d.ListUndoRecords()
	if err != nil {
		return err
	}
	for _, u := range records { // a power loss can keep a part without its ctime, by which the copy finds changes
		if file, openErr := d.Tree.OpenFile(u.File, unix.O_PATH); openErr == nil {
			// An append-only file takes only these times. An immutable one got its ctime with that flag, after the parts.
			if touchErr := file.SetTimes(backing.TimeNow, backing.TimeNow); touchErr != nil && (file.Stat() != nil || !file.IsImmutable) {
				err = errors.Join(err, fmt.Errorf("set the times of %s: %w", d.DescribeFile(u.File), touchErr))
			}
			file.Close()
		}
	}
	if err != nil {
		return err
	}
	stages, err := os.ReadDir(d.getStageDirectory())
	for _, stage := range stages {
		err = errors.Join(err, os.Remove(filepath.Join(d.getStageDirectory(), stage.Name())))
	}
	return err
}
