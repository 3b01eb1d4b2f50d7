package volume

import (
	"errors"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
)

func prepareSetAttributes(p *plan) error {
	request := p.call.Request
	if request.Change == nil {
		return unix.EINVAL
	}
	change := *request.Change
	p.intent.change = change
	if request.Handle != nil {
		if change.Mask != protocol.ChangeSize {
			return unix.EINVAL // it would run as the opener and not as the caller
		}
		_, err := p.lockOpenTarget()
		return err
	}
	file, err := p.lockTarget()
	if err != nil {
		return err
	}
	// The system call decides. These checks add the IDs that the database dropped.
	err = p.call.checkAsUser(func() error {
		switch change.Mask {
		case protocol.ChangeMode, protocol.ChangeOwner:
			return nil
		case protocol.ChangeSize:
			if file.Attributes.GetType() != unix.S_IFREG {
				return nil
			}
			return file.CheckAccess(unix.W_OK)
		case protocol.ChangeTimes:
			isTouch := change.AccessTime.Nanoseconds == unix.UTIME_NOW && change.ModifyTime.Nanoseconds == unix.UTIME_NOW
			if !isTouch || file.Attributes.UID == p.call.user.Granted.UID {
				return nil
			}
			return file.CheckAccess(unix.W_OK)
		}
		return unix.EINVAL
	})
	if err == nil && change.Mask == protocol.ChangeSize && p.call.Account.IsHeldByOthers(file.ID, protocol.HoldExecute) {
		return unix.ETXTBSY
	}
	return err
}

func executeSetAttributes(e *execution) error {
	change, path := &e.change, e.target.GetPath()
	switch {
	case change.Mask == protocol.ChangeMode:
		return unix.Chmod(path, change.Mode&^unix.S_IFMT)
	case change.Mask == protocol.ChangeOwner:
		return unix.Fchownat(e.target.FD, "", int(change.UID), int(change.GID), unix.AT_EMPTY_PATH)
	case change.Mask == protocol.ChangeTimes:
		convert := func(t protocol.Timestamp) unix.Timespec {
			return unix.Timespec{Sec: t.Seconds, Nsec: int64(t.Nanoseconds)}
		}
		return unix.UtimesNanoAt(unix.AT_FDCWD, path, []unix.Timespec{convert(change.AccessTime), convert(change.ModifyTime)}, 0)
	case e.isOpen:
		return unix.Ftruncate(e.target.FD, int64(change.Size))
	}
	return unix.Truncate(path, int64(change.Size))
}

// areAttributesSet may be false for an applied change, which is harmless to
// repeat. A truncation takes several transactions, so its size must match too.
func areAttributesSet(e *execution) (bool, error) {
	hasChanged, err := e.hasTargetChanged()
	if e.change.Mask == protocol.ChangeSize {
		return e.target.Attributes.Size == e.change.Size && (hasChanged || e.change.Size != e.priorSize), err
	}
	return hasChanged, err
}

func prepareChangeXattr(p *plan) error {
	request := p.call.Request
	file, err := p.lockTarget()
	if err != nil {
		return err
	}
	in := &p.intent
	in.xattrName, in.data, in.mode = request.Name, request.Data, request.Mode
	in.hadXattr = hasXattr(file.GetPath(), in.xattrName)
	return p.call.checkAsUser(func() error {
		if fileType := file.Attributes.GetType(); strings.HasPrefix(in.xattrName, "user.") && (fileType == unix.S_IFREG || fileType == unix.S_IFDIR) {
			// EPERM, for an immutable file or a sticky directory, is left to the system call.
			if err := file.CheckAccess(unix.W_OK); errors.Is(err, unix.EACCES) && file.Attributes.Mode&unix.S_ISVTX == 0 {
				return err
			}
		}
		return nil
	})
}

func hasXattr(path, name string) bool {
	_, err := unix.Getxattr(path, name, nil)
	return err == nil
}

func executeSetXattr(e *execution) error {
	return unix.Setxattr(e.target.GetPath(), e.xattrName, e.data, int(e.mode))
}

func executeRemoveXattr(e *execution) error { return unix.Removexattr(e.target.GetPath(), e.xattrName) }

// isXattrChanged is exact for the calls that would fail if repeated: those
// that add or remove the attribute. An ACL and its mode bits are set in separate
// transactions on XFS, so an ACL is always set again; its flags are ignored.
func isXattrChanged(e *execution) (bool, error) {
	hasChanged, err := e.hasTargetChanged()
	if e.op == protocol.OpSetXattr && strings.HasPrefix(e.xattrName, "system.posix_acl_") {
		return false, err
	}
	return hasChanged || hasXattr(e.target.GetPath(), e.xattrName) != e.hadXattr, err
}
