package volume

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

func hasManyGroups(credentials *protocol.Credentials) bool {
	return len(credentials.Groups) > maxPlainGroupCount
}

// appendFileGroups adds the groups that the kernel's checks of a file can ask
// for. The file's attributes are current.
func appendFileGroups(groups []uint32, file *tree.File) ([]uint32, error) {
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

// selectGroups returns credentials with only the groups that are in relevant,
// or with all of them if that is nil.
func selectGroups(credentials protocol.Credentials, relevant []uint32) protocol.Credentials {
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

// hasSameVerdicts reports whether the claimed and the granted IDs of user agree on each group in relevant.
func hasSameVerdicts(user *User, relevant []uint32) bool {
	isMember := func(credentials *protocol.Credentials, group uint32) bool {
		return credentials.GID == group || slices.Contains(credentials.Groups, group)
	}
	return user.Claimed == nil || !slices.ContainsFunc(relevant, func(group uint32) bool {
		return isMember(user.Claimed, group) != isMember(&user.Granted, group)
	})
}

// mayDependOnDroppedIDs reports whether the call's next check must also run with the claimed IDs.
func (c *Call) mayDependOnDroppedIDs() bool {
	return c.lockedFiles == nil || slices.ContainsFunc(c.lockedFiles, func(file *tree.File) bool {
		if file.Attributes.UID == c.user.Granted.UID { // no group matters to an owner
			return false
		}
		groups, err := appendFileGroups(nil, file)
		return err != nil || !hasSameVerdicts(c.user, groups)
	})
}

// findRelevantGroups limits the rest of the call to the groups of its locked files.
func (p *plan) findRelevantGroups(files []*tree.File) (err error) {
	request := p.call.Request
	p.call.lockedFiles = files
	if !hasManyGroups(&request.Caller) && (request.Handle == nil || !hasManyGroups(&request.Handle.Opener)) {
		return nil
	}
	var groups []uint32
	if request.Change != nil {
		groups = append(groups, request.Change.GID) // chown asks for the new group
	}
	for _, file := range files {
		if groups, err = appendFileGroups(groups, file); err != nil {
			return err
		}
	}
	p.call.relevantGroups = groups
	return nil
}
