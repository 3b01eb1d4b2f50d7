package coherence

import (
	"slices"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// drainReleases waits for the closes that have returned in sessions, which FUSE
// reports asynchronously. A call asks each session once.
func (m *Manager) drainReleases(call *fscall.Call, sessions []uint64) {
	state := &call.ClientWait
	sessions = call.SelectUndrained(sessions)
	if state.DrainedSessions == nil {
		state.DrainedSessions = map[uint64]bool{}
	}
	for _, id := range sessions {
		state.DrainedSessions[id] = true
	}
	batch := m.Recalls.Start(recall.Releases, protocol.FileID{}, sessions...)
	state.SilentSessions = append(state.SilentSessions, call.WaitForRecalls(batch)...)
}

// waitForReassertions waits until sessions, which drainReleases has asked, have reasserted their holds. A client that has
// reconnected answers a drain while its previous connection's holds still count, and those include files that it has closed.
// The wait needs its timeout: a reassertion ends after the client's retransmitted mutations, which may be waiting here.
func (m *Manager) waitForReassertions(call *fscall.Call, sessions []uint64) {
	isSilent := func(id uint64) bool { return slices.Contains(call.ClientWait.SilentSessions, id) }
	reassertions := m.Holds.ListReassertions(sessions)
	if len(reassertions) == 0 || slices.ContainsFunc(sessions, isSilent) { // a silent session keeps its holds, which decides the call
		return
	}
	call.PrepareClientWait()
	defer call.ResumeWork()
	m.Recalls.WaitForReassertions(reassertions, call.ClientWait.Deadline)
}
