package conformance

import (
	"encoding/binary"
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/dirpair"
)

func TestPermissions(t *testing.T) {
	dirpair.Run(t, checkAccessIsFixedAtOpen, checkCreateIgnoresItsOwnMode, checkChangesApplyToNextCall,
		checkVerdictsAreNotShared, checkRelativePathNeedsNoAncestors, checkListingAndSearchAreIndependent,
		checkSpecialFilePermissions, checkSpecialFileNeedsNoPermissionForStat, checkAllGroupsCount, checkAccessUsesRealUser,
		checkDefaultACLReplacesUmask, checkChmodChangesACLMask, checkSetgidDirectory, checkStickyDirectory,
		checkWritesClearSetuid, checkEarlierStoresKeepSetuid, checkChownClearsSetuid, checkOwnerOnlyCalls)
}

const (
	accessACL  = "system.posix_acl_access"
	defaultACL = "system.posix_acl_default"
)

// encodeACL returns the ACL u::rwx,u:UID:PERMISSIONS,g::---,m::rwx,o::---.
func encodeACL(uid int, permissions uint16) []byte {
	const version, noID = 2, 0xffffffff
	entries := []struct {
		Tag, Permissions uint16
		ID               uint32
	}{{0x01, 7, noID}, {0x02, permissions, uint32(uid)}, {0x04, 0, noID}, {0x10, 7, noID}, {0x20, 0, noID}}
	encoded, _ := binary.Append([]byte{version, 0, 0, 0}, binary.LittleEndian, entries) // The type has a fixed size.
	return encoded
}

func checkAccessIsFixedAtOpen(t *testing.T, p pair) {
	runAs(t, alice, func() {
		writeFile(t, p.A+"/file", "old", 0o600)
		b := open(t, p.B+"/file", unix.O_RDWR)
		directory := open(t, p.B, unix.O_DIRECTORY)
		require.NoError(t, dirpair.SetUser(root))
		require.NoError(t, errors.Join(unix.Chmod(p.A+"/file", 0), unix.Chown(p.A+"/file", 0, 0), unix.Chmod(p.A, 0)))
		for _, user := range []dirpair.User{alice, bob} {
			require.NoError(t, dirpair.SetUser(user))
			writeAt(t, b, "newer", 0)
			require.NoError(t, errors.Join(unix.Fallocate(b, 0, 0, 100), unix.Ftruncate(b, 3), unix.Fsync(b), unix.Flock(b, unix.LOCK_EX)))
			requireContent(t, b, "new")
			require.EqualValues(t, 3, fstat(t, b).Size)
			require.Equal(t, unix.EPERM, unix.Fchmod(b, 0o777))
			require.Equal(t, unix.EACCES, tryOpen(getDescriptorPath(b), unix.O_RDONLY))
			seek(t, directory, 0, unix.SEEK_SET)
			require.Len(t, readAllEntries(t, directory), 3)
			require.Equal(t, unix.EACCES, unix.Faccessat(directory, "file", unix.F_OK, 0))
		}
	})
}

func checkCreateIgnoresItsOwnMode(t *testing.T, p pair) {
	runAs(t, alice, func() {
		for _, mode := range []uint32{0o444, 0} {
			a, err := unix.Open(p.A+"/file", unix.O_RDWR|unix.O_CREAT|unix.O_TRUNC, mode)
			require.NoError(t, err)
			write(t, a, "data!")
			require.NoError(t, unix.Ftruncate(a, 4))
			requireContent(t, a, "data")
			requirePermissions(t, p.B+"/file", mode)
			require.Equal(t, unix.EACCES, tryOpen(p.B+"/file", unix.O_RDWR|unix.O_CREAT))
			require.Equal(t, unix.EACCES, unix.Truncate(p.A+"/file", 0))
			require.NoError(t, unix.Unlink(p.B+"/file"))
		}
	})
}

