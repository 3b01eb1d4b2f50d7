package fscall

import (
	"encoding/binary"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// setgroups sorts its list, which takes 400 µs for 1,000 groups: four times a
// whole call. The kernel asks only whether the caller is in the group of an inode
// that it checks, or in a group that the inode's ACL names. So a thread that has
// just those of the caller's groups gets the same verdict.

// maxPlainGroupCount is the number of groups that cost less to set than to select.
const maxPlainGroupCount = 32

// HasManyGroups reports whether selecting the groups of credentials costs less than setting them all.
func HasManyGroups(credentials *protocol.Credentials) bool {
	return len(credentials.Groups) > maxPlainGroupCount
}

// AppendFileGroups adds the groups that the kernel's checks of a file can ask
// for. The file's attributes are current.
func AppendFileGroups(groups []uint32, file *tree.File) ([]uint32, error) {
	// From include/uapi/linux/posix_acl_xattr.h: a version, and entries of a tag, permissions and an ID.
	const headerSize, entrySize, groupTag = 4, 8, 0x08
	groups = append(groups, file.Attributes.GID)
	acl, err := file.ReadXattr(record.AccessACLName)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.EOPNOTSUPP) {
		return groups, nil
	}
	for entry := range slices.Chunk(acl[min(headerSize, len(acl)):], entrySize) {
		if binary.LittleEndian.Uint16(entry) == groupTag {
			groups = append(groups, binary.LittleEndian.Uint32(entry[4:]))
		}
	}
	return groups, err
}

// SelectGroups returns credentials with only the groups that are in relevant,
// or with all of them if that is nil.
func SelectGroups(credentials protocol.Credentials, relevant []uint32) protocol.Credentials {
	if relevant == nil {
		return credentials
	}
	all := credentials.Groups
	credentials.Groups = nil
	for _, group := range slices.Compact(slices.Sorted(slices.Values(relevant))) {
		if slices.Contains(all, group) {
			credentials.Groups = append(credentials.Groups, group)
		}
	}
	return credentials
}

// HasSameVerdicts reports whether the claimed and the granted IDs of user agree on each group in relevant.
func HasSameVerdicts(user *User, relevant []uint32) bool {
	isMember := func(credentials *protocol.Credentials, group uint32) bool {
		return credentials.GID == group || slices.Contains(credentials.Groups, group)
	}
	return user.Claimed == nil || !slices.ContainsFunc(relevant, func(group uint32) bool {
		return isMember(user.Claimed, group) != isMember(&user.Granted, group)
	})
}

// mayDependOnDroppedIDs reports whether the call's next check must also run with the claimed IDs.
func (c *Call) mayDependOnDroppedIDs() bool {
	return c.LockedFiles == nil || slices.ContainsFunc(c.LockedFiles, func(file *tree.File) bool {
		if file.Attributes.UID == c.User.Granted.UID { // no group matters to an owner
			return false
		}
		groups, err := AppendFileGroups(nil, file)
		return err != nil || !HasSameVerdicts(c.User, groups)
	})
}
