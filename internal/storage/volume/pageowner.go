package volume

import (
	"slices"
	"sync"
	"time"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const ownerSweepInterval = 10 * time.Second

// pageOwners changes for a file only under its pages lock.
type pageOwners struct {
	sessions sync.Map // by protocol.FileID
}

func (t *pageOwners) apply(owner record.PageOwner) {
	if owner.Session == 0 {
		t.sessions.Delete(owner.File)
	} else {
		t.sessions.Store(owner.File, owner.Session)
	}
}

func (t *pageOwners) get(file protocol.FileID) uint64 {
	value, _ := t.sessions.Load(file)
	session, _ := value.(uint64)
	return session
}

func (t *pageOwners) list() (owners []record.PageOwner) {
	for key := range t.sessions.Range {
		file, _ := key.(protocol.FileID)
		owners = append(owners, record.PageOwner{File: file, Session: t.get(file)})
	}
	return slices.DeleteFunc(owners, func(owner record.PageOwner) bool { return owner.Session == 0 })
}

// getOtherPageOwner returns zero if file has no owner, or the call's session is the owner.
func (v *Volume) getOtherPageOwner(call *Call, file protocol.FileID) uint64 {
	if owner := v.pageOwners.get(file); owner != call.Session.ID {
		return owner
	}
	return 0
}

// mayHaveDirtyPages relies on a writable mapping keeping its file open for writing.
func (v *Volume) mayHaveDirtyPages(owner record.PageOwner) bool {
	return v.holds.MayHold(owner.Session, owner.File, protocol.HoldWrite)
}

// endPageOwnership needs no flush: whatever depends on it comes later in the log.
func (v *Volume) endPageOwnership(file protocol.FileID) error {
	return v.applyUnflushed(&record.Record{PageOwner: &record.PageOwner{File: file}})
}

// applyUnflushed logs and applies a record, and does not wait until it is durable.
func (v *Volume) applyUnflushed(r *record.Record) error {
	return v.logRecord(r, func(uint64) error {
		v.applyToSessions(r)
		return nil
	})
}

// runOwnerSweeper forgets the owners that have released their pages, the uses of programs that have ended, and acknowledged refreshes.
func (v *Volume) runOwnerSweeper() {
	for v.waitFor(nil, time.After(ownerSweepInterval)) {
		v.sweepRefreshLog()
		for _, key := range v.programUses.listKeys() {
			v.endFinishedUses(key.use, key.file)
		}
		for _, owner := range v.pageOwners.list() {
			hasPages := func() bool { return v.holds.MayHold(owner.Session, owner.File, protocol.HoldPages) }
			if hasPages() {
				continue
			}
			lock := makePagesLock(owner.File)
			v.keys.Lock(lock)
			if v.pageOwners.get(owner.File) == owner.Session && !hasPages() {
				_ = v.endPageOwnership(owner.File) // an error has stopped the volume
			}
			v.keys.Unlock(lock)
		}
	}
}
