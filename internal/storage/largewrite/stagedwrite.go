package largewrite

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxStageAge is how long a stage waits for its next part or its commit.
const maxStageAge = 2 * time.Minute

// ReceivePart executes an OpStage: it writes a part into a stage, or gives it to an in-place write.
func (m *Manager) ReceivePart(call *fscall.Call) error {
	request := call.Request
	if err := call.RequireHandle(unix.W_OK); err != nil {
		return err
	}
	if request.StageID == 0 || request.StageID == absentStageID || request.Offset > protocol.MaxWriteSize-uint64(len(request.Data)) {
		return unix.EINVAL
	}
	if request.Mode == protocol.WriteInPlace {
		return m.deliverPart(call)
	}
	if err := call.LoadUser(); err != nil {
		return err
	}
	// As the user, who may not use the file system's reserved blocks.
	writePart := func() error {
		return m.Stages.WriteStagePart(call.Session.ID, &record.StagePart{StageID: request.StageID, Offset: request.Offset, Data: request.Data}, func(write func() error) error {
			return m.RunAllocating(call.User.Granted, write)
		})
	}
	err := writePart()
	if m.HasFreedSpace(call.Arrival, err) {
		err = writePart()
	}
	if err != nil {
		// The client abandons the write. Parts that are still in flight make a
		// new stage, which SweepStages removes.
		m.Stages.RemoveStage(call.Session.ID, request.StageID)
	}
	return err
}

// SweepStages removes the stages older than maxStageAge, whose writes were never committed.
func (m *Manager) SweepStages() {
	if m.Stages.isUndoReserveLent() && !m.Marks.MayAwaitReplays() {
		m.Stages.AllocateUndoReserve()
	}
	stages, _ := os.ReadDir(m.Stages.getStageDirectory())
	for _, stage := range stages {
		status, err := stage.Info()
		if err == nil && time.Since(status.ModTime()) > maxStageAge && !strings.HasPrefix(stage.Name(), undoPrefix) {
			m.Stages.freeStage(filepath.Join(m.Stages.getStageDirectory(), stage.Name()), m.removeUnusedStage)
		}
	}
}

// removeUnusedStage keeps the stage of a running write, which recovery may need.
func (m *Manager) removeUnusedStage(path string) error {
	usesStage := func(call *fscall.Call) bool {
		return m.Stages.GetStagePath(call.Session.ID, call.Request.StageID) == path
	}
	return m.View.Gate.RunUnlessAdmitted(usesStage, func() error {
		if err := m.Lifecycle.Err(); err != nil {
			return err
		}
		return os.Remove(path)
	})
}

// LogStage copies a stage into the log. If the stage is incomplete, the write will fail.
func (m *Manager) LogStage(id record.RequestID, in *record.Intent, inPlace *InPlaceWrite, mirror mirroring.Mirror) (err error) {
	if inPlace != nil {
		return inPlace.Ship(mirror)
	}
	// It is not mapped, since a failure of the disk would then end the process with SIGBUS.
	stage, openErr := m.Stages.openCompleteStage(id.Session, in.StageID, in.Length)
	if openErr != nil {
		in.StageID = absentStageID // not even if a late part completes it
		return nil
	}
	defer stage.Close()
	buffer := make([]byte, protocol.MaxDataSize)
	for offset := uint64(0); err == nil && offset < in.Length; offset += protocol.MaxDataSize {
		var count int
		if count, err = stage.ReadAt(buffer, offset); err == nil {
			err = m.logStagePart(id.Session, &record.StagePart{StageID: in.StageID, Offset: offset, Data: buffer[:count]})
		}
	}
	return err
}

func (m *Manager) logStagePart(session uint64, part *record.StagePart) error {
	err := m.Records.Append(&record.Record{ID: record.RequestID{Session: session}, StagePart: part}, m.Records.WAL.Flush)
	m.Progress.RecordStep()
	return err
}
