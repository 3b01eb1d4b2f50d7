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

// The kernel refuses explicit times, overwrites and truncations of an append-only or immutable inode, even
// to root. Recovery and a standby need them, and so clear the flag. A note names the inode meanwhile.

// protectionFlag is such an inode flag.
type protectionFlag struct {
	value            uint32
	name, noteFormat string
}

var (
	appendOnlyFlag = protectionFlag{tree.AppendOnlyFlag, "append-only", "unprotected-%x-%x"}
	immutableFlag  = protectionFlag{tree.ImmutableFlag, "immutable", "mutable-%x-%x"}
)

// suspendAppendOnly runs action while file, whose Stat is current, lacks the append-only flag.
// No call may be using the file.
func (v *Volume) suspendAppendOnly(file *tree.File, action func() error) error {
	if !file.IsAppendOnly {
		return action()
	}
	return v.suspendFlag(file.ID, appendOnlyFlag, action)
}

// suspendProtection is suspendAppendOnly for a file that may have become immutable since a logged change.
func (v *Volume) suspendProtection(file *tree.File, action func() error) error {
	if !file.IsImmutable {
		return v.suspendAppendOnly(file, action)
	}
	// In this order, since ext4 changes no other flag of an immutable inode.
	return v.suspendFlag(file.ID, immutableFlag, func() error { return v.suspendAppendOnly(file, action) })
}

func (v *Volume) suspendFlag(id protocol.FileID, flag protectionFlag, action func() error) error {
	note, err := v.addNote(fmt.Sprintf(flag.noteFormat, id.Inode, id.Generation))
	if err != nil {
		return err
	}
	err = v.setProtectionFlag(id, flag, false)
	if err == nil {
		if err := v.lifecycle.RunFailpoint("flag-cleared"); err != nil {
			return err
		}
		err = action()
	}
	if flagErr := v.setProtectionFlag(id, flag, true); flagErr != nil {
		return errors.Join(err, flagErr)
	}
	return cmp.Or(err, os.Remove(note))
}

func (v *Volume) setProtectionFlag(id protocol.FileID, flag protectionFlag, isSet bool) error {
	file, err := v.tree.OpenFile(id, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := tree.SetInodeFlag(file.FD, flag.value, isSet); err != nil {
		return fmt.Errorf("change the %s flag of inode %d, which needs CAP_LINUX_IMMUTABLE: %w", flag.name, file.KernelID.Inode, err)
	}
	return nil
}

// restoreAppendOnlyFlags completes each suspendFlag that a crash interrupted. It needs the checkpoint's aliases.
func (v *Volume) restoreAppendOnlyFlags() error {
	if err := v.restoreFlag(appendOnlyFlag); err != nil {
		return err
	}
	return v.restoreFlag(immutableFlag)
}

func (v *Volume) restoreFlag(flag protectionFlag) error {
	return v.settleNotes(func(name string) (bool, error) {
		var id protocol.FileID
		if _, err := fmt.Sscanf(name, flag.noteFormat, &id.Inode, &id.Generation); err != nil {
			return false, nil
		}
		if err := v.setProtectionFlag(id, flag, true); !errors.Is(err, unix.ESTALE) {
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
	return v.retryWithoutQuotas(func() error { return v.suspendAppendOnly(file, setTimes) }) // its note may need a block
}
