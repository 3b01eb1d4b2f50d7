package volume

import (
	"cmp"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel refuses explicit times, overwrites and truncations of an append-only inode, even to
// root. Recovery and a standby need them, and so clear the flag. A note names the inode meanwhile.

const unprotectedNoteFormat = "unprotected-%x-%x"

// suspendAppendOnly runs action while file, whose Stat is current, lacks the append-only flag.
// No call may be using the file.
func (v *Volume) suspendAppendOnly(file *tree.File, action func() error) error {
	if !file.IsAppendOnly {
		return action()
	}
	note, err := v.addNote(fmt.Sprintf(unprotectedNoteFormat, file.ID.Inode, file.ID.Generation))
	if err != nil {
		return err
	}
	err = v.setAppendOnlyFlag(file.ID, false)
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
	return v.settleNotes(func(name string) (bool, error) {
		var id protocol.FileID
		if _, err := fmt.Sscanf(name, unprotectedNoteFormat, &id.Inode, &id.Generation); err != nil {
			return false, nil
		}
		if err := v.setAppendOnlyFlag(id, true); !errors.Is(err, unix.ESTALE) {
			return true, err
		}
		return true, nil
	})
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
