package volume

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/protocol"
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
			require.NoError(t, unix.Setxattr(path, accessACLName, makeGroupACL(member, groupPermissions, otherPermissions), 0))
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
			})
		}
	}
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
