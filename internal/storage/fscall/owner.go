package fscall

import (
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/tree"
)

// Root in a user namespace overrides the modes of the files whose owner and group that namespace maps. The server
// cannot verify a map, so it grants that only on the files with the caller's own uid and gid. See journal/user-namespaces.md.
//
// Invariant: a thread has those capabilities only for a system call that checks the mode of no other file, or after
// the caller has passed the checks of the other files without them.

// GetOwnerCapabilities returns the capabilities that the caller claims on its own files. It follows LoadUser.
func (c *Call) GetOwnerCapabilities() uint32 {
	if c.Request.Handle != nil { // its open has made the checks
		return 0
	}
	return c.User.Granted.OwnerCapabilities // which a squashed root lacks
}

// IsOwnFile reports whether file, whose attributes are current, has the caller's uid and gid.
func (c *Call) IsOwnFile(file *tree.File) bool {
	return file.Attributes.UID == c.User.Granted.UID && file.Attributes.GID == c.Request.Caller.GID
}

// RunAsOwner runs action inside RunAsUser, with GetOwnerCapabilities if file is the caller's own. action must check no other file's mode.
func (c *Call) RunAsOwner(file *tree.File, action func() error) error {
	capabilities := c.GetOwnerCapabilities()
	if capabilities == 0 {
		return action()
	}
	if current := *file; current.Stat() != nil || !c.IsOwnFile(&current) {
		capabilities = 0
	}
	return identity.RunWithModeCapabilities(capabilities, action)
}
