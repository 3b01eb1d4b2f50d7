package recalls

import "nelmark.example/nelfs/internal/wire/protocol"

// Kernel is the user of a session's holds. Its methods run on background
// goroutines, and may block and make calls.
type Kernel interface {
	// EvictFiles is told of files that lost their last name. Each should be
	// released as soon as nothing uses it, so that the server frees its space.
	EvictFiles(files []protocol.FileID)
	// DropPages invalidates the files' cached pages and sizes.
	DropPages(files []protocol.FileID)
	// DrainReleases returns once every close that has returned to a program has
	// released its holds and locks.
	DrainReleases()
}

// Refresher is a Kernel that caches the sizes of files or the locations of directories.
type Refresher interface {
	// RefreshFiles is told of files that another client has resized, and of
	// directories that it has moved or removed.
	RefreshFiles(files []protocol.FileID)
	// NoteRecalledSize precedes RefreshFiles and every later reply, and gets zero for an
	// unknown size. It runs under the session's lock, so it must not block or use the session.
	NoteRecalledSize(file protocol.FileID, size uint64)
	// RefreshAll follows each new connection, since recalls may have been lost.
	RefreshAll()
}

// PageClaimer is a Kernel that makes reads with FlagExclusive.
type PageClaimer interface {
	// NotePageRecall precedes the DropPages for a recall, whose number may be zero.
	// It runs under the session's lock, so it must not block or use the session.
	NotePageRecall(file protocol.FileID, number uint64)
	// WriteBackStores writes the files' dirty pages back, and keeps them.
	WriteBackStores(files []protocol.FileID)
}

// CleanPageDropper is a Kernel whose DropPages can wait for the server.
type CleanPageDropper interface {
	// DropCleanPages follows a DropPages that is queued or running after the end of the
	// page lease. It drops the pages that may become stale, and does not wait for the server.
	DropCleanPages(files []protocol.FileID)
}

// NoKernel ignores every recall.
type NoKernel struct{}

// EvictFiles implements Kernel.
func (NoKernel) EvictFiles([]protocol.FileID) {}

// DropPages implements Kernel.
func (NoKernel) DropPages([]protocol.FileID) {}

// DrainReleases implements Kernel.
func (NoKernel) DrainReleases() {}

func deliverRecall(kernel Kernel, kind protocol.HoldSet, files []protocol.FileID) {
	switch kind {
	case protocol.HoldReference:
		kernel.EvictFiles(files)
	case protocol.HoldPages:
		kernel.DropPages(files)
	case cleanPagesKind:
		if dropper, ok := kernel.(CleanPageDropper); ok {
			dropper.DropCleanPages(files)
		}
	case protocol.RecallRefresh:
		if refresher, ok := kernel.(Refresher); ok {
			refresher.RefreshFiles(files)
		}
	case protocol.RecallStores:
		if claimer, ok := kernel.(PageClaimer); ok {
			claimer.WriteBackStores(files)
		}
	default:
		kernel.DrainReleases()
	}
}
