package coherence

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A mount writes its pages back before an unlock. If its session ends under a write lock, its
// program may have reported a change whose stores are lost, as SQLite does when only the unlock fails.
// On one machine, shared memory is lost only with all of its users, and programs rely on that: they
// keep a lock while they use it, and rebuild it if they find none.
//
// Invariant: after such a loss, no page of the file is read until it has been without any lock.

// MarkLostPages logs the files whose stores are lost with the session ended, which has stopped making calls. It must
// precede the record of that end.
func (m *Manager) MarkLostPages(ended *session.Session) error {
	if ended.HasHadPages.Load() {
		m.endedOwners.Store(ended.ID, endedOwner{ended.Identity, time.Now()})
	}
	if m.FileLocks.CountLocks(ended.ID) == 0 {
		return nil
	}
	isOwnWriteLock := func(held filelock.Held) bool { return held.Session == ended.ID && held.Lock.Type == protocol.WriteLock }
	for _, entry := range m.Uses.listEntries(record.UsePages) {
		owner := entry.start
		if owner.Session != ended.ID || !m.mayHaveDirtyPages(ended.ID, owner.File) || !m.Holds.MayHold(ended.ID, owner.File, protocol.HoldPages) ||
			!slices.ContainsFunc(m.FileLocks.ListFileLocks(owner.File), isOwnWriteLock) {
			continue
		}
		m.Logger.Error("a session has ended with stores that its write lock covered; faults on the file give SIGBUS until it has no lock",
			"host", ended.Host, "inode", owner.File.Inode, "remedy", "restart the programs that `nelfs locks` lists for the file")
		if err := m.Records.ApplyUnflushed(&record.Record{Use: &record.Use{Kind: record.UseLostPages, File: owner.File}}); err != nil {
			return err
		}
	}
	return nil
}

// HasLostPages reports whether checkLostPages may fail. It never waits.
func (m *Manager) HasLostPages(file protocol.FileID) bool {
	return m.Uses.findEntry(record.UseLostPages, file) != nil
}

// checkLostPages gives EIO while file has lost pages and a lock, and forgets the loss once it has no lock.
// It precedes each page read and each new lock.
func (m *Manager) checkLostPages(file protocol.FileID) error {
	if !m.HasLostPages(file) {
		return nil
	}
	if len(m.FileLocks.ListFileLocks(file)) > 0 {
		return unix.EIO
	}
	return m.logEnd(record.Use{Kind: record.UseLostPages, File: file})
}
