package backing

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

// SuspendAppendOnly runs action while file, whose Stat is current, lacks the append-only flag.
// No call may be using the file.
func (s *Store) SuspendAppendOnly(file *tree.File, action func() error) error {
	if !file.IsAppendOnly {
		return action()
	}
	return s.suspendFlag(file.ID, appendOnlyFlag, action)
}

// suspendProtection is SuspendAppendOnly for a file that may have become immutable since a logged change.
func (s *Store) suspendProtection(file *tree.File, action func() error) error {
	if !file.IsImmutable {
		return s.SuspendAppendOnly(file, action)
	}
	// In this order, since ext4 changes no other flag of an immutable inode.
	return s.suspendFlag(file.ID, immutableFlag, func() error { return s.SuspendAppendOnly(file, action) })
}

func (s *Store) suspendFlag(id protocol.FileID, flag protectionFlag, action func() error) error {
	note, err := s.addNote(fmt.Sprintf(flag.noteFormat, id.Inode, id.Generation))
	if err != nil {
		return err
	}
	err = s.setProtectionFlag(id, flag, false)
	if err == nil {
		if err := s.Lifecycle.RunFailpoint("flag-cleared"); err != nil {
			return err
		}
		err = action()
	}
	if flagErr := s.setProtectionFlag(id, flag, true); flagErr != nil {
		return errors.Join(err, flagErr)
	}
	return cmp.Or(err, os.Remove(note))
}

func (s *Store) setProtectionFlag(id protocol.FileID, flag protectionFlag, isSet bool) error {
	file, err := s.Tree.OpenFile(id, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := tree.SetInodeFlag(file.FD, flag.value, isSet); err != nil {
		return fmt.Errorf("change the %s flag of inode %d, which needs CAP_LINUX_IMMUTABLE: %w", flag.name, file.KernelID.Inode, err)
	}
	return nil
}

// RestoreProtectionFlags sets the inode flags whose suspension a crash has interrupted. It needs the checkpoint's
// aliases.
func (s *Store) RestoreProtectionFlags() error {
	if err := s.restoreFlag(appendOnlyFlag); err != nil {
		return err
	}
	return s.restoreFlag(immutableFlag)
}

func (s *Store) restoreFlag(flag protectionFlag) error {
	return s.settleNotes(func(name string) (bool, error) {
		var id protocol.FileID
		if _, err := fmt.Sscanf(name, flag.noteFormat, &id.Inode, &id.Generation); err != nil {
			return false, nil
		}
		if err := s.setProtectionFlag(id, flag, true); !errors.Is(err, unix.ESTALE) {
			return true, err
		}
		return true, nil
	})
}

// RestoreTimes is SetTimes for a file that may be append-only. No call may be using the file.
func (s *Store) RestoreTimes(file *tree.File, accessTime, modifyTime protocol.Timestamp) error {
	setTimes := func() error { return file.SetTimes(accessTime, modifyTime) }
	if err := setTimes(); !errors.Is(err, unix.EPERM) {
		return err
	}
	if err := file.Stat(); err != nil {
		return err
	}
	return s.RetryWithoutQuotas(func() error { return s.SuspendAppendOnly(file, setTimes) }) // its note may need a block
}
