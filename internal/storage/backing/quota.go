package backing

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"golang.org/x/sys/unix"
)

// No quota may refuse the redo of an acknowledged call: a grace period may have ended since, and redo may come
// to the call before one that had freed quota for it. On ext4 CAP_SYS_RESOURCE is enough. XFS exempts nobody,
// so its limits are turned off for that one step, and a note lets the next start turn them on after a crash.
// The allocating calls of every volume on that file system wait meanwhile. Lock order: orphans.UseSpace, then tree.Allocate.

// suspendedQuotasXattr is that note: an xattr of the progress marker, with the suspended flags in hexadecimal. XFS applies
// no limit to a trusted xattr, whereas a project's quota can refuse the block for a name in the state directory.
const suspendedQuotasXattr = "trusted.nelfs.suspended-quotas"

// RetryWithoutQuotas runs action, and runs it again without limits if a quota may have refused it.
// By the lock order, action must not use the orphans' space or reserve, as orphans.Link does.
func (s *Store) RetryWithoutQuotas(action func() error) error {
	err := action()
	if !IsDiskFull(err) { // a project's quota gives ENOSPC
		return err
	}
	var flags uint32
	_ = s.Tree.Allocate(func() error { // another volume may have suspended them
		flags = s.Tree.GetEnforcedQuotas()
		return nil
	})
	if flags == 0 {
		return err
	}
	return s.Tree.AllocateExclusively(func() error { return s.RepeatWithoutQuotas(action, err) })
}

// RepeatWithoutQuotas runs action again with the quotas suspended, inside tree.AllocateExclusively. It returns err,
// the result of the first attempt, if it suspends none.
func (s *Store) RepeatWithoutQuotas(action func() error, err error) error {
	flags := s.Tree.GetEnforcedQuotas()
	if flags == 0 || !IsDiskFull(err) {
		return err
	}
	if noteErr := unix.Fsetxattr(s.Marker.File.FD, suspendedQuotasXattr, fmt.Appendf(nil, "%x", flags), 0); noteErr != nil {
		return errors.Join(err, fmt.Errorf("set xattr %s of %q: %w", suspendedQuotasXattr, s.Marker.Path, noteErr))
	}
	if s.Tree.SetQuotaEnforcement(flags, false) == nil {
		if err := s.Lifecycle.RunFailpoint("quotas-suspended"); err != nil {
			return err
		}
		err = action()
	}
	if enforceErr := s.enforceQuotas(flags); enforceErr != nil {
		return s.Lifecycle.Fail(enforceErr)
	}
	return cmp.Or(s.removeSuspendedQuotasXattr(), err)
}

func (s *Store) removeSuspendedQuotasXattr() error {
	if err := unix.Fremovexattr(s.Marker.File.FD, suspendedQuotasXattr); err != nil {
		return fmt.Errorf("remove xattr %s of %q: %w", suspendedQuotasXattr, s.Marker.Path, err)
	}
	return nil
}

func (s *Store) enforceQuotas(flags uint32) error {
	if missing := flags &^ s.Tree.GetEnforcedQuotas(); missing != 0 {
		return s.Tree.SetQuotaEnforcement(missing, true)
	}
	return nil
}

// RestoreQuotas enforces the quotas whose suspension a crash has interrupted.
func (s *Store) RestoreQuotas() error {
	value, err := s.Marker.File.ReadXattr(suspendedQuotasXattr)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	flags, parseErr := strconv.ParseUint(string(value), 16, 32)
	if err := cmp.Or(err, parseErr); err != nil {
		return fmt.Errorf("read xattr %s of %q: %w", suspendedQuotasXattr, s.Marker.Path, err)
	}
	if err := s.enforceQuotas(uint32(flags)); err != nil { // it has been mounted without them since
		s.Logger.Warn("cannot enforce the quotas that an interrupted recovery had suspended", "error", err, "remedy", "mount the file system with its quota options")
	}
	return s.removeSuspendedQuotasXattr()
}
