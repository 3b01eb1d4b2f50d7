package permission

import (
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

var (
	member   = newUser(61001, renderGID, otherGID)
	outsider = newUser(61002)
)

// The tags of the named entries of a POSIX ACL.
const aclUser, aclGroup = 0x02, 0x08

// setACL gives the owner all permissions, the owning group none, id the
// permissions named, and everybody else the permissions other.
func setACL(path string, tag uint16, id uint32, named, other uint16) error {
	type entry struct {
		Tag, Permissions uint16
		ID               uint32
	}
	entries := []entry{{0x01, 7, 0}, {0x04, 0, 0}, {0x10, 7, 0}, {0x20, other, 0}, {tag, named, id}}
	slices.SortFunc(entries, func(a, b entry) int { return int(a.Tag) - int(b.Tag) })
	value, err := binary.Append([]byte{2, 0, 0, 0}, binary.LittleEndian, entries)
	if err != nil {
		return err
	}
	return unix.Setxattr(path, "system.posix_acl_access", value, 0)
}

func TestEveryOneOf65536GroupsCounts(t *testing.T) {
	t.Parallel()
	const firstGID, lastGID = 4_000_000_000, 4_000_000_000 + protocol.MaxGroupCount - 1 // the longest encoding
	caller := newUser(61001)
	for gid := uint32(firstGID); gid <= lastGID; gid++ {
		caller.Groups = append(caller.Groups, gid)
	}
	f := startFixture(t, testcluster.Options{}, caller)
	for gid, expected := range map[uint32]error{firstGID: nil, firstGID + 16: nil, lastGID: nil, lastGID + 1: unix.EACCES} {
		require.Equal(t, expected, tryOpen(caller, f.createFile(t, fmt.Sprint(gid), 0o060, 0, gid), unix.O_RDWR), "gid %d", gid)
	}
	path := filepath.Join(f.createFile(t, "directory/", 0o070, 0, lastGID), "created")
	require.NoError(t, tryOpen(caller, path, unix.O_CREAT))
	descriptor := openAs(t, caller, path, unix.O_RDWR)
	require.NoError(t, identity.RunAs(caller, func() error {
		// The largest frame there is: two full group lists and a full write.
		assert.NoError(t, getError(unix.Write(descriptor, make([]byte, protocol.MaxDataSize))))
		assert.Equal(t, unix.EPERM, unix.Fchown(descriptor, -1, 1))
		return unix.Fchown(descriptor, -1, lastGID)
	}))
	require.Equal(t, [2]uint32{caller.UID, lastGID}, getOwner(t, f.getPath(0, "directory/created")))

	last := openAs(t, caller, f.getPath(1, fmt.Sprint(lastGID)), unix.O_RDONLY)
	require.NoError(t, f.setUser(newUser(caller.UID, caller.Groups[:len(caller.Groups)-1]...)))
	require.Equal(t, unix.EACCES, readByte(last))
	require.NoError(t, tryOpen(caller, f.getPath(1, fmt.Sprint(firstGID)), unix.O_RDWR))
}

func TestVerdictsAreNotSharedBetweenCallers(t *testing.T) {
	t.Parallel()
	startFixture(t, testcluster.Options{}, member, outsider).checkVerdicts(t)
}

// A cache forwards each denial, and two of the three callers get only those.
func TestVerdictsAreNotSharedThroughCaches(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{UsesCaches: true}, member, outsider)
	f.RequireHitRate(0.1)
	workload.WaitUntil(t, time.Minute, "the cache answers", func() bool {
		workload.MustGet(os.Stat(f.GetMountPath(1, 0)))
		return f.ReadHitCount(1) > 0
	})
	f.checkVerdicts(t)
}

