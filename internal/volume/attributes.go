package volume

import (
	"bytes"
	"errors"
	"math"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

const (
	accessACLName  = "system.posix_acl_access"
	defaultACLName = "system.posix_acl_default"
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
	if err == nil && change.Mask == protocol.ChangeSize && p.call.isHeldByOthers(file.ID, protocol.HoldExecute) {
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
// repeat. An advanced ctime alone proves nothing: these system calls take several
// journal transactions, and a power loss can keep only the first.
func areAttributesSet(e *execution) (bool, error) {
	hasChanged, err := e.hasTargetChanged()
	if err != nil {
		return false, err
	}
	change, current := &e.change, &e.target.Attributes
	const setGroupID = unix.S_ISGID | unix.S_IXGRP
	hasSetID := current.Mode&unix.S_ISUID != 0 || current.Mode&setGroupID == setGroupID
	switch change.Mask {
	case protocol.ChangeMode: // the mode, and then the ACL
		return hasChanged && !hasXattr(e.target.GetPath(), accessACLName), nil
	case protocol.ChangeOwner: // the file capabilities, and then the owner and mode
		isSet := func(actual, requested uint32) bool { return requested == actual || requested == math.MaxUint32 }
		return hasChanged && isSet(current.UID, change.UID) && isSet(current.GID, change.GID) && !hasSetID, nil
	case protocol.ChangeSize: // the size, and then the mtime and mode
		if current.Size != change.Size {
			return false, nil
		}
		if current.ModifyTime != e.priorModifyTime && (!hasSetID || e.credentials.UID == 0) {
			return true, nil
		}
		if current.Size != e.priorSize { // it was permitted, and only ftruncate sets the mtime of an unchanged size
			e.isOpen = true
			e.target, err = e.add(e.volume.tree.OpenFile(e.file, unix.O_RDWR))
		}
		return false, err
	}
	return hasChanged, nil
}

func prepareChangeXattr(p *plan) error {
	request := p.call.Request
	file, err := p.lockTarget()
	if err != nil {
		return err
	}
	in := &p.intent
	in.xattrName, in.data, in.mode = request.Name, request.Data, request.Mode
	// A flag whose condition holds is dropped, so that the call can be repeated.
	if in.hadXattr = hasXattr(file.GetPath(), in.xattrName); in.hadXattr {
		in.mode &^= unix.XATTR_REPLACE
	} else {
		in.mode &^= unix.XATTR_CREATE
	}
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

func readXattr(file *tree.File, name string) ([]byte, error) {
	return readSized(func(buffer []byte) (int, error) { return unix.Getxattr(file.GetPath(), name, buffer) })
}

func hasXattr(path, name string) bool {
	_, err := unix.Getxattr(path, name, nil)
	return err == nil
}

func executeSetXattr(e *execution) error {
	return unix.Setxattr(e.target.GetPath(), e.xattrName, e.data, int(e.mode))
}

func executeRemoveXattr(e *execution) error { return unix.Removexattr(e.target.GetPath(), e.xattrName) }

// isXattrSet compares the value, because XFS commits the ctime first. It also
// commits an ACL before its mode bits, so an ACL is always set again.
func isXattrSet(e *execution) (bool, error) {
	hasChanged, err := e.hasTargetChanged()
	if err != nil || e.hadXattr && !hasChanged || e.xattrName == accessACLName {
		return false, err
	}
	value, err := readXattr(e.target, e.xattrName)
	return err == nil && bytes.Equal(value, e.data), nil
}

func isXattrRemoved(e *execution) (bool, error) {
	return e.hadXattr && !hasXattr(e.target.GetPath(), e.xattrName), nil
}
