package diskfault

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

func callIoctl(t *testing.T, path string, request uintptr, argument unsafe.Pointer) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, file.Fd(), request, uintptr(argument))
	require.Zero(t, errno)
}

func addEncryptionKey(t *testing.T, m *machine.Machine) (identifier [16]byte) {
	argument := struct {
		unix.FscryptAddKeyArg
		key [64]byte
	}{key: [64]byte(makeData(64))}
	argument.Key_spec.Type, argument.Raw_size = unix.FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER, uint32(len(argument.key))
	callIoctl(t, m.Image.Mountpoint, unix.FS_IOC_ADD_ENCRYPTION_KEY, unsafe.Pointer(&argument))
	return [16]byte(argument.Key_spec.U[:])
}

// createLockedDirectory stops the server, and returns the encoded name of the only file of the directory "locked".
func createLockedDirectory(t *testing.T, m *machine.Machine) string {
	m.Initialize()
	require.NoError(t, errors.Join(os.Mkdir(m.GetPath("locked"), 0), os.Chmod(m.GetPath("locked"), 0o777)))
	policy := unix.FscryptPolicyV2{
		Version: unix.FSCRYPT_POLICY_V2, Contents_encryption_mode: unix.FSCRYPT_MODE_AES_256_XTS,
		Filenames_encryption_mode: unix.FSCRYPT_MODE_AES_256_CTS, Master_key_identifier: addEncryptionKey(t, m),
	}
	callIoctl(t, m.GetPath("locked"), unix.FS_IOC_SET_ENCRYPTION_POLICY, unsafe.Pointer(&policy))
	require.NoError(t, os.WriteFile(m.GetPath("locked/file"), nil, 0o644))
	m.Reboot() // which removes the key
	entries, err := os.ReadDir(m.GetPath("locked"))
	require.NoError(t, err)
	return entries[0].Name()
}

func TestRemovalWithoutTheEncryptionKeySurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	m := machine.New(t, "ext4", "-O", "encrypt")
	m.Options.LogSize = logSize
	for _, crashStep := range []string{"none", "intent-logged", "orphan-linked", "executed"} {
		for _, addsKey := range []bool{false, true} {
			description := fmt.Sprintf("crashStep=%s addsKey=%v", crashStep, addsKey)
			unlink := machine.NewRequest(protocol.OpUnlink, "locked/"+createLockedDirectory(t, m))
			m.InterceptSteps(func(step machine.Step) error {
				if step.Name == crashStep {
					return errors.Join(unix.EIO, m.CommitJournal())
				}
				return nil
			})
			require.NoError(t, m.Start())
			client := m.NewClient("client")
			if crashStep == "none" {
				client.MustCall(unlink)
			} else {
				_, err := client.Send(*client.Number(unlink, 0))
				require.Error(t, err, description)
			}
			m.CutPower()
			m.InterceptSteps(nil)
			if addsKey {
				addEncryptionKey(t, m)
			}
			require.NoError(t, m.Start(), description)
			client.Resume()

			expectedErrno, expectedCount := unix.Errno(0), 0
			if addsKey && (crashStep == "intent-logged" || crashStep == "orphan-linked") { // as if the key had preceded the call
				expectedErrno, expectedCount = unix.ENOENT, 1
			}
			reply, err := client.Send(*unlink)
			require.NoError(t, err)
			require.Equal(t, expectedErrno, reply.Errno, description)
			entries, err := os.ReadDir(m.GetPath("locked"))
			require.NoError(t, err)
			require.Len(t, entries, expectedCount, description)
		}
	}
}
