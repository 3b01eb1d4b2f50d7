package asyncio

// Snapshot is what a successor needs of a ringState.
type Snapshot struct {
	StaleOffsets    []uint64
	UpdatedPosition uint64
	LostPositions   []uint64 // at most one; gob omits a pointer to zero
	RingWrite       RingWriteState
}

// RingWriteState is the failedWriter of a ringState.
type RingWriteState struct{ FailedWriter uint32 }

// SplitWriteState is a SplitWrite.
type SplitWriteState struct {
	Handle, NextOffset, Remaining, Written uint64
	IsSent                                 bool
}

// Export returns the snapshot of f while no request is in progress.
func (f *File) Export() Snapshot {
	s := &f.ring
	exported := Snapshot{StaleOffsets: s.staleOffsets, UpdatedPosition: s.updatedPosition, RingWrite: RingWriteState{s.failedWriter}}
	if s.lostPosition != nil {
		exported.LostPositions = []uint64{*s.lostPosition}
	}
	return exported
}

// Restore is the inverse of export for a new File.
func (f *File) Restore(snapshot Snapshot) {
	s := &f.ring
	s.staleOffsets, s.updatedPosition, s.failedWriter = snapshot.StaleOffsets, snapshot.UpdatedPosition, snapshot.RingWrite.FailedWriter
	if len(snapshot.LostPositions) > 0 {
		s.lostPosition = &snapshot.LostPositions[0]
	}
}

// Export returns the zero state unless s IsPending.
func (s *SplitWrite) Export() SplitWriteState {
	if !s.IsPending() {
		return SplitWriteState{}
	}
	return SplitWriteState{s.file.ID, s.nextOffset, s.remaining, s.written, s.isSent}
}

// Restore is the inverse of export. file has the handle state.Handle.
func (s *SplitWrite) Restore(state SplitWriteState, file *File) {
	*s = SplitWrite{file: file, nextOffset: state.NextOffset, remaining: state.Remaining, written: state.Written, isSent: state.IsSent}
}
