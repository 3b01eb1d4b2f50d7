package volume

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

// retryWithoutQuotas runs action, and runs it again without limits if a quota may have refused it.
// By the lock order, action must not use the orphans' space or reserve, as orphans.Link does.
func (v *Volume) retryWithoutQuotas(action func() error) error {
	err := action()
	if !isDiskFull(err) { // a project's quota gives ENOSPC
		return err
	}
	var flags uint32
	_ = v.tree.Allocate(func() error { // another volume may have suspended them
		flags = v.tree.GetEnforcedQuotas()
		return nil
	})
	if flags == 0 {
		return err
	}
	return v.tree.AllocateExclusively(func() error { return v.repeatWithoutQuotas(action, err) })
}

// repeatWithoutQuotas runs inside tree.AllocateExclusively. It returns err, the result of the first attempt, if it suspends no quota.
func (v *Volume) repeatWithoutQuotas(action func() error, err error) error {
	flags := v.tree.GetEnforcedQuotas()
	if flags == 0 || !isDiskFull(err) {
		return err
	}
	if noteErr := unix.Fsetxattr(v.marker.file.FD, suspendedQuotasXattr, fmt.Appendf(nil, "%x", flags), 0); noteErr != nil {
		return errors.Join(err, fmt.Errorf("set xattr %s of %q: %w", suspendedQuotasXattr, v.marker.path, noteErr))
	}
	if v.tree.SetQuotaEnforcement(flags, false) == nil {
		if err := v.lifecycle.RunFailpoint("quotas-suspended"); err != nil {
			return err
		}
		err = action()
	}
	if enforceErr := v.enforceQuotas(flags); enforceErr != nil {
		return v.lifecycle.Fail(enforceErr)
	}
	return cmp.Or(v.removeSuspendedQuotasXattr(), err)
}

func (v *Volume) removeSuspendedQuotasXattr() error {
	if err := unix.Fremovexattr(v.marker.file.FD, suspendedQuotasXattr); err != nil {
		return fmt.Errorf("remove xattr %s of %q: %w", suspendedQuotasXattr, v.marker.path, err)
	}
	return nil
}

func (v *Volume) enforceQuotas(flags uint32) error {
	if missing := flags &^ v.tree.GetEnforcedQuotas(); missing != 0 {
		return v.tree.SetQuotaEnforcement(missing, true)
	}
	return nil
}

// restoreQuotas completes a retryWithoutQuotas that a crash interrupted.
func (v *Volume) restoreQuotas() error {
	value, err := v.marker.file.ReadXattr(suspendedQuotasXattr)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return nil
	}
	flags, parseErr := strconv.ParseUint(string(value), 16, 32)
	if err := cmp.Or(err, parseErr); err != nil {
		return fmt.Errorf("read xattr %s of %q: %w", suspendedQuotasXattr, v.marker.path, err)
	}
	if err := v.enforceQuotas(uint32(flags)); err != nil { // it has been mounted without them since
		v.options.Logger.Warn("cannot enforce the quotas that an interrupted recovery had suspended", "error", err, "remedy", "mount the file system with its quota options")
	}
	return v.removeSuspendedQuotasXattr()
}
