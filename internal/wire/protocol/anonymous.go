package protocol

// AnonymousID is the uid and gid of a squashed root. It needs no passwd entry.
const AnonymousID = 65534

// IsAnonymous reports whether c, the opener of a handle, is a squashed root.
func (c *Credentials) IsAnonymous() bool {
	return c.UID == AnonymousID && c.GID == AnonymousID && len(c.Groups) == 0
}