func checkChangesApplyToNextCall(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/directory", 0o755)
	writeFile(t, p.A+"/directory/file", "", 0o755)
	process := dirpair.StartProcess(t, alice)
	for _, path := range []string{p.A + "/directory", p.A + "/directory/file"} {
		for index, change := range []func() error{ // Even changes revoke, odd ones grant.
			func() error { return unix.Chmod(path, 0o750) },
			func() error { return unix.Chown(path, 0, alice.GID) },
			func() error { return unix.Chmod(path, 0o705) },
			func() error { return unix.Chown(path, alice.UID, 0) },
			func() error { return errors.Join(unix.Chmod(path, 0o700), unix.Chown(path, 0, 0)) },
			func() error { return unix.Setxattr(path, accessACL, encodeACL(alice.UID, 5), 0) },
			func() error { return unix.Removexattr(path, accessACL) },
			func() error { return unix.Chmod(path, 0o755) },
		} {
			require.NoError(t, change())
			expected := []error{unix.EACCES, nil}[index%2]
			process.Run(func() {
				require.Equal(t, expected, tryOpen(p.B+"/directory/file", unix.O_RDONLY), "change %d of %s", index, path)
				require.Equal(t, expected, unix.Access(p.B+"/directory/file", unix.R_OK), "change %d of %s", index, path)
			})
		}
	}
}

func checkVerdictsAreNotShared(t *testing.T, p pair) {
	owner, other := dirpair.StartProcess(t, alice), dirpair.StartProcess(t, bob)
	owner.Run(func() {
		makeDirectory(t, p.A+"/private", 0o700)
		writeFile(t, p.A+"/private/file", "secret", 0o666)
	})
	for range 3 {
		owner.Run(func() { requireFile(t, p.B+"/private/file", "secret") })
		other.Run(func() {
			for _, path := range []string{p.B + "/private/file", p.B + "/private/absent"} {
				require.Equal(t, unix.EACCES, tryStat(path))
				require.Equal(t, unix.EACCES, tryOpen(path, unix.O_RDONLY))
				require.Equal(t, unix.EACCES, tryOpen(path, unix.O_PATH))
				require.Equal(t, unix.EACCES, unix.Mkdir(path, 0o755))
			}
			require.Equal(t, unix.EACCES, unix.Chdir(p.B+"/private"))
		})
	}
}

func checkRelativePathNeedsNoAncestors(t *testing.T, p pair) {
	makeDirectory(t, p.A+"/outer", 0o755)
	makeDirectory(t, p.A+"/outer/inner", 0o777)
	process := dirpair.StartProcess(t, alice)
	process.Run(func() { require.NoError(t, unix.Chdir(p.B+"/outer/inner")) })
	require.NoError(t, unix.Chmod(p.A+"/outer", 0))
	process.Run(func() {
		writeFile(t, "file", "data", 0o644)
		require.NoError(t, unix.Rename("file", "moved"))
		requireFile(t, "moved", "data")
		require.Equal(t, unix.EACCES, tryStat("../inner/moved"))
		requireFile(t, "moved", "data")
	})
}

func checkListingAndSearchAreIndependent(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "data", 0o644)
	require.NoError(t, unix.Chmod(p.A, 0o711))
	runAs(t, alice, func() {
		requireFile(t, p.B+"/file", "data")
		require.Equal(t, unix.EACCES, tryOpen(p.B, unix.O_DIRECTORY))
	})
	require.NoError(t, unix.Chmod(p.A, 0o744))
	runAs(t, alice, func() {
		require.Len(t, readAllEntries(t, open(t, p.B, unix.O_DIRECTORY)), 3)
		require.Equal(t, unix.EACCES, tryStat(p.B+"/file"))
	})
}

