package fusefs

import "github.com/hanwen/go-fuse/v2/fuse"

// A descriptor has its opener's rights, but the upcalls of fstat and fstatfs name no handle.
// They need no permission, so the server refuses them only for a user whom it does not list.

// retryAsOpener handles EACCES for such an upcall. If the caller has inherited a descriptor of the node, it
// repeats send as the node's openers. After a success the rest of the upcall runs as that opener too.
func (u *activeUpcall) retryAsOpener(send func() fuse.Status) fuse.Status {
	openers, original := u.fs.nodes.ListOpeners(u.Node), u.Header
	for opener := range openers {
		if opener.Uid == original.Uid { // a removed user's own descriptor
			return fuse.EACCES
		}
	}
	if len(openers) == 0 || !u.Thread.HasOpenFile(u.fs.device.GetNumber(), u.Node.Reference.ID.Inode) {
		return fuse.EACCES
	}
	for opener := range openers {
		u.Header = new(*original)
		u.Header.Owner = opener
		if status := send(); status != fuse.EACCES {
			return status
		}
	}
	u.Header = original
	return fuse.EACCES
}