func (f fixture) checkVerdicts(t *testing.T) {
	f.createFile(t, "private/", 0o070, 0, renderGID)
	inside, file := f.createFile(t, "private/file", 0o666, 0, 0), f.createFile(t, "file", 0o060, 0, renderGID)
	require.NoError(t, unix.Mkfifo(f.getPath(0, "fifo"), 0o060))
	require.NoError(t, unix.Chown(f.getPath(0, "fifo"), 0, renderGID))
	require.NoError(t, unix.Chmod(f.getPath(0, "fifo"), 0o060))
	require.NoError(t, unix.Setxattr(f.getPath(0, "file"), "user.key", []byte("value"), 0))
	calls := map[string]func() error{
		"stat":     func() error { return unix.Stat(inside, new(unix.Stat_t)) },
		"O_PATH":   func() error { return openAndClose(inside, unix.O_PATH) },
		"open":     func() error { return openAndClose(file, unix.O_RDWR) },
		"opendir":  func() error { return openAndClose(filepath.Dir(inside), unix.O_RDONLY) },
		"access":   func() error { return unix.Faccessat2(unix.AT_FDCWD, file, unix.R_OK, unix.AT_EACCESS) },
		"getxattr": func() error { return getError(unix.Getxattr(file, "user.key", nil)) },
		"FIFO":     func() error { return openAndClose(f.getPath(1, "fifo"), unix.O_RDWR) },
	}
	var callers errgroup.Group
	for _, caller := range []user{member, outsider, newUser(member.UID)} {
		for name, call := range calls {
			expected := []error{map[bool]error{false: unix.EACCES}[len(caller.Groups) > 0]}
			if expected[0] != nil && name == "O_PATH" && !dirpair.ProbeKernel(t).KeepsDentryAfterError {
				expected = append(expected, unix.ENOMEM) // while another caller has the directory open
			}
			callers.Go(func() error {
				return identity.RunAs(caller, func() error {
					for range 200 {
						if !assert.Contains(t, expected, call(), "%s as %v", name, caller) {
							break
						}
					}
					return nil
				})
			})
		}
	}
	require.NoError(t, callers.Wait())
}

func TestOpenDescriptors(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, member)
	changed := openAs(t, member, f.createFile(t, "changed", 0o060, 0, renderGID), unix.O_RDWR)
	file := openAs(t, member, f.createFile(t, "file", 0o060, 0, renderGID), unix.O_RDWR)
	unlinked := openAs(t, member, f.createFile(t, "unlinked", 0o060, 0, renderGID), unix.O_RDWR)
	directory := openAs(t, member, f.createFile(t, "directory/", 0o070, 0, renderGID), unix.O_RDONLY)
	owned := openAs(t, member, f.createFile(t, "owned", 0o600, member.UID, primaryGID), unix.O_RDWR)
	require.NoError(t, unix.Unlink(f.getPath(0, "unlinked")))
	expectResults := func(state string, expected error, descriptors ...int) {
		for index, descriptor := range descriptors {
			assert.NoError(t, identity.RunAs(member, func() error {
				assert.Equal(t, []error{expected, expected, expected, expected}, []error{
					readByte(descriptor), writeByte(descriptor), unix.Ftruncate(descriptor, 5), unix.Fallocate(descriptor, 0, 0, 5),
				}, "%s: descriptor at index %d", state, index)
				return nil
			}))
		}
	}

	require.NoError(t, unix.Chmod(f.getPath(0, "changed"), 0))
	require.NoError(t, unix.Chown(f.getPath(0, "changed"), 1, 1))
	require.NoError(t, f.setUser(outsider))
	expectResults("after chmod, chown and another user's change", nil, changed, file, unlinked, owned)

	require.NoError(t, f.setUser(newUser(member.UID, renderGID)))
	expectResults("without an unrelated group", nil, file, unlinked, owned)
	require.NoError(t, listDirectory(directory))

	require.NoError(t, f.setUser(newUser(member.UID)))
	expectResults("without the group", unix.EACCES, changed, file, unlinked)
	expectResults("without the group", nil, owned)
	require.Equal(t, unix.EACCES, listDirectory(directory))
	f.KillNode("server0")
	f.StartNode("server0")
	expectResults("after a restart", unix.EACCES, changed, file, unlinked)

	require.NoError(t, f.removeUser(member.UID))
	expectResults("without the user", unix.EACCES, changed, file, unlinked, owned)

	require.NoError(t, f.setUser(member))
	expectResults("restored", nil, changed, file, unlinked, owned)
}

