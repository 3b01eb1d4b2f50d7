package fscall

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A call must pass both with and without the IDs that the user database has dropped, because
// a group can deny access (mode 0604). A walk holds no lock between those two passes. So the
// second must not reach a file that a dropped ID could deny, unless the first has reached it too.

// maxPassRepeatCount bounds the repetitions of both passes while other calls change the path.
const maxPassRepeatCount = 16

var errUncheckedFile = fmt.Errorf("the path has changed since its check with the dropped IDs: %w", unix.EACCES)

// passState is that of runBothPasses, and zero outside it.
type passState struct {
	isRunning, isFinal bool
	checkedFiles       []checkedFile // by the first pass
}

type checkedFile struct {
	id        protocol.FileID
	mode, gid uint32
}

// runBothPasses is RunAsUser for a caller with dropped IDs.
func (c *Call) runBothPasses(action func(isFinal bool) error) (err error) {
	defer func() { c.pass = passState{} }()
	for range maxPassRepeatCount {
		c.pass = passState{isRunning: true}
		err = identity.RunAs(SelectGroups(*c.User.Claimed, c.RelevantGroups), func() error { return action(false) })
		if errors.Is(err, unix.EACCES) {
			break
		}
		c.pass.isFinal = true
		err = identity.RunAs(SelectGroups(c.User.Granted, c.RelevantGroups), func() error { return action(true) })
		if !errors.Is(err, errUncheckedFile) {
			break
		}
		c.Reply.Entries = nil // of directories, which have no holds
	}
	return err
}

// CheckWalkedFile notes a locked file of a walk in the first pass. In the second it fails if the first has not checked
// that file, and a dropped ID could deny it. The file's attributes must be current.
func (c *Call) CheckWalkedFile(file *tree.File) error {
	switch walked := (checkedFile{file.ID, file.Attributes.Mode, file.Attributes.GID}); {
	case !c.pass.isRunning:
	case !c.pass.isFinal:
		c.pass.checkedFiles = append(c.pass.checkedFiles, walked)
	case !slices.Contains(c.pass.checkedFiles, walked) && c.mayBeDeniedByDroppedIDs(file):
		return errUncheckedFile
	}
	return nil
}

// mayBeDeniedByDroppedIDs returns false if the claimed IDs include no dropped group that can deny access to file.
func (c *Call) mayBeDeniedByDroppedIDs(file *tree.File) bool {
	if file.Attributes.UID == c.User.Granted.UID { // no group matters to an owner
		return false
	}
	groups, err := AppendFileGroups(nil, file)
	if err != nil || HasSameVerdicts(c.User, groups) {
		return err != nil
	}
	// With a named user in its ACL, a file's group bits are the mask, and its group may have less.
	_, err = file.ReadXattr(record.AccessACLName)
	mode := file.Attributes.Mode
	return err == nil || mode&^(mode>>3)&0o7 != 0
}

// CheckLinkSource applies fs.protected_hardlinks with the claimed IDs. The link itself runs with the granted ones.
func (c *Call) CheckLinkSource(file *tree.File) error {
	if c.User.Claimed == nil || !c.mayBeDeniedByDroppedIDs(file) {
		return nil
	}
	err := identity.RunAs(SelectGroups(*c.User.Claimed, c.RelevantGroups), func() error { return file.CheckAccess(unix.R_OK | unix.W_OK) })
	if !errors.Is(err, unix.EACCES) {
		return nil
	}
	if setting, _ := os.ReadFile("/proc/sys/fs/protected_hardlinks"); string(setting) == "0\n" {
		return nil
	}
	return unix.EPERM
}

// IsCheckingDroppedIDs reports whether the call is in one of the two passes for a caller with dropped IDs.
func (c *Call) IsCheckingDroppedIDs() bool { return c.pass.isRunning }