// The client's kernel opens FIFOs and sockets without an upcall.
func checkSpecialFilePermissions(t *testing.T, p pair) {
	require.NoError(t, unix.Mkfifo(p.A+"/fifo", 0o600))
	listenOnSocket(t, p.B+"/socket")
	open(t, p.B+"/fifo", unix.O_RDWR)
	for mode, expected := range map[uint32]struct{ read, write error }{
		0o600: {unix.EACCES, unix.EACCES}, 0o604: {nil, unix.EACCES}, 0o602: {unix.EACCES, nil}, 0o606: {nil, nil},
	} {
		require.NoError(t, errors.Join(unix.Chmod(p.A+"/fifo", mode), unix.Chmod(p.A+"/socket", mode)))
		runAs(t, alice, func() {
			require.Equal(t, expected.read, tryOpen(p.B+"/fifo", unix.O_RDONLY), "mode %#o", mode)
			require.Equal(t, expected.write, tryOpen(p.B+"/fifo", unix.O_WRONLY), "mode %#o", mode)
			require.Equal(t, expected.write, getError(connectToSocket(t, p.B+"/socket")), "mode %#o", mode)
		})
	}
}

func checkSpecialFileNeedsNoPermissionForStat(t *testing.T, p pair) {
	require.NoError(t, errors.Join(unix.Mkfifo(p.A+"/fifo", 0), unix.Mknod(p.A+"/socket", unix.S_IFSOCK, 0)))
	runAs(t, alice, func() {
		for _, path := range []string{p.B + "/fifo", p.B + "/socket"} {
			require.NoError(t, errors.Join(tryStat(path), unix.Rename(path, path+"2"), unix.Unlink(path+"2")))
		}
	})
}

func checkAllGroupsCount(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o040)
	process := dirpair.StartProcess(t, root)
	for _, groupCount := range []int{1, 17, 1000, 65536} {
		user := alice
		for index := range groupCount {
			user.Groups = append(user.Groups, uint32(100000+index))
		}
		require.NoError(t, unix.Chown(p.A+"/file", 0, int(user.Groups[groupCount-1])))
		process.Run(func() {
			require.NoError(t, dirpair.SetUser(user))
			requireFile(t, p.B+"/file", "")
			user.Groups = user.Groups[:groupCount-1]
			require.NoError(t, dirpair.SetUser(user))
			require.Equal(t, unix.EACCES, tryOpen(p.B+"/file", unix.O_RDONLY), "%d groups", groupCount)
		})
	}
}

func checkAccessUsesRealUser(t *testing.T, p pair) {
	writeFile(t, p.A+"/file", "", 0o600)
	runAs(t, alice, func() {
		_, _, errno := unix.RawSyscall(unix.SYS_SETRESUID, uintptr(alice.UID), 0, 0)
		require.Zero(t, errno)
		require.Equal(t, unix.EACCES, unix.Access(p.B+"/file", unix.R_OK))
		require.NoError(t, unix.Faccessat2(unix.AT_FDCWD, p.B+"/file", unix.R_OK, unix.AT_EACCESS))
		require.Equal(t, unix.EACCES, unix.Faccessat2(unix.AT_FDCWD, p.B+"/file", unix.X_OK, unix.AT_EACCESS))
	})
}

func checkDefaultACLReplacesUmask(t *testing.T, p pair) {
	runAs(t, alice, func() {
		unix.Umask(0o077)
		require.NoError(t, tryOpen(p.B+"/plain", unix.O_CREAT))
		requirePermissions(t, p.A+"/plain", 0o600)
		makeDirectory(t, p.A+"/shared", 0o755)
		require.NoError(t, unix.Setxattr(p.A+"/shared", defaultACL, encodeACL(bob.UID, 7), 0))
		require.NoError(t, errors.Join(tryOpen(p.B+"/shared/file", unix.O_CREAT), unix.Mkdir(p.B+"/shared/directory", 0o777),
			unix.Mkfifo(p.B+"/shared/fifo", 0o666), linkDescriptor(open(t, p.B+"/shared", unix.O_TMPFILE|unix.O_RDWR), p.B+"/shared/temporary")))
	})
	for name, mode := range map[string]uint32{"file": 0o660, "directory": 0o770, "fifo": 0o660, "temporary": 0o660} {
		requirePermissions(t, p.A+"/shared/"+name, mode)
		runAs(t, bob, func() { require.NoError(t, unix.Access(p.A+"/shared/"+name, unix.R_OK|unix.W_OK)) })
	}
	require.Equal(t, string(encodeACL(bob.UID, 7)), getXattr(t, p.A+"/shared/directory", defaultACL))
}

