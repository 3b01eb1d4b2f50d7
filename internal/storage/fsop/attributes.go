package fsop

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func executeSetAttributes(e *Execution) error {
	change, path := &e.Change, e.Target.GetPath()
	switch {
	case change.Mask == protocol.ChangeMode:
		return unix.Chmod(path, change.Mode&^unix.S_IFMT)
	case change.Mask == protocol.ChangeOwner:
		return unix.Fchownat(e.Target.FD, "", int(change.UID), int(change.GID), unix.AT_EMPTY_PATH)
	case change.Mask == protocol.ChangeTimes:
		return e.Target.SetTimes(change.AccessTime, change.ModifyTime)
	case e.IsOpen:
		return unix.Ftruncate(e.Target.FD, int64(change.Size))
	}
	return unix.Truncate(path, int64(change.Size))
}

func executeSetXattr(e *Execution) error {
	return unix.Setxattr(e.Target.GetPath(), e.XattrName, e.Data, int(e.Mode))
}

func executeRemoveXattr(e *Execution) error { return unix.Removexattr(e.Target.GetPath(), e.XattrName) }

func isXattrRemoved(e *Execution) (bool, error) {
	isPresent, err := HasXattr(e.Target.GetPath(), e.XattrName)
	return e.HadXattr && !isPresent && err == nil, err
}

// HasXattr reports whether the file at path has the xattr name. An invalid name is absent. It gives an error if the
// disk cannot tell.
func HasXattr(path, name string) (bool, error) {
	_, err := unix.Getxattr(path, name, nil)
	if err != nil && IsDeterministic(err) {
		return false, nil
	}
	return err == nil, err
}
