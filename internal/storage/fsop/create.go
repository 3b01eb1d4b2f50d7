package fsop

import (
	"errors"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const defaultACLName = "system.posix_acl_default"

// CreateUnnamed makes a file without a name in directory, with the mode and umask of in and the thread's credentials.
func (x *Executor) CreateUnnamed(directory *tree.File, in *record.Intent) (file *tree.File, err error) {
	err = identity.RunWithUmask(in.Umask, func() error {
		file, err = x.Tree.CreateUnnamed(directory, in.Mode)
		return err
	})
	return file, err
}

func executeCreate(e *Execution) error {
	if e.Target == nil { // in recovery
		if err := executeCreateTemporary(e); err != nil {
			return err
		}
	}
	return executeLink(e)
}

// executeCreateTemporary creates a file without a name. It may run twice: nobody holds the first file, so it is reaped.
func executeCreateTemporary(e *Execution) (err error) {
	e.Target, err = e.Add(e.executor.CreateUnnamed(e.Parent, e.Intent))
	return err
}

func executeMakeNode(e *Execution) error {
	return identity.RunWithUmask(e.Umask, func() error {
		switch e.Mode & unix.S_IFMT {
		case unix.S_IFDIR:
			return unix.Mkdirat(e.Parent.FD, e.Entry.Name, e.Mode&^unix.S_IFMT)
		case unix.S_IFLNK:
			return unix.Symlinkat(string(e.Data), e.Parent.FD, e.Entry.Name)
		}
		return unix.Mknodat(e.Parent.FD, e.Entry.Name, e.Mode, int(e.Device))
	})
}

func executeLink(e *Execution) error { return e.Target.Link(e.Parent.FD, e.Entry.Name) }

// isEntryPresent reports whether the intent's name exists. It relies on the name having been absent, and locked since.
func isEntryPresent(e *Execution) (bool, error) {
	id, err := e.findEntry()
	return id != protocol.FileID{}, err
}

// settleCreation is isEntryPresent for OpMakeNode, except that it removes a file that lacks
// its security label or the ACLs it inherits, which XFS commits after the name. No later
// change to that file can have reached the disk.
func settleCreation(e *Execution) (bool, error) {
	if isPresent, err := isEntryPresent(e); !isPresent {
		return false, err
	}
	child, err := e.Add(e.executor.Tree.OpenChild(e.Parent, e.Entry.Name))
	if err != nil {
		return false, err
	}
	expectedNames, err := listInitialXattrs(e.Parent, e.Mode&unix.S_IFMT)
	isComplete := true
	for index := 0; err == nil && isComplete && index < len(expectedNames); index++ {
		isComplete, err = HasXattr(child.GetPath(), expectedNames[index])
	}
	if err != nil || isComplete {
		return true, err
	}
	flags := 0
	if e.Mode&unix.S_IFMT == unix.S_IFDIR {
		flags = unix.AT_REMOVEDIR
	}
	if err := e.Parent.Stat(); err != nil {
		return false, err
	}
	unlink := func() error { return unix.Unlinkat(e.Parent.FD, e.Entry.Name, flags) }
	return false, e.executor.RetryWithoutQuotas(func() error { return e.executor.SuspendAppendOnly(e.Parent, unlink) })
}

// listInitialXattrs returns the names of the xattrs that a new file in parent gets.
func listInitialXattrs(parent *tree.File, fileType uint32) (names []string, _ error) {
	const minimalACLSize = 4 + 3*8 // one that the mode bits express in full
	for _, label := range [...]string{"security.selinux", "security.SMACK64"} {
		if hasLabel, err := HasXattr(parent.GetPath(), label); err != nil {
			return nil, err
		} else if hasLabel {
			names = append(names, label)
		}
	}
	inherited, err := parent.ReadXattr(defaultACLName)
	if fileType == unix.S_IFLNK || errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return names, nil
	}
	if len(inherited) > minimalACLSize {
		names = append(names, record.AccessACLName)
	}
	if fileType == unix.S_IFDIR {
		names = append(names, defaultACLName)
	}
	return names, err
}
