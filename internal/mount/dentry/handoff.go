package dentry

import (
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// RenameState is a RenameLookups.
type RenameState struct {
	Names []inode.NameState
	Files []protocol.FileID
}

// Export returns what a successor needs of s.
func (s *CallState) Export() (rename RenameState, movedDirectoryID uint64) {
	rename.Files = s.renameLookups.files
	for _, name := range s.renameLookups.names {
		rename.Names = append(rename.Names, name.Export())
	}
	return rename, s.movedDirectory.GetID()
}

// Restore is the inverse of export.
func (s *CallState) Restore(rename RenameState, movedDirectoryID uint64, nodes inode.Finder) {
	*s = CallState{renameLookups: RenameLookups{files: rename.Files}, movedDirectory: nodes.Find(movedDirectoryID)}
	for _, name := range rename.Names {
		s.renameLookups.names = append(s.renameLookups.names, nodes.FindName(name))
	}
}

// AdoptDentries rebuilds what the predecessor knew of the imported nodes' dentries. It must precede
// the first upcall, since a lookup protects a mount on a file only if a scan has found it.
func (t *Tracker) AdoptDentries() {
	t.ScanAttachments()
	t.dueScanCount.Store(scansAfterHint) // for a mount in progress, and for the watches
}
