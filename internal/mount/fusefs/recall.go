package fusefs

import (
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/mount/upcall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The client detects these interfaces at run time, so a missing method would silently lose its recalls.
var _ interface {
	recalls.Kernel
	recalls.Refresher
	recalls.PageClaimer
	recalls.CleanPageDropper
	client.PathFinder
} = (*fileSystem)(nil)

// DrainReleases implements recalls.Kernel.
func (fs *fileSystem) DrainReleases() {
	fs.device.DrainReleases()
	fs.locks.RetryUnlocks()
	fs.threads.VisitWaiting(func(_ uint32, _ *upcall.Thread, state *threadState) { fs.walker.ReleaseOpenHolds(&state.walk) })
}

// EvictFiles implements recalls.Kernel.
func (fs *fileSystem) EvictFiles(files []protocol.FileID) {
	fs.device.Prune(fs.nodes.MarkUnlinked(files))
}

// RefreshFiles implements recalls.Refresher.
func (fs *fileSystem) RefreshFiles(files []protocol.FileID) {
	for _, file := range files {
		if directory := fs.pages.RefreshFile(file); directory != nil {
			fs.dentries.FollowMove(directory)
		}
	}
}

// RefreshAll implements recalls.Refresher.
func (fs *fileSystem) RefreshAll() { fs.pages.RefreshAllFiles(fs.dentries.RepairAllDentries) }

// NoteRecalledSize implements recalls.Refresher.
func (fs *fileSystem) NoteRecalledSize(file protocol.FileID, size uint64) {
	fs.pages.NoteRecalledSize(file, size)
}

// DropPages implements recalls.Kernel.
func (fs *fileSystem) DropPages(files []protocol.FileID) { fs.pages.DropPages(files) }

// DropCleanPages implements recalls.CleanPageDropper.
func (fs *fileSystem) DropCleanPages(files []protocol.FileID) { fs.pages.DropCleanPages(files) }

// NotePageRecall implements recalls.PageClaimer.
func (fs *fileSystem) NotePageRecall(file protocol.FileID, number uint64) {
	fs.pages.NotePageRecall(file, number)
}

// WriteBackStores implements recalls.PageClaimer.
func (fs *fileSystem) WriteBackStores(files []protocol.FileID) { fs.pages.WriteBackStores(files) }

// FindPath implements client.PathFinder.
func (fs *fileSystem) FindPath(file protocol.FileID) (string, bool) {
	return fs.server.FindPath(file)
}
