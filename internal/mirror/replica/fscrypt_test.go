package replica

import (
	"errors"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// encryptedPair has the fscrypt directory "private", with the file "contract", on its primary. Its standby is in sync.
type encryptedPair struct {
	*pair
	key unix.FscryptKeySpecifier
}

func newEncryptedPair(t *testing.T, configure ...func(*volume.Options)) *encryptedPair {
	p := &encryptedPair{pair: newPair(t, "ext4", configure...)}
	p.stopPrimary()
	disk := p.disks[0]
	formatDisk(t, disk, "-O", "encrypt")
	disk.Initialize()
	require.NoError(t, errors.Join(os.Mkdir(disk.GetPath("private"), 0), os.Chmod(disk.GetPath("private"), 0o777)))
	p.addKey()
	policy := unix.FscryptPolicyV2{
		Version: unix.FSCRYPT_POLICY_V2, Contents_encryption_mode: unix.FSCRYPT_MODE_AES_256_XTS,
		Filenames_encryption_mode: unix.FSCRYPT_MODE_AES_256_CTS, Master_key_identifier: [16]byte(p.key.U[:]),
	}
	p.callIoctl(disk.GetPath("private"), unix.FS_IOC_SET_ENCRYPTION_POLICY, unsafe.Pointer(&policy))
	require.NoError(t, os.Symlink("target", disk.GetPath("private/contract"))) // no copy opens it, which would need the key
	p.openPrimary()
	p.startStandby(0)
	p.waitUntilInSync()
	return p
}

func (p *encryptedPair) callIoctl(path string, request uintptr, argument unsafe.Pointer) {
	file, err := os.Open(path)
	require.NoError(p.t, err)
	defer file.Close()
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument))
	require.Zero(p.t, errno)
}

func (p *encryptedPair) addKey() {
	argument := struct {
		unix.FscryptAddKeyArg
		key [64]byte
	}{key: [64]byte{1}}
	argument.Key_spec.Type, argument.Raw_size = unix.FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER, uint32(len(argument.key))
	p.callIoctl(p.disks[0].Image.Mountpoint, unix.FS_IOC_ADD_ENCRYPTION_KEY, unsafe.Pointer(&argument))
	p.key = argument.Key_spec
}

// removeKey returns the encoded name of the file.
func (p *encryptedPair) removeKey() string {
	argument := unix.FscryptRemoveKeyArg{Key_spec: p.key}
	p.waitUntil("no file uses the key", func() bool {
		p.callIoctl(p.disks[0].Image.Mountpoint, unix.FS_IOC_REMOVE_ENCRYPTION_KEY, unsafe.Pointer(&argument))
		return argument.Removal_status_flags&unix.FSCRYPT_KEY_REMOVAL_STATUS_FLAG_FILES_BUSY == 0
	})
	names := p.listNames(0)
	require.NotContains(p.t, names, "contract")
	return names[0]
}

func (p *encryptedPair) listNames(disk int) (names []string) {
	entries, err := os.ReadDir(p.disks[disk].GetPath("private"))
	require.NoError(p.t, err)
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	return names
}

func TestCatchUpWaitsForTheKeyOfAnEncryptedDirectory(t *testing.T) {
	t.Parallel()
	p := newEncryptedPair(t)
	p.stopStandby()
	p.removeKey()
	p.startStandby(0)
	p.waitUntil("it follows, or is refused", func() bool { return p.follower.GetStatus().Error != "" || p.follower.GetStatus().IsFollowing })
	require.Contains(t, p.follower.GetStatus().Error, "add its key")
	require.Equal(t, []string{"contract"}, p.listNames(1))

	p.addKey()
	p.waitUntilInSync()
	p.requireIdentical()
}

// The standby cannot find that name, and must not take it for removed.
func TestRemovalOfAnEncodedNameDropsTheStandby(t *testing.T) {
	t.Parallel()
	p := newEncryptedPair(t)
	require.Zero(t, newCaller(t, p.volume, "caller").call(machine.NewRequest(protocol.OpUnlink, "private/"+p.removeKey())).Errno)
	require.False(t, p.primary.GetStatus().IsInSync)
}

func TestIncrementalCatchUpRemovesTheFileOfAnEncodedName(t *testing.T) {
	t.Parallel()
	p := newEncryptedPair(t, enableJournal)
	p.stopStandby()
	require.Zero(t, newCaller(t, p.volume, "caller").call(machine.NewRequest(protocol.OpUnlink, "private/"+p.removeKey())).Errno)
	p.addKey()
	p.startStandby(0)
	p.waitUntilInSync()
	require.True(t, p.follower.GetStatus().IsIncremental)
	require.Empty(t, p.listNames(1))
}
