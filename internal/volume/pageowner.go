package volume

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/protocol"
)

const (
	// ownerTimeout is how long a call waits for an absent owner. It fails before its client gives up.
	ownerTimeout       = 20 * time.Second
	ownerPollInterval  = 50 * time.Millisecond
	ownerSweepInterval = 10 * time.Second
)

// pageOwner is the session that may have dirty pages of a file. A page lease
// cannot take those away: a paused client would write them back later, over
// other clients' writes. So, like a lock, ownership is logged, and ends only
// when its client gives the pages up or its session ends.
type pageOwner struct {
	file    protocol.FileID
	session uint64 // zero in a record that ends the ownership
}

func (o *pageOwner) Code(c *codec.Codec) {
	o.file.Code(c)
	codec.Unsigned(c, &o.session)
}

// pageOwners changes for a file only under its pages lock.
type pageOwners struct {
	sessions sync.Map // by protocol.FileID
}

func (t *pageOwners) apply(owner pageOwner) {
	if owner.session == 0 {
		t.sessions.Delete(owner.file)
	} else {
		t.sessions.Store(owner.file, owner.session)
	}
}

func (t *pageOwners) get(file protocol.FileID) uint64 {
	value, _ := t.sessions.Load(file)
	session, _ := value.(uint64)
	return session
}

func (t *pageOwners) list() (owners []pageOwner) {
	for key := range t.sessions.Range {
		file, _ := key.(protocol.FileID)
		owners = append(owners, pageOwner{file, t.get(file)})
	}
	return slices.DeleteFunc(owners, func(owner pageOwner) bool { return owner.session == 0 })
}

// evictPageOwner ends another session's ownership of file, whose pages lock is held.
func (v *Volume) evictPageOwner(call *Call, file protocol.FileID, deadline time.Time) error {
	owner := v.pageOwners.get(file)
	if owner == 0 || owner == call.Session.ID {
		return nil
	}
	call.BeforeClientWait()
	for v.mayHaveDirtyPages(pageOwner{file, owner}) {
		// A client that gave up on an unanswered call would fail its calls to other files too.
		if time.Now().After(deadline) || call.Request.Op.IsMutation() && v.admissions.isLate(call) {
			return unix.ETIMEDOUT
		}
		if account := v.holds.GetAccount(owner); account != nil && account.RecallPages(file) {
			break
		}
		if !v.waitFor(nil, time.After(ownerPollInterval)) {
			return v.Err()
		}
	}
	return v.endPageOwnership(file)
}

// mayHaveDirtyPages relies on a writable mapping keeping its file open for writing.
func (v *Volume) mayHaveDirtyPages(owner pageOwner) bool {
	return v.holds.MayHold(owner.session, owner.file, protocol.HoldWrite)
}

// endPageOwnership needs no flush: whatever depends on it comes later in the log.
func (v *Volume) endPageOwnership(file protocol.FileID) error {
	r := &record{pageOwner: &pageOwner{file: file}}
	return v.logRecord(r, func(uint64) error {
		v.applyToSessions(r)
		return nil
	})
}

// runOwnerSweeper forgets the owners that have released their pages.
func (v *Volume) runOwnerSweeper() {
	for v.waitFor(nil, time.After(ownerSweepInterval)) {
		for _, owner := range v.pageOwners.list() {
			hasPages := func() bool { return v.holds.MayHold(owner.session, owner.file, protocol.HoldPages) }
			if hasPages() {
				continue
			}
			lock := makePagesLock(owner.file)
			v.keys.Lock(lock)
			if v.pageOwners.get(owner.file) == owner.session && !hasPages() {
				_ = v.endPageOwnership(owner.file) // an error has stopped the volume
			}
			v.keys.Unlock(lock)
		}
	}
}
