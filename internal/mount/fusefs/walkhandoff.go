package fusefs

import "nelmark.example/nelfs/internal/wire/protocol"

// PredictionState is a prediction.
type PredictionState struct {
	Base       uint64
	Answers    map[NameState]uint64
	Unverified map[uint64]protocol.Location
}

// walkSnapshot is what a successor needs of a walkState. Plans are only shortcuts, and are omitted.
type walkSnapshot struct {
	IsWalkingAgain   bool
	LastDirectory    uint64
	Prediction       PredictionState
	DeferredFailures []deferredFailure
}

// export returns the snapshot of s.
func (s *walkState) export() walkSnapshot {
	p := &s.call.prediction
	exported := PredictionState{Base: p.base.getID(), Answers: map[NameState]uint64{}, Unverified: map[uint64]protocol.Location{}}
	for name, answer := range p.answers {
		exported.Answers[name.export()] = answer.getID()
	}
	for directory, location := range p.unverified {
		exported.Unverified[directory.id] = location
	}
	return walkSnapshot{s.call.isWalkingAgain, s.call.lastDirectory.getID(), exported, s.call.deferredFailures}
}

// restore is the inverse of export.
func (s *walkState) restore(snapshot walkSnapshot, nodes nodeFinder) {
	s.call = walkCallState{
		isWalkingAgain: snapshot.IsWalkingAgain, lastDirectory: nodes.find(snapshot.LastDirectory),
		prediction: importPrediction(&snapshot.Prediction, nodes), deferredFailures: snapshot.DeferredFailures,
	}
}

func importPrediction(state *PredictionState, nodes nodeFinder) prediction {
	p := prediction{base: nodes.find(state.Base), unverified: map[*node]protocol.Location{}}
	if len(state.Answers) > 0 {
		p.answers = map[entryName]*node{}
	}
	for name, answer := range state.Answers {
		p.answers[nodes.findName(name)] = nodes.find(answer)
	}
	for directory, location := range state.Unverified {
		p.unverified[nodes.find(directory)] = location
	}
	return p
}
