package volume

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func newMetadata(attributes *protocol.Attributes, xattrs []record.Xattr) *record.FileMetadata {
	return &record.FileMetadata{Mode: attributes.Mode, UID: attributes.UID, GID: attributes.GID, Xattrs: xattrs}
}

// readMetadata requires current file.Attributes. It returns nil if the xattrs are too large or unreadable.
func readMetadata(file *tree.File) *record.FileMetadata {
	const lengthFieldsSize = 4
	xattrs, err := readDeferrableXattrs(file)
	size := 0
	for _, x := range xattrs {
		size += len(x.Name) + len(x.Value) + lengthFieldsSize
	}
	if err != nil || size > record.MaxMetadataXattrSize {
		return nil
	}
	return newMetadata(&file.Attributes, xattrs)
}

func readDeferrableXattrs(file *tree.File) (xattrs []record.Xattr, _ error) {
	names, err := file.ListXattrs()
	if err != nil && !errors.Is(err, unix.EOPNOTSUPP) {
		return nil, err
	}
	for name := range strings.SplitSeq(string(names), "\x00") {
		if !record.IsDeferrableXattr(name) {
			continue
		}
		value, err := file.ReadXattr(name)
		if err != nil {
			return nil, err
		}
		xattrs = append(xattrs, record.Xattr{Name: name, Value: string(value)})
	}
	return xattrs, nil
}

// restoreMetadata changes only what differs, so a file that lost nothing keeps its ctime.
func restoreMetadata(file *tree.File, m *record.FileMetadata) error {
	if err := file.Stat(); err != nil {
		return err
	}
	if file.Attributes.UID != m.UID || file.Attributes.GID != m.GID {
		if err := unix.Fchown(file.FD, int(m.UID), int(m.GID)); err != nil {
			return err
		}
	}
	if err := restoreXattrs(file, m); err != nil {
		return err
	}
	if err := file.Stat(); err != nil { // setting an ACL sets the mode
		return err
	}
	if file.Attributes.Mode == m.Mode {
		return nil
	}
	return unix.Fchmod(file.FD, m.Mode&^unix.S_IFMT)
}

func restoreXattrs(file *tree.File, m *record.FileMetadata) error {
	actual, err := readDeferrableXattrs(file)
	if err != nil {
		return err
	}
	for _, x := range actual {
		if !slices.Contains(m.Xattrs, x) {
			if err := unix.Fremovexattr(file.FD, x.Name); err != nil {
				return err
			}
		}
	}
	for _, x := range m.Xattrs {
		if !slices.Contains(actual, x) {
			if err := unix.Fsetxattr(file.FD, x.Name, []byte(x.Value), 0); err != nil {
				return err
			}
		}
	}
	return nil
}
