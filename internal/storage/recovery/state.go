package recovery

import (
	"math"
	"slices"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/coherence"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/codec"
)

// State is the part of a replica's memory that the log and the checkpoints determine.
// SetSharedState replaces Sessions and FileLocks, so only a serving volume may keep those pointers.
type State struct {
	History   history.History
	Sessions  *session.Table
	FileLocks *filelock.Table
	Marks     *deferral.MarkTable
	Uses      *coherence.UseTable
}

// NewState returns the State of a volume without a log.
func NewState() *State {
	s := &State{Sessions: session.NewTable(), FileLocks: filelock.NewTable(), Marks: new(deferral.MarkTable), Uses: new(coherence.UseTable)}
	s.Marks.Reset()
	return s
}

// ApplyRecord brings the memory state up to a durable record. Replaying
// a suffix of the log over a snapshot that already reflects part of it ends in
// the same state.
func (s *State) ApplyRecord(position wal.Position, r *record.Record) {
	s.Marks.ReplayRecord(position, r)
	s.ApplyToSessions(r)
}

// ApplyToSessions applies a record to the sessions and their locks, live and in recovery.
func (s *State) ApplyToSessions(r *record.Record) {
	owner := s.Sessions.Get(r.ID.Session)
	if r.Lock != nil {
		s.FileLocks.Apply(*r.Lock)
	}
	switch {
	case r.Use != nil:
		s.Uses.Apply(*r.Use)
	case r.SessionStart != nil:
		s.Sessions.Add(&session.Session{Identity: *r.SessionStart})
	case r.IsSessionEnd:
		s.FileLocks.RemoveSession(r.ID.Session)
		s.Sessions.Remove(r.ID.Session)
	case owner == nil:
	case r.HasPages:
		owner.HasHadPages.Store(true)
	case r.ForfeitedEpoch != 0:
		owner.ForfeitedEpoch.Store(r.ForfeitedEpoch)
	case r.Outcome != nil:
		owner.Record(r.ID.Slot, r.ID.Sequence, *r.Outcome)
		s.Uses.ApplyOutcome(owner.ID, r.Outcome)
	}
}

// SharedState is the memory state that both replicas of a volume have.
type SharedState struct {
	History  history.History
	Sessions []*session.Session
	record.FileStates
}

// Code implements codec.Message.
func (s *SharedState) Code(c *codec.Codec) {
	s.History.Code(c)
	for index := range codec.List(c, &s.Sessions, math.MaxInt32) {
		if codec.Optional(c, &s.Sessions[index]) {
			s.Sessions[index].Code(c)
		}
	}
	s.FileStates.Code(c)
}

// GetSharedState returns the state for a checkpoint or a new standby. It may run beside calls.
func (s *State) GetSharedState() SharedState {
	// Sessions first: a lock or mark whose session is missing then has records to replay.
	state := SharedState{History: s.History, Sessions: s.Sessions.List()}
	state.Locks, state.Marks, state.Uses = s.FileLocks.ListLocks(), s.Marks.List(), s.Uses.ListUses()
	return state
}

// SetSharedState replaces the memory state of a volume that is not serving.
func (s *State) SetSharedState(state *SharedState) error {
	if slices.Contains(state.Sessions, nil) {
		return codec.ErrMalformed
	}
	s.History, s.Sessions, s.FileLocks = state.History, session.NewTable(), filelock.NewTable()
	s.Marks.Reset()
	s.Uses.Clear()
	for _, restored := range state.Sessions {
		s.Sessions.Add(restored)
	}
	for _, held := range state.Locks {
		s.FileLocks.Restore(held)
	}
	for _, m := range state.Marks {
		s.Marks.ReplayRecord(m.Position, &record.Record{Mark: &m})
	}
	for _, use := range state.Uses {
		s.Uses.Apply(use)
	}
	return nil
}
