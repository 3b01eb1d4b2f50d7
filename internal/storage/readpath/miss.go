package readpath

import (
	"errors"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
)

// Most names that the kernel has not cached are absent. Looking one up may block, and giving a thread the user's credentials for that takes a quarter
// of the call. So the two steps of the kernel's own walk are separate here: TryRead checks the search permission, and the lookup runs with privilege.

// checkSearch sets call.SearchedDirectory if the user can search all directories of path.
func (w *Workspace) checkSearch(call *fscall.Call, user *fscall.User, path *namedPath) {
	if user.Claimed != nil {
		return
	}
	toLast := path.GetPathToLast()
	w.searchPath = append(append(w.searchPath[:0], toLast[:len(toLast)-len(path.Last.Name)]...), '.')
	fd, errno := w.checker.OpenPath(&user.Granted, path.Base.FD, unsafe.String(&w.searchPath[0], len(w.searchPath)))
	if errno == 0 && w.closeAtPath(fd, path) {
		call.SearchedDirectory = path.Last.Parent
	}
}

// readAbsentName completes a call whose next name is absent from its SearchedDirectory. Otherwise it returns false, and has no effect.
func (r *Reader) readAbsentName(call *fscall.Call, base *tree.File) (isAbsent bool) {
	var storage resolve.PathStorage
	// TryRead has refreshed the watch.
	p, isKnown := r.Resolver.TryFindKnownPath(base, call.Request.Target.Path, r.Watch.GetGeneration(), &storage, call.EntryStorage)
	if !isKnown || p.Last.Parent != call.SearchedDirectory {
		return false
	}
	nameLock := lockorder.MakeNameLock(p.Last.Parent, p.Last.Name, keylock.Read)
	r.Keys.Lock(nameLock)
	defer r.Keys.Unlock(nameLock)
	_, err := r.Tree.FindByPath(base, p.GetPathToLast())
	if isAbsent = errors.Is(err, unix.ENOENT) && p.IsCurrent(); isAbsent {
		call.Reply.Entries = p.Entries
	}
	return isAbsent
}
