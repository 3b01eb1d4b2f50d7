package pathwalk

import (
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// PredictionState is a prediction.
type PredictionState struct {
	Base       uint64
	Answers    map[inode.NameState]uint64
	Unverified map[uint64]protocol.Location
}

// Snapshot is what a successor needs of a ThreadState. Plans are only shortcuts, and are omitted.
type Snapshot struct {
	IsWalkingAgain   bool
	LastDirectory    uint64
	Prediction       PredictionState
	DeferredFailures []DeferredFailure
}

// Export returns the snapshot of s.
func (s *ThreadState) Export() Snapshot {
	p := &s.call.prediction
	exported := PredictionState{Base: p.base.GetID(), Answers: map[inode.NameState]uint64{}, Unverified: map[uint64]protocol.Location{}}
	for name, answer := range p.answers {
		exported.Answers[name.Export()] = answer.GetID()
	}
	for directory, location := range p.unverified {
		exported.Unverified[directory.ID] = location
	}
	return Snapshot{s.call.isWalkingAgain, s.call.lastDirectory.GetID(), exported, s.call.deferredFailures}
}

// Restore is the inverse of export.
func (s *ThreadState) Restore(snapshot Snapshot, nodes inode.Finder) {
	s.call = callState{
		isWalkingAgain: snapshot.IsWalkingAgain, lastDirectory: nodes.Find(snapshot.LastDirectory),
		prediction: importPrediction(&snapshot.Prediction, nodes), deferredFailures: snapshot.DeferredFailures,
	}
}

func importPrediction(state *PredictionState, nodes inode.Finder) prediction {
	p := prediction{base: nodes.Find(state.Base), unverified: map[*inode.Node]protocol.Location{}}
	if len(state.Answers) > 0 {
		p.answers = map[inode.EntryName]*inode.Node{}
	}
	for name, answer := range state.Answers {
		p.answers[nodes.FindName(name)] = nodes.Find(answer)
	}
	for directory, location := range state.Unverified {
		p.unverified[nodes.Find(directory)] = location
	}
	return p
}
