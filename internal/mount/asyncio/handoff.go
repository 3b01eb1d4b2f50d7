package asyncio

import "github.com/hanwen/go-fuse/v2/fuse"

// Snapshot is what a successor needs of a ringState.
type Snapshot struct {
	StaleOffsets    []uint64
	UpdatedPosition uint64
	LostPositions   []uint64 // at most one; gob omits a pointer to zero
	SplitReads      []SplitReadState
	ReadRetries     []ReadRetryState
	RingWrite       RingWriteState
}

// RingWriteState is the writeContinuation, writeFailure and failedWriter of a ringState.
type RingWriteState struct {
	Thread, FailedWriter    uint32
	Offset, End, MinimumEnd uint64
	MustBeAtEnd             bool
	Failure                 fuse.Status
}

// SplitReadState is the retryKey of the next part of an io_uring read.
type SplitReadState struct {
	Thread     uint32
	NextOffset uint64
}

// ReadRetryState is the retryKey and retry of an io_uring read that has got EAGAIN.
type ReadRetryState struct {
	Thread, Size uint32
	Offset       uint64
	Verdict      fuse.Status
	AttemptCount int
}

// SplitWriteState is a SplitWrite.
type SplitWriteState struct {
	Handle, NextOffset, Remaining, Written uint64
	IsSent                                 bool
}

// Export returns the snapshot of f while no request is in progress.
func (f *File) Export() Snapshot {
	s, next := &f.ring, f.ring.continuation
	exported := Snapshot{
		StaleOffsets: s.staleOffsets, UpdatedPosition: s.updatedPosition,
		RingWrite: RingWriteState{next.thread, s.failedWriter, next.offset, next.end, next.minimumEnd, next.mustBeAtEnd, s.writeFailure},
	}
	if s.lostPosition != nil {
		exported.LostPositions = []uint64{*s.lostPosition}
	}
	for key, expected := range s.retries {
		if key.size == 0 {
			exported.SplitReads = append(exported.SplitReads, SplitReadState{key.thread, key.offset})
		} else {
			exported.ReadRetries = append(exported.ReadRetries, ReadRetryState{key.thread, key.size, key.offset, expected.status, expected.attemptCount})
		}
	}
	return exported
}

// Restore is the inverse of export for a new File.
func (f *File) Restore(snapshot Snapshot) {
	s, write := &f.ring, snapshot.RingWrite
	s.staleOffsets, s.updatedPosition = snapshot.StaleOffsets, snapshot.UpdatedPosition
	s.continuation = writeContinuation{write.Thread, write.Offset, write.End, write.MinimumEnd, write.MustBeAtEnd}
	s.failedWriter, s.writeFailure = write.FailedWriter, write.Failure
	if len(snapshot.LostPositions) > 0 {
		s.lostPosition = &snapshot.LostPositions[0]
	}
	if len(snapshot.ReadRetries) > 0 {
		s.retries = map[retryKey]retry{}
	}
	for _, read := range snapshot.ReadRetries {
		s.retries[retryKey{read.Thread, read.Size, read.Offset}] = retry{status: read.Verdict, attemptCount: read.AttemptCount}
	}
	for _, split := range snapshot.SplitReads {
		s.expectRetry(retryKey{thread: split.Thread, offset: split.NextOffset}, retry{})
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
