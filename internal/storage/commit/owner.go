package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// grantOwnerCapabilities gives the rest of the call, and its system call, the capabilities that the caller has on
// its own files, if each other file allows without them what the call may need of it. The files are locked; target may be nil.
func (p *plan) grantOwnerCapabilities(target *tree.File, bindings ...*binding) error {
	call := p.call
	if call.Request.Caller.OwnerCapabilities == 0 {
		return nil
	}
	if err := call.LoadUser(); err != nil {
		return err
	}
	allows := func(file *tree.File, mask uint32) bool {
		return call.IsOwnFile(file) || call.CheckAsUser(func() error { return file.CheckAccess(mask) }) == nil
	}
	op, isExclusive := call.Request.Op, call.Request.OpenFlags&(unix.O_CREAT|unix.O_EXCL) == unix.O_CREAT|unix.O_EXCL
	// fs.protected_hardlinks asks for read and write permission. Any other call with a target checks no further file.
	isGranted := target == nil || call.IsOwnFile(target) || op == protocol.OpLink && allows(target, unix.R_OK|unix.W_OK)
	for _, b := range bindings {
		switch {
		case op == protocol.OpCreate && b.child != nil:
			isGranted = isGranted && allows(b.parent, unix.X_OK) && (isExclusive || allows(b.child, fscall.GetCheckedAccess(call.Request)))
		case movesDirectory(bindings) && b.child != nil && b.child.Attributes.IsDirectory(): // its ".." may be rewritten
			isGranted = isGranted && allows(b.parent, unix.W_OK|unix.X_OK) && allows(b.child, unix.W_OK)
		default:
			isGranted = isGranted && allows(b.parent, unix.W_OK|unix.X_OK)
		}
	}
	if isGranted {
		call.OwnerCapabilities = call.GetOwnerCapabilities()
	}
	return nil
}
