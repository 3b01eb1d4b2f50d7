package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel refuses explicit times, overwrites and truncations of an append-only inode, even to
// root. Recovery and a standby need them, and so clear the flag. A note names the inode meanwhile:
// a hard link in the state directory, which commits in order with the flag and needs no inode.

const unprotectedNoteFormat = "unprotected-%x-%x"

// suspendAppendOnly runs action while file, whose Stat is current, lacks the append-only flag.
// No call may be using the file.
func (v *Volume) suspendAppendOnly(file *tree.File, action func() error) error {
	if !file.IsAppendOnly {
		return action()
	}
	note := filepath.Join(v.options.StateDirectory, fmt.Sprintf(unprotectedNoteFormat, file.ID.Inode, file.ID.Generation))
	if err := os.Link(v.marker.path, note); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	err := v.setAppendOnlyFlag(file.ID, false)
	if err == nil {
		if err := v.step("flag-cleared"); err != nil {
			return err
		}
		err = action()
	}
	if flagErr := v.setAppendOnlyFlag(file.ID, true); flagErr != nil {
		return errors.Join(err, flagErr)
	}
	return cmp.Or(err, os.Remove(note))
}

func (v *Volume) setAppendOnlyFlag(id protocol.FileID, isSet bool) error {
	file, err := v.tree.OpenFile(id, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := tree.SetInodeFlag(file.FD, tree.AppendOnlyFlag, isSet); err != nil {
		return fmt.Errorf("change the append-only flag of inode %d, which needs CAP_LINUX_IMMUTABLE: %w", file.KernelID.Inode, err)
	}
	return nil
}

// restoreAppendOnlyFlags completes each suspendAppendOnly that a crash interrupted. It needs the checkpoint's aliases.
func (v *Volume) restoreAppendOnlyFlags() error {
	entries, err := os.ReadDir(v.options.StateDirectory)
	for _, entry := range entries {
		var id protocol.FileID
		if _, err := fmt.Sscanf(entry.Name(), unprotectedNoteFormat, &id.Inode, &id.Generation); err != nil {
			continue
		}
		if err := v.setAppendOnlyFlag(id, true); err != nil && !errors.Is(err, unix.ESTALE) {
			return err
		}
		if err := os.Remove(filepath.Join(v.options.StateDirectory, entry.Name())); err != nil {
			return err
		}
	}
	return err
}

// restoreTimes is SetTimes for a file that may be append-only. No call may be using the file.
func (v *Volume) restoreTimes(file *tree.File, accessTime, modifyTime protocol.Timestamp) error {
	setTimes := func() error { return file.SetTimes(accessTime, modifyTime) }
	if err := setTimes(); !errors.Is(err, unix.EPERM) {
		return err
	}
	if err := file.Stat(); err != nil {
		return err
	}
	return v.suspendAppendOnly(file, setTimes)
}
