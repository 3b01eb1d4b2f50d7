package commit

import (
	"errors"
	"math"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func prepareSetAttributes(p *plan) error {
	request := p.call.Request
	if request.Change == nil {
		return unix.EINVAL
	}
	change := *request.Change
	if change.Mask == protocol.ChangeTimes {
		change.AccessTime, change.ModifyTime = p.committer.truncateTime(change.AccessTime), p.committer.truncateTime(change.ModifyTime)
	}
	p.intent.Change = change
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
	// Whether such a truncate sets the mtime is up to the file system, and an append-only inode takes only the kernel's time.
	if change.Mask == protocol.ChangeSize && change.Size == file.Attributes.Size || change.Mask == protocol.ChangeTimes && file.IsAppendOnly {
		p.intent.Durability = record.DurableBySync
	}
	// The system call decides. These checks add the IDs that the database dropped.
	err = p.call.CheckAsUser(func() error {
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
			if !isTouch || file.Attributes.UID == p.call.User.Granted.UID {
				return nil
			}
			return file.CheckAccess(unix.W_OK)
		}
		return unix.EINVAL
	})
	if err == nil && change.Mask == protocol.ChangeSize {
		return p.committer.Recaller.CheckNotExecuted(p.call, file.ID)
	}
	if err == nil && change.Mask == protocol.ChangeMode && change.Mode&0o111 != 0 {
		return p.committer.Recaller.LogPossibleWriters(file)
	}
	return err
}

// truncateTime is the kernel's timestamp_truncate for the more limited of the two replicas' file systems,
// so that both store the same time. It leaves UTIME_NOW, UTIME_OMIT and invalid nanoseconds to the system call.
func (c *Committer) truncateTime(value protocol.Timestamp) protocol.Timestamp {
	switch {
	case time.Duration(value.Nanoseconds) >= time.Second:
	case !c.Tree.HasNanoseconds():
		return protocol.Timestamp{Seconds: min(value.Seconds, math.MaxInt32)}
	case value.Seconds >= math.MaxInt32 && (c.Link.Has32BitTimes.Load() || c.Tree.Has32BitTimes()):
		return protocol.Timestamp{Seconds: math.MaxInt32}
	}
	return value
}

func prepareChangeXattr(p *plan) error {
	request := p.call.Request
	file, err := p.lockTarget()
	if err != nil {
		return err
	}
	in := &p.intent
	in.XattrName, in.Data, in.Mode = request.Name, request.Data, request.Mode
	// A repair of the file's earlier writes would remove its capabilities.
	if in.XattrName == backing.CapabilitiesName && file.Attributes.GetType() == unix.S_IFREG {
		in.Durability = record.DurableBySync
	}
	// A flag whose condition holds is dropped, so that the call can be repeated.
	if in.HadXattr, err = fsop.HasXattr(file.GetPath(), in.XattrName); err != nil {
		return err
	} else if in.HadXattr {
		in.Mode &^= unix.XATTR_REPLACE
	} else {
		in.Mode &^= unix.XATTR_CREATE
	}
	if in.Op == protocol.OpSetXattr && in.XattrName == record.AccessACLName {
		if err := p.committer.Recaller.LogPossibleWriters(file); err != nil {
			return err
		}
	}
	return p.call.CheckAsUser(func() error {
		if fileType := file.Attributes.GetType(); strings.HasPrefix(in.XattrName, "user.") && (fileType == unix.S_IFREG || fileType == unix.S_IFDIR) {
			// EPERM, for an immutable file or a sticky directory, is left to the system call.
			if err := file.CheckAccess(unix.W_OK); errors.Is(err, unix.EACCES) && (fileType == unix.S_IFREG || file.Attributes.Mode&unix.S_ISVTX == 0) {
				return err
			}
		}
		return nil
	})
}