// A group can deny access, so the server must not simply drop one.
func TestDroppedGroupGrantsNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, member, outsider)
	file, directory := f.createFile(t, "file", 0o606, 0, renderGID), f.createFile(t, "directory/", 0o707, 0, renderGID)
	inside, acl := f.createFile(t, "directory/file", 0o666, 0, 0), f.createFile(t, "acl", 0o606, 0, 0)
	require.NoError(t, setACL(f.getPath(0, "acl"), aclGroup, renderGID, 0, 6))
	listable := f.createFile(t, "listable/", 0o757, 0, renderGID)
	victim, source := f.createFile(t, "listable/victim", 0o666, 0, 0), f.createFile(t, "source", 0o666, member.UID, 0)
	require.NoError(t, tryOpen(outsider, file, unix.O_RDWR))
	require.NoError(t, tryOpen(outsider, acl, unix.O_RDWR))
	for _, granted := range []user{member, newUser(member.UID)} {
		require.NoError(t, f.setUser(granted))
		for _, caller := range []user{member, {UID: member.UID, GID: renderGID}} {
			require.NoError(t, identity.RunAs(caller, func() error {
				for name, err := range map[string]error{
					"open":        openAndClose(file, unix.O_RDONLY),
					"open ACL":    openAndClose(acl, unix.O_RDONLY),
					"O_CREAT":     openAndClose(file, unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC),
					"access":      unix.Faccessat2(unix.AT_FDCWD, file, unix.R_OK, unix.AT_EACCESS),
					"truncate":    unix.Truncate(file, 0),
					"utimes":      unix.Utimes(file, nil),
					"getxattr":    getError(unix.Getxattr(file, "user.key", nil)),
					"setxattr":    unix.Setxattr(file, "user.key", nil, 0),
					"removexattr": unix.Removexattr(file, "user.key"),
					"search":      unix.Stat(inside, new(unix.Stat_t)),
					"opendir":     openAndClose(directory, unix.O_RDONLY),
					"create":      openAndClose(listable+"/new", unix.O_CREAT),
					"O_TMPFILE":   openAndClose(listable, unix.O_TMPFILE|unix.O_RDWR),
					"mkdir":       unix.Mkdir(listable+"/new", 0o700),
					"link":        unix.Link(source, listable+"/new"),
					"rename into": unix.Rename(source, listable+"/new"),
					"rename from": unix.Rename(victim, f.getPath(1, "moved")),
					"unlink":      unix.Unlink(victim),
				} {
					assert.Equal(t, unix.EACCES, err, "%s as %v, granted %v", name, caller, granted)
				}
				return nil
			}))
		}
	}
}

func TestClaimsCountOnlyWithClientIdentity(t *testing.T) {
	t.Parallel()
	for mode, expected := range map[string]struct {
		openError, chownError error
		gid                   uint32
	}{"server": {unix.EACCES, unix.EPERM, primaryGID}, "client": {nil, nil, otherGID}} {
		f := startFixture(t, testcluster.Options{Identity: mode}, outsider)
		file, created := f.createFile(t, "file", 0o060, 0, renderGID), f.getPath(1, "created")
		require.Equal(t, expected.openError, tryOpen(newUser(outsider.UID, renderGID), file, unix.O_RDONLY))
		require.Equal(t, expected.openError, tryOpen(user{UID: outsider.UID, GID: renderGID}, file, unix.O_RDONLY))
		require.Equal(t, expected.openError, tryOpen(newUser(61999), f.createFile(t, "public", 0o666, 0, 0), unix.O_RDONLY))
		require.NoError(t, tryOpen(user{UID: outsider.UID, GID: otherGID}, created, unix.O_CREAT))
		require.Equal(t, [2]uint32{outsider.UID, expected.gid}, getOwner(t, created))
		require.Equal(t, expected.chownError, identity.RunAs(newUser(outsider.UID, renderGID), func() error { return unix.Chown(created, -1, renderGID) }))
	}
}

func TestDamagedGroupFileGrantsNothing(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, member)
	path := f.createFile(t, "file", 0o060, 0, renderGID)
	descriptor := openAs(t, member, path, unix.O_RDONLY)
	// Cut short, the name of the only member is that of our user.
	text := fmt.Sprintf("render:x:%d:user%d9\n", renderGID, member.UID)
	damages := []func() error{
		func() error { return os.Remove(f.groupFile) },
		func() error { return os.WriteFile(f.groupFile, make([]byte, len(text)), 0o644) },
	}
	for length := range len(text) {
		damages = append(damages, func() error { return os.WriteFile(f.groupFile, []byte(text[:length]), 0o644) })
	}
	for index, damage := range damages {
		require.NoError(t, damage())
		require.Equal(t, unix.EACCES, tryOpen(member, path, unix.O_RDONLY), "damage %d", index)
		require.Equal(t, unix.EACCES, readByte(descriptor), "damage %d", index)
		require.NoError(t, f.setUser(member))
		require.NoError(t, readByte(descriptor))
	}
	require.Contains(t, f.ReadLog("server0"), "group:1: no newline at the end of the line")
}

