package volume

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

// A stage is a file in the state directory that collects a write too large for
// one frame or log record. Each part is durable before its reply, and the stage
// outlasts the flush of the write's outcome, so recovery can always use it.

// maxStageAge is far beyond the deadline of a write whose last part has arrived.
const maxStageAge = 2 * time.Minute

func (v *Volume) getStagePath(session, stageID uint64) string {
	return filepath.Join(v.options.StateDirectory, stageDirectoryName, fmt.Sprintf("%x-%x", session, stageID))
}

func (v *Volume) stagePart(call *Call) error {
	request := call.Request
	if err := call.requireHandle(unix.W_OK); err != nil {
		return err
	}
	if request.StageID == 0 || request.Offset > protocol.MaxWriteSize-uint64(len(request.Data)) {
		return unix.EINVAL
	}
	if err := call.resolveUser(); err != nil {
		return err
	}
	fd, err := unix.Open(v.getStagePath(call.Session.ID, request.StageID), unix.O_WRONLY|unix.O_CREAT|unix.O_DSYNC|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	stage := &tree.File{FD: fd}
	defer stage.Close()
	// As the user, who may not use the file system's reserved blocks.
	err = v.runAllocating(call.user.Granted, func() error {
		_, err := stage.WriteAt(request.Data, request.Offset)
		return err
	})
	if err != nil {
		// The client abandons the write. Parts that are still in flight make a
		// new stage, which sweepStages removes.
		v.removeStage(call.Session.ID, request.StageID)
	}
	return err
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
	return unix.Mmap(fd, 0, int(length), unix.PROT_READ, unix.MAP_SHARED)
}

func (v *Volume) removeStage(session, stageID uint64) {
	if stageID != 0 {
		_ = os.Remove(v.getStagePath(session, stageID)) // sweepStages tries again
	}
}

// sweepStages removes the stages of writes that were never committed.
func (v *Volume) sweepStages() {
	directory := filepath.Join(v.options.StateDirectory, stageDirectoryName)
	stages, _ := os.ReadDir(directory)
	for _, stage := range stages {
		if status, err := stage.Info(); err == nil && time.Since(status.ModTime()) > maxStageAge {
			if v.admissions.waitForOverdue(); v.Err() == nil {
				_ = os.Remove(filepath.Join(directory, stage.Name()))
			}
		}
	}
}
