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
	// maxRoundingSize is the most that XFS's extent size hint can add at the two ends of an allocation.
	maxRoundingSize = 8 << 30
)

// OpenSpaceAccount precedes the first call. The pages that the owners got from an
// earlier process are not known, so it reserves all holes of their files.
func (m *Manager) OpenSpaceAccount() {
	m.space = reservation.NewAccount(m.Tree.GetDevice(), m.getAvailableSize, m.recallReservedPages)
	holeSizes := map[protocol.FileID]uint64{}
	for _, entry := range m.Uses.listEntries(record.UsePages) {
		if attributes, exists := m.readAttributes(entry.start.File); exists {
			holeSizes[entry.start.File] = attributes.Size - min(attributes.Size, 512*attributes.BlockCount)
		}
	}
	m.space.Inherit(holeSizes)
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
	if unanswered := m.Recalls.Start(recall.DirtyPages, file, m.getPageOwner(file)).Wait(deadline); len(unanswered) > 0 {
		m.Logger.Warn("a silent client keeps disk space for its stores to a mapping, so other calls can give ENOSPC",
			"inode", file.Inode, "session", unanswered[0], "remedy", "free space on the disk, or run `nelfs evict` for that client")
		return false
	}
	m.space.Release(file)
	return true
}

// releaseUnusedSpace releases the reservation of file if no live session can have dirty pages of it.
func (m *Manager) releaseUnusedSpace(file protocol.FileID) bool {
	return m.space.ReleaseIf(file, func() bool {
		owner := m.getPageOwner(file)
		return m.Sessions.Get(owner) == nil || !m.mayHaveDirtyPages(owner, file)
	})
}

// makeRoomForFault precedes a fault's claim of the pages. Only such a read may wait for a
// recall: its client drops the file's other pages without waiting for it.
func (m *Manager) makeRoomForFault(call *fscall.Call) {
	if length := call.Request.GetStorableLength(); length == 0 || length > maxFaultSize {
		return
	}
	holes, quotas, _ := m.listNeededHoles(call) // the read reports an error
	size := tree.SumSizes(holes)
	if size == 0 {
		return
	}
	hasWaited := false
	beforeWait := func() time.Time {
		call.PrepareClientWait()
		hasWaited = true
		return call.ClientWait.Deadline
	}
	if m.makeRoomInQuotas(quotas, size, beforeWait) && m.space.MakeRoom(size, beforeWait) {
		call.ClientWait.PendingSize = size
	}
	if hasWaited {
		call.ResumeWork()
	}
}

// listNeededHoles returns the holes that stores to the pages of a read can fill, and the quotas that those count against.
func (m *Manager) listNeededHoles(call *fscall.Call) (holes []tree.Extent, quotas []*reservation.Account, _ error) {
	request := call.Request
	length := request.Length
	if length == 0 { // the client has fetched the data ahead
		length = request.GetStorableLength()
	}
	if length == 0 {
		return nil, nil, nil
	}
	file, err := m.Tree.OpenFile(m.Resolver.GetBaseID(&request.Target), unix.O_RDONLY|unix.O_NOATIME)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	if err := file.Stat(); err != nil || request.Offset >= file.Attributes.Size {
		return nil, nil, err
	}
	length = min(length, protocol.MaxDataSize, file.Attributes.Size-request.Offset)
	if holes = m.Tree.ListNeededExtents(file, tree.Extent{Start: request.Offset, End: request.Offset + length}); len(holes) > 0 {
		quotas = m.listQuotaAccounts(file)
	}
	return holes, quotas, nil
}

// ReservePages follows a read into the page cache. It gives ENOSPC if the client may store to holes that do not fit.
func (m *Manager) ReservePages(call *fscall.Call) error {
	id, storableLength := m.Resolver.GetBaseID(&call.Request.Target), call.Request.GetStorableLength()
	if m.getPageOwner(id) == 0 || m.getOtherPageOwner(call, id) != 0 {
		return nil
	}
	holes, quotas, err := m.listNeededHoles(call)
	if err != nil {
		return err
	}
	spareSize := uint64(0)
	if storableLength > maxFaultSize {
		spareSize = readaheadSpareSize
	}
	if !m.space.Reserve(id, holes, spareSize, storableLength == 0 || call.ClientWait.PendingSize > 0, quotas...) {
		return unix.ENOSPC
	}
	return nil
}

// AdmitAllocation precedes a call's allocation of about size bytes, which counts until EndAllocation. If that could take the
// space of reserved pages, it postpones the call until their owners have written them back. getExactSize runs only on a nearly full disk.
func (m *Manager) AdmitAllocation(call *fscall.Call, size uint64, getExactSize func() uint64) error {
	wait := &call.ClientWait
	setPendingSize := func(size uint64) {
		m.space.BeginAllocation(size)
		m.space.EndAllocation(wait.PendingSize)
		wait.PendingSize = size
	}
	if setPendingSize(size); !m.space.IsShort(maxRoundingSize) {
		return nil
	}
	if setPendingSize(getExactSize()); wait.PendingSize <= wait.ReclaimedSize || !m.space.IsShort(0) {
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
		m.FreeSpeculativeSpace()
	}
}

// FreeSpeculativeSpace follows a write, under its file's lock. XFS may have allocated most of the free space beyond that
// file's end. It would free those blocks for a writeback, but not once a later write or truncation has moved the end.
func (m *Manager) FreeSpeculativeSpace() {
	if !m.space.IsShort(0) {
		return
	}
	if err := m.Tree.FreeSpeculativeBlocks(); err != nil {
		m.Logger.Warn("cannot free the disk space that stores to a mapping may need", "error", err,
			"remedy", "free space on the disk, and give the server CAP_SYS_ADMIN")
	}
}

// ConsumeReservation follows a writeback of the pages in written.
func (m *Manager) ConsumeReservation(file protocol.FileID, written tree.Extent) {
	m.space.Consume(file, written)
}