func TestShadowUtilitiesAffectOnlyTheirUser(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, member)
	path := f.createFile(t, "file", 0o060, 0, renderGID)
	runTool := func(name string, arguments ...string) {
		output, err := exec.Command(name, append([]string{"--root", filepath.Dir(filepath.Dir(f.groupFile))}, arguments...)...).CombinedOutput()
		require.NoError(t, err, "%s: %s", name, output)
	}
	stopped := make(chan struct{})
	var bystander errgroup.Group
	bystander.Go(func() (err error) {
		for err == nil && !isClosed(stopped) {
			err = tryOpen(member, path, unix.O_RDONLY)
		}
		return err
	})
	defer func() { close(stopped); assert.NoError(t, bystander.Wait()) }()
	for uid := uint32(61100); uid < 61110; uid++ {
		name, group, added := fmt.Sprint("added", uid), fmt.Sprint("group", renderGID), user{UID: uid, GID: otherGID, Groups: []uint32{renderGID}}
		runTool("useradd", "--no-log-init", "--no-create-home", "--uid", fmt.Sprint(uid), "--gid", fmt.Sprint(otherGID), "--groups", group, name)
		require.NoError(t, tryOpen(added, path, unix.O_RDONLY))
		runTool("usermod", "--groups", "", name)
		require.Equal(t, unix.EACCES, tryOpen(added, path, unix.O_RDONLY))
	}
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// Squashed root and ordinary users have none of the server's capabilities.
func TestOnlyGrantedRootHasPrivileges(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, member)
	secret := f.createFile(t, "secret", 0o660, 0, 0)
	f.createFile(t, "private/", 0o700, member.UID, 0)
	for _, test := range []struct {
		client        int
		caller        user
		owner         [2]uint32
		denied, fails error
	}{
		{0, user{}, [2]uint32{0, 0}, nil, nil},
		{1, user{}, [2]uint32{nobodyID, nobodyID}, unix.EACCES, unix.EPERM},
		{1, user{GID: renderGID}, [2]uint32{nobodyID, nobodyID}, unix.EACCES, unix.EPERM},
		{0, outsider, [2]uint32{outsider.UID, primaryGID}, unix.EACCES, unix.EPERM},
	} {
		require.NoError(t, f.setUser(outsider))
		path := f.getPath(test.client, fmt.Sprint(test.client, test.caller))
		require.NoError(t, tryOpen(test.caller, path, unix.O_CREAT))
		require.Equal(t, test.owner, getOwner(t, path))
		require.NoError(t, identity.RunAs(test.caller, func() error {
			assert.Equal(t, []error{test.denied, test.denied, test.fails, test.fails, test.fails, test.fails}, []error{
				openAndClose(f.getPath(test.client, "secret"), unix.O_RDONLY),
				openAndClose(f.getPath(test.client, "private/file"), unix.O_CREAT),
				unix.Chmod(f.getPath(test.client, "secret"), 0o660),
				unix.Setxattr(path, "trusted.key", nil, 0),
				unix.Mknod(path+".device", unix.S_IFCHR, int(unix.Mkdev(1, 3))),
				unix.Chown(path, 1, 1),
			}, "client %d, caller %v", test.client, test.caller)
			return nil
		}))
	}
	require.Equal(t, unix.EPERM, unix.Unlink(secret), "the volume's root is sticky")
}

func TestRevokedHostLosesItsMount(t *testing.T) {
	t.Parallel()
	f := startFixture(t, testcluster.Options{}, member)
	path := f.createFile(t, "file", 0o666, 0, 0)
	descriptor := openAs(t, member, path, unix.O_RDWR)
	require.NoError(t, f.GetAuthority().Revoke("client", "client1"))
	waitForLog(t, f.Cluster, "server0", "closing the connection of a revoked certificate")
	for _, err := range []error{writeByte(descriptor), readByte(descriptor), tryOpen(member, path, unix.O_RDONLY)} {
		require.Contains(t, []error{unix.ETIMEDOUT, unix.EIO}, err)
	}
	content, err := os.ReadFile(f.getPath(0, "file"))
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
}
