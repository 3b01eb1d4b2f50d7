package fscall

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// LoadUser sets User from the user database. Each use of the tree starts with it, so it also calls ResumeWork.
func (c *Call) LoadUser() error {
	c.ResumeWork()
	user, err := c.ResolveUser(c.Request)
	if err == nil {
		c.userStorage = user
		c.User = &c.userStorage
	}
	return err
}

// RunAsUser runs action, which changes nothing, as the caller. If the database
// dropped some of the caller's IDs, it first runs with all of them, and a
// denial there counts too: a group can deny access (mode 0604).
func (c *Call) RunAsUser(action func(isFinal bool) error) error {
	if err := c.LoadUser(); err != nil {
		return err
	}
	if check := action; c.OwnerCapabilities != 0 {
		action = func(isFinal bool) error {
			return identity.RunWithModeCapabilities(c.OwnerCapabilities, func() error { return check(isFinal) })
		}
	}
	if c.User.Claimed != nil && c.mayDependOnDroppedIDs() {
		return c.runBothPasses(action)
	}
	return identity.RunAs(SelectGroups(c.User.Granted, c.RelevantGroups), func() error { return action(true) })
}

// CheckAsUser is RunAsUser for a check that has no results.
func (c *Call) CheckAsUser(check func() error) error {
	return c.RunAsUser(func(bool) error { return check() })
}

// AsksForWriting reports whether request is an OpOpen or OpAccess for writing.
func AsksForWriting(request *protocol.Request) bool {
	return request.Op == protocol.OpAccess && request.Mode&unix.W_OK != 0 || request.Op == protocol.OpOpen && GetOpenAccess(request)&unix.W_OK != 0
}

// CheckWritable follows the permission check of an OpOpen or OpAccess. As on a read-only mount, a FIFO, socket or device stays writable.
func (c *Call) CheckWritable(file *tree.File) error {
	if fileType := file.Attributes.GetType(); c.User.IsReadOnly && AsksForWriting(c.Request) && (fileType == unix.S_IFREG || fileType == unix.S_IFDIR || fileType == unix.S_IFLNK) {
		return unix.EROFS
	}
	return nil
}

// RequireHandle checks that the call has a handle with any of the bits in access.
func (c *Call) RequireHandle(access uint32) error {
	if !HasHandle(c.Request, access) {
		return unix.EBADF
	}
	return nil
}

// CheckOpener repeats the open's permission check if its opener has lost IDs.
// As on a local disk, a change to the file's own permissions does not matter.
func (c *Call) CheckOpener(file *tree.File) error {
	if err := c.LoadUser(); err != nil || !c.User.HasShrunk {
		return err
	}
	return c.CheckAsUser(func() error { return file.CheckAccess(c.Request.Handle.Access) })
}
