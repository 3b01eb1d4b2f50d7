package volume

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// makeGroupACL gives the named group and others the permissions in their arguments.
func makeGroupACL(group uint32, groupPermissions, otherPermissions uint16) []byte {
	acl, _ := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{0x01, 7, 0}, {0x04, 0, 0}, {0x08, groupPermissions, group}, {0x10, 7, 0}, {0x20, otherPermissions, 0}})
	return acl
}

// Each of a user's many groups must count, to grant and to deny, on every inode of a path.
func TestSelectedGroupsGiveTheKernelsVerdict(t *testing.T) {
	groups := makeGroups(1000)
	member := groups[500]
	setGroup := func(mode os.FileMode) func(string) {
		return func(path string) {
			require.NoError(t, os.Chown(path, 0, int(member)))
			require.NoError(t, os.Chmod(path, mode))
		}
	}
	setACL := func(groupPermissions, otherPermissions uint16) func(string) {
		return func(path string) {
			require.NoError(t, os.Chown(path, 0, 0))
			require.NoError(t, unix.Setxattr(path, record.AccessACLName, makeGroupACL(member, groupPermissions, otherPermissions), 0))
		}
	}
	for name, test := range map[string]struct {
		change   func(path string)
		expected unix.Errno
	}{
		"group grants": {setGroup(0o770), 0}, "group denies": {setGroup(0o707), unix.EACCES},
		"ACL grants": {setACL(7, 0), 0}, "ACL denies": {setACL(0, 7), unix.EACCES},
	} {
		for _, changed := range []string{".", "outer", "outer/inner", "outer/inner/file"} {
			t.Run(name+" on "+changed, func(t *testing.T) {
				v := openTestVolume(t)
				export := v.options.ExportDirectory
				require.NoError(t, os.MkdirAll(filepath.Join(export, "outer/inner"), 0o755))
				require.NoError(t, os.WriteFile(filepath.Join(export, "outer/inner/file"), nil, 0o644))
				require.NoError(t, os.Chmod(filepath.Join(export, "outer/inner/file"), 0o666))
				test.change(filepath.Join(export, changed))
				target := protocol.Location{Path: "outer/inner/file"}
				v.connectAs(protocol.Credentials{})(protocol.Request{Op: protocol.OpLookup, Target: target}) // fills the directory cache
				call := v.connect(groups...)
				require.Equal(t, test.expected, call(protocol.Request{Op: protocol.OpOpen, Target: target}).Errno, "open")
				require.Equal(t, test.expected, call(protocol.Request{Op: protocol.OpCreate, OpenFlags: unix.O_WRONLY | unix.O_TRUNC, Target: target}).Errno, "truncating open")
				// A dropped ID neither grants access nor lifts a denial. Any other changes nothing.
				granted := protocol.Credentials{UID: 1000, GID: 1000}
				openAs := func(claimed *protocol.Credentials) unix.Errno {
					user := fscall.User{User: identity.User{Granted: granted, Claimed: claimed}}
					call := v.connectAsUser(user)
					errno := call(protocol.Request{Op: protocol.OpOpen, Target: target}).Errno
					require.Equal(t, errno, call(protocol.Request{Op: protocol.OpCreate, OpenFlags: unix.O_WRONLY | unix.O_TRUNC, Target: target}).Errno)
					return errno
				}
				require.Equal(t, unix.EACCES, openAs(&protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{member}}), "dropped group")
				require.Equal(t, unix.EACCES, openAs(&protocol.Credentials{UID: 1000, GID: member}), "dropped gid")
				require.Equal(t, unix.EACCES-test.expected, openAs(&protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{member + 1}}), "unrelated group")
			})
		}
	}
}

func TestDroppedGroupDeniesOnceTheBaseDirectoryHasIt(t *testing.T) {
	const droppedGroup = 2001
	v := openTestVolume(t)
	require.NoError(t, os.Chmod(v.options.ExportDirectory, 0o705))
	root := v.connectAs(protocol.Credentials{})
	user := v.connectAsUser(fscall.User{User: identity.User{
		Granted: protocol.Credentials{UID: 1001, GID: 1001}, Claimed: &protocol.Credentials{UID: 1001, GID: 1001, Groups: []uint32{droppedGroup}},
	}})
	lookUp := protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: "missing"}}
	require.Equal(t, unix.ENOENT, user(lookUp).Errno)
	change := &protocol.AttributeChange{Mask: protocol.ChangeOwner, GID: droppedGroup}
	require.NoError(t, root(protocol.Request{Op: protocol.OpSetAttributes, Change: change}).GetError())
	require.Equal(t, unix.EACCES, user(lookUp).Errno)
}

func TestChangeOfGroupAppliesToTheNextCall(t *testing.T) {
	v, groups := openTestVolume(t), makeGroups(1000)
	require.NoError(t, os.MkdirAll(filepath.Join(v.options.ExportDirectory, "outer/inner"), 0o705))
	root, user := v.connectAs(protocol.Credentials{}), v.connect(groups...)
	lookUp := protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: "outer/inner"}}
	for range 2 { // the second uses the directory cache
		require.NoError(t, user(lookUp).GetError())
	}
	change := &protocol.AttributeChange{Mask: protocol.ChangeOwner, GID: groups[7]}
	require.NoError(t, root(protocol.Request{Op: protocol.OpSetAttributes, Change: change, Target: protocol.Location{Path: "outer"}}).GetError())
	require.Equal(t, unix.EACCES, user(lookUp).Errno)
}

func TestPostponedMutationWalksWithAllGroups(t *testing.T) {
	v, groups := openTestVolume(t), makeGroups(1000)
	outer, target := filepath.Join(v.options.ExportDirectory, "outer"), protocol.Location{Path: "outer/file"}
	require.NoError(t, os.Mkdir(outer, 0o750))
	require.NoError(t, os.Chown(outer, 0, int(groups[7])))
	require.NoError(t, os.WriteFile(filepath.Join(outer, "file"), nil, 0o644))
	require.NoError(t, os.Chown(filepath.Join(outer, "file"), 1000, 1000))
	call := v.connect(groups...)
	file := call(protocol.Request{Op: protocol.OpLookup, Target: target}).GetLastEntry().Node.ID
	holder, recalls := v.reconnectHost("holder", protocol.Hold{File: file, Kind: protocol.HoldPages, Count: 1})

	// The holder's pages postpone the first attempt, which has selected the groups of the file alone.
	replies := make(chan *protocol.Reply)
	go func() { replies <- call(newTruncation(target)) }()
	for recallCount := 0; ; recallCount++ {
		select {
		case recalled := <-recalls:
			holder.Recalls.Acknowledge(recalled.Number)
		case reply := <-replies:
			require.NoError(t, reply.GetError())
			require.NotZero(t, recallCount)
			return
		}
	}
}
