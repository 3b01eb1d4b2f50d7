package volume

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// findRepeatedOpener returns the opener for the handle that a duplicate gets. The first execution may have
// relied on IDs that the caller has lost since. So the handle has the granted IDs only if those suffice
// for the open; otherwise it has the claimed ones, with which CheckOpener checks each call.
func (v *Volume) findRepeatedOpener(call *fscall.Call, id protocol.FileID) protocol.Credentials {
	if call.LoadUser() == nil && (!call.User.HasShrunk || v.mayReopen(call, id)) {
		return call.User.Granted
	}
	claimed := call.Request.Caller
	if claimed.IsAnonymous() { // which would be taken for a squashed root, whom nothing revokes
		claimed.Groups = []uint32{protocol.AnonymousID}
	}
	return claimed
}

// mayReopen reports whether the caller has the access of its open, or owns the file: a creator gets any access, whatever the mode.
func (v *Volume) mayReopen(call *fscall.Call, id protocol.FileID) bool {
	file, err := v.tree.OpenFile(id, unix.O_PATH)
	if err != nil {
		return false
	}
	defer file.Close()
	return file.Stat() == nil && file.Attributes.UID == call.User.Granted.UID ||
		call.CheckAsUser(func() error { return file.CheckAccess(fscall.GetOpenAccess(call.Request)) }) == nil
}
