package readpath

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// readKnownPath executes a lookup, access or open, if at most the last
// component of its path is outside the cache.
func (r *Reader) readKnownPath(call *fscall.Call, base *tree.File) error {
	if op := call.Request.Op; op != protocol.OpLookup && op != protocol.OpAccess && op != protocol.OpOpen || call.Request.Caller.OwnerCapabilities != 0 {
		return resolve.ErrUnknownPath
	}
	if err := call.LoadUser(); err != nil {
		return err
	}
	user := call.User.Granted
	var storage resolve.PathStorage
	known, err := r.Resolver.FindKnownPath(call, base, &storage)
	if err != nil {
		return err
	}
	p := &known
	if fscall.HasManyGroups(&user) { // the last file's groups are known only between the two checks
		return r.readLastComponent(call, p)
	}
	return identity.RunAs(user, func() error { return r.readLastComponent(call, p) })
}

func (r *Reader) readLastComponent(call *fscall.Call, p *resolve.KnownPath) error {
	nameLock := lockorder.MakeNameLock(p.Last.Parent, p.Last.Name, keylock.Read)
	r.Keys.Lock(nameLock)
	defer r.Keys.Unlock(nameLock)
	var file tree.File
	err := p.RunAsUser(call, func() (err error) {
		file, err = r.Tree.FindByPath(p.Base, p.GetPathToLast())
		return err
	})
	if errors.Is(err, unix.ENOENT) && p.IsCurrent() {
		call.Reply.Entries = p.Entries
		return err
	}
	if err != nil || !p.IsComplete() || !p.IsCurrent() {
		return resolve.ErrUnknownPath
	}

	inodeLock, err := r.View.LockForWalk(call, file.ID)
	if err != nil {
		return err
	}
	defer r.Keys.Unlock(inodeLock)
	if r.View.Stat(&file) != nil || file.Attributes.GetType() == unix.S_IFLNK {
		return resolve.ErrUnknownPath
	}
	var checkErr error
	if call.Request.Op != protocol.OpLookup {
		err = p.AddGroups(call, &file)
		checkErr = p.RunAsUser(call, func() error { return r.inspectTarget(call, &file, false) })
	}
	if err != nil || errors.Is(checkErr, resolve.ErrUnknownPath) || !p.IsCurrent() {
		return resolve.ErrUnknownPath
	}
	call.Reply.Entries = p.Entries
	if err := call.AddEntry(&file); err != nil {
		return err
	}
	if checkErr == nil && call.Request.Op == protocol.OpOpen {
		r.Coherence.IssueHandle(call, file.ID, file.Attributes.IsDirectory(), call.User.Granted)
	}
	return checkErr
}
