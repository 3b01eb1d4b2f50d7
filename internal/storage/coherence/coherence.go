// Package coherence keeps what one client's kernel has of a file consistent with the calls of all
// others: its pages, its size, a directory's location, ETXTBSY, and byte-range locks. It decides
// what to recall from whom; package recall delivers that. See journal/coherence.md.
//
// Invariants:
//   - At most one session owns a file's pages, and only that one may have dirty ones.
//   - A mutation returns only after the clients that it has made stale were told.
//   - Holds and recalls are volatile. What must outlast a restart is logged first (UseTable).
//
// Lock order: that of package lockorder. A call finds its conflicts under its inode locks, and
// then waits for the other clients without those and its slot; it keeps only the pages lock.
package coherence

import (
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/hold"
	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/reservation"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Manager keeps the clients of one serving volume coherent.
type Manager struct {
	Uses      *UseTable
	Sessions  *session.Table
	Holds     *hold.Table
	Recalls   *recall.Table
	FileLocks *filelock.Table
	Keys      *keylock.Table
	Tree      *tree.Tree
	View      *visibility.View
	Resolver  *resolve.Resolver
	Records   *recordlog.Log
	Lifecycle *lifecycle.State
	Logger    *slog.Logger
	// StartTime is when this process or primary began to serve, by the clock of the files' times.
	StartTime protocol.Timestamp

	endedOwners   sync.Map // endedOwner by session ID
	resizes       resizeTable
	lockPositions lockPositions
	space         *reservation.Account
	quotaAccounts sync.Map // a *reservation.Account for each tree.Quota
}

// RunSweeper forgets the owners that have released their pages, the uses of programs that have ended, and acknowledged refreshes.
func (m *Manager) RunSweeper() {
	for m.Lifecycle.WaitForSignal(nil, time.After(ownerSweepInterval)) {
		m.forgetEndedOwners()
		m.SweepRefreshLog()
		for _, file := range m.space.ListFiles() {
			m.releaseUnusedSpace(file)
		}
		for _, entry := range m.Uses.listEntries(record.UseExecution, record.UseWriting) {
			m.endFinishedUses(entry.start.Kind, entry.start.File)
		}
		for _, entry := range m.Uses.listEntries(record.UseLostPages) {
			_ = m.checkLostPages(entry.start.File) // which may forget the loss
		}
		for _, entry := range m.Uses.listEntries(record.UsePages) {
			owner := entry.start
			hasPages := func() bool { return m.Holds.MayHold(owner.Session, owner.File, protocol.HoldPages) }
			if hasPages() {
				continue
			}
			if m.Sessions.Get(owner.Session) == nil && time.Since(m.getOwnerEndTime(owner.Session)) < endedOwnerRetention {
				continue
			}
			lock := lockorder.MakePagesLock(owner.File)
			m.Keys.Lock(lock)
			if m.getPageOwner(owner.File) == owner.Session && !hasPages() {
				_ = m.endPageOwnership(owner.File) // an error has stopped the volume
			}
			m.Keys.Unlock(lock)
		}
	}
}

// predatesStart reports whether a client may have got the file from the previous process or primary.
func (m *Manager) predatesStart(attributes *protocol.Attributes) bool {
	return attributes.BirthTime.Compare(m.StartTime) <= 0
}

// readAttributes stats the file id for the server's own decisions. It checks no permission.
func (m *Manager) readAttributes(id protocol.FileID) (attributes protocol.Attributes, exists bool) {
	file, err := m.Tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return attributes, false
	}
	defer file.Close()
	err = file.Stat()
	return file.Attributes, err == nil
}
