package pagecache

import (
	"cmp"
	"math"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A drop skips the pages of a claim in progress, so a recall that the server sent after the grant voids that claim.
// One from before the grant must not: a void claim leaves a hold, whose recall would meet the next claim, and so on.
// The reply has the number of the last recall before its grant.

// unnumberedRecall stands for a drop that no recall of the server has asked for. It voids every claim.
const unnumberedRecall = math.MaxUint64

// dropHistory is the drops of a node's pages that have begun. filePages.mu guards it.
type dropHistory struct {
	numberedCount, unnumberedCount uint64
	lastNumber                     uint64
}

// add takes zero for a recall whose number an earlier drop has taken.
func (h *dropHistory) add(recallNumber uint64) {
	if recallNumber == 0 || recallNumber == unnumberedRecall {
		h.unnumberedCount++
	} else {
		h.numberedCount, h.lastNumber = h.numberedCount+1, recallNumber
	}
}

// precedesGrant reports whether each drop since earlier is for a recall up to grantNumber.
func (h *dropHistory) precedesGrant(earlier dropHistory, grantNumber uint64) bool {
	return h.unnumberedCount == earlier.unnumberedCount && (h.numberedCount == earlier.numberedCount || h.lastNumber <= grantNumber)
}

// NotePageRecall implements recalls.PageClaimer. It leaves the node the highest number that no drop has taken.
func (m *Manager) NotePageRecall(file protocol.FileID, number uint64) {
	m.nodes.Lock()
	defer m.nodes.Unlock()
	if cached := m.nodes.FindFileLocked(file); cached != nil {
		getFile(cached).pageRecallNumber.Store(max(getFile(cached).pageRecallNumber.Load(), cmp.Or(number, unnumberedRecall)))
	}
}
