package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

// A stage is a file in the state directory that collects a write too large for
// one frame or log record. Each part is durable before its reply, and the stage
// outlasts the flush of the write's outcome, so recovery can always use it.

// absentStageID names a stage that never exists.
const absentStageID = math.MaxUint64

// maxStageAge is far beyond the deadline of a write whose last part has arrived.
const maxStageAge = 2 * time.Minute

type stagePart struct {
	stageID, offset uint64
	data            []byte
}

func (p *stagePart) Code(c *codec.Codec) {
	codec.Unsigned(c, &p.stageID)
	codec.Unsigned(c, &p.offset)
	c.Bytes(&p.data, protocol.MaxDataSize)
}

func (v *Volume) getStagePath(session, stageID uint64) string {
	return filepath.Join(v.options.StateDirectory, stageDirectoryName, fmt.Sprintf("%x-%x", session, stageID))
}

func (v *Volume) stagePart(call *Call) error {
	request := call.Request
	if err := call.requireHandle(unix.W_OK); err != nil {
		return err
	}
	if request.StageID == 0 || request.StageID == absentStageID || request.Offset > protocol.MaxWriteSize-uint64(len(request.Data)) {
		return unix.EINVAL
	}
	if err := call.resolveUser(); err != nil {
		return err
	}
	// As the user, who may not use the file system's reserved blocks.
	err := v.writeStagePart(call.Session.ID, &stagePart{request.StageID, request.Offset, request.Data}, func(write func() error) error {
		return v.runAllocating(call.user.Granted, write)
	})
	if err != nil {
		// The client abandons the write. Parts that are still in flight make a
		// new stage, which sweepStages removes.
		v.removeStage(call.Session.ID, request.StageID)
	}
	return err
}

// writeStagePart makes the write itself through run.
func (v *Volume) writeStagePart(session uint64, part *stagePart, run func(write func() error) error) error {
	fd, err := unix.Open(v.getStagePath(session, part.stageID), unix.O_WRONLY|unix.O_CREAT|unix.O_DSYNC|unix.O_CLOEXEC, 0o600)
	if err != nil {
		return err
	}
	stage := &tree.File{FD: fd}
	defer stage.Close()
	return run(func() error {
		_, err := stage.WriteAt(part.data, part.offset)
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
		_ = os.Remove(v.getStagePath(session, stageID)) // sweepStages tries again
	}
}

// sweepStages removes the stages older than maxAge, whose writes were never committed.
func (v *Volume) sweepStages(maxAge time.Duration) {
	directory := filepath.Join(v.options.StateDirectory, stageDirectoryName)
	stages, _ := os.ReadDir(directory)
	for _, stage := range stages {
		if status, err := stage.Info(); err == nil && time.Since(status.ModTime()) > maxAge {
			if v.admissions.waitForOverdue(); v.Err() == nil {
				_ = os.Remove(filepath.Join(directory, stage.Name()))
			}
		}
	}
}