func checkChmodChangesACLMask(t *testing.T, p pair) {
	a, b := p.Join("file")
	writeFile(t, a, "", 0o600)
	require.NoError(t, unix.Setxattr(a, accessACL, encodeACL(alice.UID, 6), 0))
	requirePermissions(t, b, 0o770)
	require.Equal(t, string(encodeACL(alice.UID, 6)), getXattr(t, b, accessACL))
	require.NoError(t, unix.Chmod(a, 0o740))
	require.NotEqual(t, string(encodeACL(alice.UID, 6)), getXattr(t, b, accessACL))
	runAs(t, alice, func() {
		require.NoError(t, tryOpen(b, unix.O_RDONLY))
		require.Equal(t, unix.EACCES, tryOpen(b, unix.O_WRONLY))
		require.Equal(t, unix.EPERM, unix.Setxattr(b, accessACL, encodeACL(alice.UID, 7), 0))
	})
}

func checkSetgidDirectory(t *testing.T, p pair) {
	require.NoError(t, errors.Join(unix.Chown(p.A, 0, bob.GID), unix.Chmod(p.A, 0o2777)))
	runAs(t, alice, func() {
		require.NoError(t, errors.Join(unix.Mknod(p.B+"/file", unix.S_IFREG|0o2755, 0), unix.Mkdir(p.B+"/directory", 0o755), unix.Symlink("file", p.B+"/link")))
		requirePermissions(t, p.A+"/directory", 0o2755)
		requirePermissions(t, p.A+"/file", 0o755) // The creator is not in the group.
		require.NoError(t, unix.Chmod(p.B+"/file", 0o2750))
		requirePermissions(t, p.A+"/file", 0o750)
	})
	for _, name := range listNames(t, p.A) {
		require.EqualValues(t, bob.GID, lstat(t, p.A+"/"+name).Gid, name)
	}
}

func checkStickyDirectory(t *testing.T, p pair) {
	require.NoError(t, unix.Chmod(p.A, 0o1777))
	runAs(t, alice, func() {
		writeFile(t, p.A+"/file", "", 0o666)
		makeDirectory(t, p.A+"/directory", 0o777)
	})
	runAs(t, bob, func() {
		writeFile(t, p.B+"/own", "", 0o666)
		require.Equal(t, unix.EPERM, unix.Unlink(p.B+"/file"))
		require.Equal(t, unix.EPERM, unix.Rmdir(p.B+"/directory"))
		require.Equal(t, unix.EPERM, unix.Rename(p.B+"/file", p.B+"/moved"))
		require.Equal(t, unix.EPERM, unix.Rename(p.B+"/own", p.B+"/file"))
		require.Equal(t, unix.EPERM, rename(p.B+"/own", p.B+"/file", unix.RENAME_EXCHANGE))
	})
	require.EqualValues(t, 1, lstat(t, p.A+"/file").Nlink)
	require.NoError(t, unix.Chown(p.A, bob.UID, -1))
	runAs(t, bob, func() { require.NoError(t, unix.Unlink(p.B+"/file")) })
}

