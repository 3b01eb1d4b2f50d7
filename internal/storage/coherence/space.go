package coherence

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/reservation"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The holes among an owner's pages have a reservation until they are written, or the owner has dropped
// the pages. An owner that has dropped them claims them again under the pages lock, so a Release
// under that lock ends no later reservation. See package reservation, and journal/mapped-space.md.

const (
	// maxFaultSize is the largest page. A larger read is the kernel's readahead, whose failure fails no fault.
	maxFaultSize = 64 << 10
	// readaheadSpareSize is the space that readahead leaves to faults.
	readaheadSpareSize = 1 << 20
)

// OpenSpaceAccount precedes the first call. The pages that the owners got from an
// earlier process are not known, so it reserves all holes of their files.
func (m *Manager) OpenSpaceAccount() {
	m.space = reservation.NewAccount(m.Tree.GetDevice(), m.getAvailableSize, m.recallReservedPages)
	for _, owner := range m.pageOwners.list() {
		if attributes, exists := m.readAttributes(owner.File); exists && owner.Session != record.PagesLost {
			m.space.Inherit(owner.File, attributes.Size-min(attributes.Size, 512*attributes.BlockCount))
		}
	}
}

// CloseSpaceAccount follows the last call.
func (m *Manager) CloseSpaceAccount() { m.space.Close() }

func (m *Manager) getAvailableSize() uint64 {
	usage, err := m.Tree.GetUsage()
	if err != nil { // the disk has failed, which the call's own system call reports
		return 0
	}
	return usage.AvailableBlockCount * usage.BlockSize
}

// recallReservedPages releases the reservation of file once its owner has written back and dropped its pages.
// It may run for a call of another volume.
func (m *Manager) recallReservedPages(file protocol.FileID, deadline time.Time) (isReleased bool) {
	if m.releaseUnusedSpace(file) {
		return true
	}
	lock := lockorder.MakePagesLock(file)
	m.Keys.Lock(lock)
	defer m.Keys.Unlock(lock)
	if unanswered := m.Recalls.Start(recall.DirtyPages, file, m.pageOwners.get(file)).Wait(deadline); len(unanswered) > 0 {
		return false
	}
	m.space.Release(file)
	return true
}

// releaseUnusedSpace releases the reservation of file if no live session can have dirty pages of it.
func (m *Manager) releaseUnusedSpace(file protocol.FileID) bool {
	return m.space.ReleaseIf(file, func() bool {
		owner := record.PageOwner{File: file, Session: m.pageOwners.get(file)}
		return m.Sessions.Get(owner.Session) == nil || !m.mayHaveDirtyPages(owner)
	})
}

// makeRoomForFault precedes a fault's claim of the pages. Only such a read may wait for a
// recall: its client drops the file's other pages without waiting for it.
func (m *Manager) makeRoomForFault(call *fscall.Call) {
	size := call.Request.GetStorableLength()
	if size == 0 || size > maxFaultSize {
		return
	}
	hasWaited := false
	hasRoom := m.space.MakeRoom(size, func() time.Time {
		call.PrepareClientWait()
		hasWaited = true
		return call.ClientWait.Deadline
	})
	if hasRoom {
		call.ClientWait.PendingSize = size
	}
	if hasWaited {
		call.ResumeWork()
	}
}

// ReservePages follows a read into the page cache. It gives ENOSPC if the client may store to holes that do not fit.
func (m *Manager) ReservePages(call *fscall.Call) error {
	request := call.Request
	id, storableLength := m.Resolver.GetBaseID(&request.Target), request.GetStorableLength()
	length := request.Length
	if length == 0 { // the client has fetched the data ahead
		length = min(storableLength, protocol.MaxDataSize)
	}
	if length == 0 || m.pageOwners.get(id) == 0 || m.getOtherPageOwner(call, id) != 0 {
		return nil
	}
	file, err := m.Tree.OpenFile(id, unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := file.Stat(); err != nil || request.Offset >= file.Attributes.Size {
		return err
	}
	holes, _ := file.ListHoles(tree.Extent{Start: request.Offset, End: request.Offset + min(length, file.Attributes.Size-request.Offset)})
	spareSize := uint64(0)
	if storableLength > maxFaultSize {
		spareSize = readaheadSpareSize
	}
	if !m.space.Reserve(id, holes, spareSize, storableLength == 0 || call.ClientWait.PendingSize > 0) {
		return unix.ENOSPC
	}
	return nil
}

// AdmitAllocation precedes a call's allocation of at most size bytes, which counts until EndAllocation. If that could take the
// space of reserved pages, it postpones the call until their owners have written them back. getExactSize runs only then.
func (m *Manager) AdmitAllocation(call *fscall.Call, size uint64, getExactSize func() uint64) error {
	wait := &call.ClientWait
	setPendingSize := func(size uint64) {
		m.space.BeginAllocation(size)
		m.space.EndAllocation(wait.PendingSize)
		wait.PendingSize = size
	}
	if setPendingSize(size); !m.space.IsShort() {
		return nil
	}
	if setPendingSize(min(size, getExactSize())); wait.PendingSize <= wait.ReclaimedSize || !m.space.IsShort() {
		return nil
	}
	return call.Postpone(func() error {
		call.UnlockPages(m.Keys)
		call.PrepareClientWait()
		defer call.ResumeWork()
		if !m.space.Reclaim(wait.Deadline) {
			return unix.ENOSPC
		}
		wait.ReclaimedSize = wait.PendingSize
		return nil
	})
}

// EndAllocation follows AdmitAllocation and PreparePageRead, once the call has its blocks or has failed. It may be repeated.
func (m *Manager) EndAllocation(call *fscall.Call) {
	if wait := &call.ClientWait; wait.PendingSize > 0 {
		m.space.EndAllocation(wait.PendingSize)
		wait.PendingSize, wait.ReclaimedSize = 0, 0
	}
}

// ConsumeReservation follows a writeback of the pages in written.
func (m *Manager) ConsumeReservation(file protocol.FileID, written tree.Extent) {
	m.space.Consume(file, written)
}
