package treecopy

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// readXattrs leaves out an attribute that is removed meanwhile. names are in the file system's order.
func (t *Tree) readXattrs(file *tree.File) (names []string, values map[string][]byte, _ error) {
	values = map[string][]byte{}
	listed, err := t.ListXattrNames(file)
	for _, name := range listed {
		if strings.HasPrefix(name, "trusted.SGI_ACL_") { // XFS lists each ACL under both names
			continue
		}
		if value, readErr := file.ReadXattr(name); readErr == nil {
			names, values[name] = append(names, name), value
		} else if !errors.Is(readErr, unix.ENODATA) {
			err = cmp.Or(err, readErr)
		}
	}
	if errors.Is(err, unix.ERANGE) {
		return t.readXattrs(file)
	}
	return names, values, err
}

// updateXattrs changes only the attributes that differ, unless they do not fit then.
//
// ext4 stores each attribute in the inode if it has room, and otherwise in one block.
// It lists those in the inode first. So attributes that fit on the source also fit
// here if they are set in that order, on a file that has none.
func (t *Tree) updateXattrs(file *tree.File, content *Content) error {
	names := content.XattrNames
	err := t.replaceXattrs(file, names, content.Xattrs)
	if !errors.Is(err, unix.ENOSPC) {
		return err
	}
	if err := t.replaceXattrs(file, nil, nil); err != nil {
		return err
	}
	return t.replaceXattrs(file, names, content.Xattrs)
}

func (t *Tree) replaceXattrs(file *tree.File, names []string, expected map[string][]byte) error {
	ownNames, own, err := t.readXattrs(file)
	if err != nil {
		return err
	}
	for _, name := range ownNames {
		if _, ok := expected[name]; ok {
			continue
		}
		if err := unix.Removexattr(file.GetPath(), name); err != nil {
			return fmt.Errorf("remove extended attribute %q: %w", name, err)
		}
	}
	for _, name := range names {
		if ownValue, ok := own[name]; ok && bytes.Equal(ownValue, expected[name]) {
			continue
		}
		if err := unix.Setxattr(file.GetPath(), name, expected[name], 0); err != nil {
			return fmt.Errorf("set extended attribute %q: %w", name, err)
		}
	}
	return nil
}