func checkWritesClearSetuid(t *testing.T, p pair) {
	a, b := p.Join("file")
	for name, change := range map[string]func(fd int) error{
		"write":     func(fd int) error { return getError(unix.Write(fd, []byte("x"))) },
		"ftruncate": func(fd int) error { return unix.Ftruncate(fd, 1) },
		"truncate":  func(int) error { return unix.Truncate(b, 1) },
		"O_TRUNC":   func(int) error { return tryOpen(b, unix.O_WRONLY|unix.O_TRUNC) },
		"fallocate": func(fd int) error { return unix.Fallocate(fd, 0, 0, 100) },
	} {
		for _, test := range []struct {
			opener, writer dirpair.User
			expectedMode   uint32
		}{{alice, alice, 0o777}, {root, alice, 0o777}, {root, root, 0o6777}} {
			runAs(t, root, func() {
				writeFile(t, a, "data", 0o6777)
				require.NoError(t, dirpair.SetUser(test.opener))
				fd := open(t, b, unix.O_WRONLY)
				require.NoError(t, dirpair.SetUser(test.writer))
				require.NoError(t, change(fd), "%s: %+v", name, test)
				require.Equal(t, unix.S_IFREG|test.expectedMode, lstat(t, a).Mode, "%s: %+v", name, test)
			})
		}
	}
}

func checkEarlierStoresKeepSetuid(t *testing.T, p pair) {
	for index, directory := range []string{p.A, p.B} {
		name, fd := fmt.Sprint("/file", index), 0
		require.NoError(t, identity.RunAs(protocol.Credentials{UID: uint32(alice.UID), GID: uint32(alice.GID)}, func() (err error) {
			fd, err = unix.Open(p.A+name, unix.O_RDWR|unix.O_CREAT|unix.O_CLOEXEC, 0o755)
			return err
		}))
		defer unix.Close(fd)
		require.NoError(t, unix.Ftruncate(fd, 3))
		memory := mapFile(t, fd, 3, unix.MAP_SHARED)
		store(t, memory, "new")
		require.NoError(t, unix.Chmod(directory+name, 0o6755))
		require.NoError(t, unix.Msync(memory, unix.MS_SYNC))
		requirePermissions(t, p.B+name, 0o6755)
	}
}

func checkChownClearsSetuid(t *testing.T, p pair) {
	a, b := p.Join("file")
	for mode, expected := range map[uint32]uint32{0o6755: 0o755, 0o6644: 0o2644} {
		for _, uid := range []int{alice.UID, -1} {
			writeFile(t, a, "", mode)
			require.NoError(t, unix.Chown(b, uid, -1))
			requirePermissions(t, a, expected)
		}
	}
}

func checkOwnerOnlyCalls(t *testing.T, p pair) {
	writeFile(t, p.A+"/writable", "", 0o666)
	writeFile(t, p.A+"/readable", "", 0o644)
	runAs(t, dirpair.User{UID: alice.UID, GID: alice.GID, Groups: []uint32{4000}}, func() {
		require.NoError(t, unix.Utimes(p.B+"/writable", nil))
		require.Equal(t, unix.EACCES, unix.Utimes(p.B+"/readable", nil))
		require.Equal(t, unix.EPERM, unix.Utimes(p.B+"/writable", make([]unix.Timeval, 2)))
		require.Equal(t, unix.EPERM, unix.Chmod(p.B+"/writable", 0o666))
		require.Equal(t, unix.EPERM, unix.Chown(p.B+"/writable", -1, alice.GID))
		require.Equal(t, unix.EPERM, unix.Mknod(p.B+"/device", unix.S_IFCHR, int(unix.Mkdev(1, 3))))
		writeFile(t, p.A+"/own", "", 0)
		require.NoError(t, errors.Join(unix.Chown(p.B+"/own", alice.UID, 4000), unix.Utimes(p.B+"/own", make([]unix.Timeval, 2))))
		require.Equal(t, unix.EPERM, unix.Chown(p.B+"/own", bob.UID, -1))
		require.Equal(t, unix.EPERM, unix.Chown(p.B+"/own", -1, bob.GID))
	})
}
