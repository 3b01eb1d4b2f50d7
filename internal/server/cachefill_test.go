package server

import (
	"bytes"
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestFillsEqualReplies(t *testing.T) {
	f := startCacheFixture(t, "xfs")
	client := f.connectMount()
	opened := client.requireSuccess(makePathRequest(protocol.OpOpen, filePath))
	inodes := f.cache.fillPath(filePath).Inodes
	require.Len(t, inodes, len(opened.Entries))
	for index, entry := range opened.Entries {
		require.Equal(t, entry.Node.ID, inodes[index].ID)
		require.Equal(t, entry.Attributes, inodes[index].Attributes)
		require.LessOrEqual(t, inodes[index].Lifetime, fill.EntryLifetime)
	}
	read := makeFileRequest(protocol.OpRead, opened)
	read.Length, read.Mode, read.Flags = protocol.MaxDataSize, protocol.ReadPart, protocol.FlagPageCache
	pages, data := client.requireSuccess(read), f.cache.fillData(inodes[2].ID)
	require.Equal(t, pages.Data, data.Data)
	require.NotZero(t, pages.Offset)
	require.Equal(t, []uint64{pages.Offset, pages.Offset}, []uint64{data.PageVersion, inodes[2].PageVersion})
	check := cachewire.Check{Client: f.cache.attachClient(client).ID, File: inodes[2].ID, NeedsDataVersion: true}
	require.Equal(t, pages.Count, f.cache.validateChecks(check).Results[0].DataVersion)

	listed := client.requireSuccess(makeFileRequest(protocol.OpReadDirectory, client.requireSuccess(makePathRequest(protocol.OpOpen, "show/shot"))))
	require.Equal(t, listed.Listing, f.cache.fillListing(inodes[1].ID).Listing)
	require.Equal(t, client.requireSuccess(makePathRequest(protocol.OpReadLink, "show/shot/link")).Data, f.cache.fillPath("show/shot/link").Inodes[2].Target)
}

func TestLargeFillsAndForwardsHaveTheirData(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	content := make([]byte, protocol.MaxDataSize-1)
	_, _ = rand.Read(content) // never fails
	require.NoError(t, os.WriteFile(filepath.Join(f.export, filePath), content, 0))
	waitForClockTick()
	mount := f.connectMount()
	bulkLink, _ := f.dialCache("cache", cachewire.Hello{Volume: "volume", Instance: 1})
	client, read := f.cache.attachClient(mount), makeFileRequest(protocol.OpRead, mount.requireSuccess(makePathRequest(protocol.OpOpen, filePath)))
	read.Length = protocol.MaxDataSize
	for tag, link := range []*scriptedCache{f.cache, bulkLink} {
		require.True(t, bytes.Equal(content, link.fillData(read.Target.Base.ID).Data))
		require.True(t, bytes.Equal(content, link.forwardCall(client, 0, uint64(tag+1), read).Reply.Data))
	}
}

func TestFillOpensOnlyRegularFilesAndDirectories(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	require.NoError(t, unix.Mkfifo(filepath.Join(f.export, "fifo"), 0o666))
	waitForClockTick()
	require.Zero(t, f.cache.fillData(f.findFile("fifo")).Lifetime)
	require.Zero(t, f.cache.fillListing(f.findFile("fifo")).Lifetime)
	require.Zero(t, f.cache.fillEntry(cachewire.Fill{Kind: cachewire.FillData, File: f.findFile(filePath), Length: protocol.MaxDataSize + 1}).Lifetime)
}

func TestFillReportsNoexecMount(t *testing.T) {
	watchMountTable(t)
	f := startCacheFixture(t, "tmpfs")
	require.NoError(t, os.Chmod(filepath.Join(f.export, filePath), 0o755))
	require.EqualValues(t, unix.R_OK|unix.X_OK, f.cache.fillInode(f.findFile(filePath)).PermittedAccess)
	require.NoError(t, unix.Mount("", filepath.Dir(f.export), "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_NOEXEC, ""))
	require.EqualValues(t, unix.R_OK, f.cache.fillInode(f.findFile(filePath)).PermittedAccess, "a cache may grant X_OK on a noexec mount")
}

func TestFillShowsOnlyDurableWrites(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	file := f.findFile(filePath)
	writer, write := f.startWriter()
	write.Flags, write.Offset = protocol.FlagDeferrable, fileSize
	writer.requireSuccess(write)
	write.Offset++
	deferral := writer.requireSuccess(write).Deferral
	require.NotNil(t, deferral)
	require.LessOrEqual(t, f.volume.GetWitness().Position, deferral.Position)
	require.Zero(t, f.cache.fillInode(file).Lifetime, "a fill has shown a write that a crash could remove")
	require.Zero(t, f.cache.fillData(file).Lifetime)
	f.cache.forwardCall(f.cache.attachClient(f.connectMount()), 0, 1, makePathRequest(protocol.OpLookup, filePath))
	require.EqualValues(t, fileSize+2, f.cache.fillInode(file).Attributes.Size)
}

func TestFileWithoutPageVersionIsNotReadable(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	file, path := f.findFile(filePath), filepath.Join(f.export, filePath)
	for refusalCount := 0; refusalCount < 10; { // most attempts end within the tick of their chmod
		require.NoError(t, os.Chmod(path, 0o640))
		inode, data := f.cache.fillInode(file), f.cache.fillData(file)
		require.Equal(t, inode.PageVersion != 0, inode.IsReadable, "a cache may keep page version 0")
		require.Equal(t, data.PageVersion != 0, data.Lifetime != 0, "a cache may keep page version 0")
		if data.PageVersion == 0 {
			refusalCount++
		}
	}
}

func TestOrphanIsNotFilled(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	client, file := f.connectPipe(), f.findFile(filePath)
	client.requireSuccess(makePathRequest(protocol.OpOpen, filePath))
	client.requireSuccess(asRoot(makePathRequest(protocol.OpUnlink, filePath)))
	require.Zero(t, f.cache.fillInode(file).Lifetime)
	require.Zero(t, f.cache.fillData(file).Lifetime)
}

func TestPageOwnershipIsChange(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	file := f.findFile(filePath)
	owner, claim := f.startWriter()
	claim.Op, claim.Flags, claim.Data = protocol.OpRead, protocol.FlagPageCache|protocol.FlagExclusive, nil
	f.cache.readChanges()
	owner.requireSuccess(claim)
	require.Contains(t, f.cache.readChanges(), makeInodeKey(file), "the new owner of the pages is not in the feed")
	require.Zero(t, f.cache.fillInode(file).Lifetime, "a file with a page owner was filled")
	require.Zero(t, f.cache.fillData(file).Lifetime, "a file with a page owner was filled")
}

// The claim has appended its key, and has no ownership until the reader has dropped its pages.
func TestClaimOfPagesIsPending(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	reader, file := f.connectPipe(), f.findFile(filePath)
	fault := makeFileRequest(protocol.OpRead, reader.requireSuccess(makePathRequest(protocol.OpOpen, filePath)))
	fault.Flags = protocol.FlagPageCache
	reader.requireSuccess(fault)
	owner, claim := f.startWriter()
	claim.Op, claim.Flags, claim.Data = protocol.OpRead, protocol.FlagPageCache|protocol.FlagExclusive, nil
	owner.Send(owner.prepareRequest(claim))
	reader.readRecall()
	require.Zero(t, f.cache.fillData(file).Lifetime, "a file whose pages are being claimed was filled")
}

// Removing the key changes every name and ends every read, without an event.
func TestEncryptedFilesAreNotFilled(t *testing.T) {
	f := startCacheFixture(t, "ext4 -O encrypt")
	path := filepath.Join(f.export, "encrypted")
	require.NoError(t, os.Mkdir(path, 0o755))
	directory, err := os.Open(path)
	require.NoError(t, err)
	defer directory.Close()
	key := struct {
		unix.FscryptAddKeyArg
		content [64]byte
	}{content: [64]byte{1}}
	key.Key_spec.Type, key.Raw_size = unix.FSCRYPT_KEY_SPEC_TYPE_IDENTIFIER, uint32(len(key.content))
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, directory.Fd(), unix.FS_IOC_ADD_ENCRYPTION_KEY, uintptr(unsafe.Pointer(&key)))
	require.Zero(t, errno)
	policy := unix.FscryptPolicyV2{
		Version: unix.FSCRYPT_POLICY_V2, Contents_encryption_mode: unix.FSCRYPT_MODE_AES_256_XTS,
		Filenames_encryption_mode: unix.FSCRYPT_MODE_AES_256_CTS, Master_key_identifier: [16]byte(key.Key_spec.U[:]),
	}
	_, _, errno = unix.Syscall(unix.SYS_IOCTL, directory.Fd(), unix.FS_IOC_SET_ENCRYPTION_POLICY, uintptr(unsafe.Pointer(&policy)))
	require.Zero(t, errno)
	require.NoError(t, os.WriteFile(filepath.Join(path, "file"), []byte("secret"), 0o644))
	waitForClockTick()
	for _, entry := range f.connectPipe().requireSuccess(makePathRequest(protocol.OpLookup, "encrypted/file")).Entries {
		file := entry.Node.ID
		require.Zero(t, f.cache.fillInode(file).Lifetime+f.cache.fillListing(file).Lifetime+f.cache.fillData(file).Lifetime, "an encrypted file was filled")
	}
	require.Len(t, f.cache.fillPath("encrypted/file").Inodes, 1)
}

// The feed lacks this test's own changes of the atime, so the earlier atime shows that a result was shared.
func TestFillIsSharedOnceWithEachOtherCache(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	second, third := f.connectCache(), f.connectCache()
	first := f.cache.fillPath(filePath)
	f.setAccessTime(filePath, time.Unix(1000, 0))
	f.connectPipe().requireSuccess(makeChmod("private", 0o700))
	shared := second.fillPath(filePath)
	require.Equal(t, first.Inodes[2].Attributes, shared.Inodes[2].Attributes, "the fill was not shared")
	require.Greater(t, shared.Position, first.Position)
	require.Less(t, shared.Lifetime, first.Lifetime, "a shared fill outlasts the original")
	require.Less(t, shared.Inodes[2].Lifetime, first.Inodes[2].Lifetime, "a shared fill outlasts the original")
	require.EqualValues(t, 1000, second.fillPath(filePath).Inodes[2].Attributes.AccessTime.Seconds, "a cache cannot get a new result")

	require.True(t, f.cache.fillPath("foreign").IsAbsent)
	require.NoError(t, exec.CommandContext(t.Context(), "touch", filepath.Join(f.export, "foreign")).Run())
	require.Contains(t, third.readChanges(), keyAll)
	require.False(t, third.fillPath("foreign").IsAbsent, "a shared fill outlasts another process's change")
}

func TestFillDuringChangeIsNotShared(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	other, directory, file := f.connectCache(), f.findFile("show/shot"), f.findFile(filePath)
	finish := f.pauseMutation(f.connectPipe(), makeRename(filePath, "show/shot/new"))
	require.False(t, f.cache.fillInode(directory).HasContents)
	require.Zero(t, f.cache.fillInode(file).Lifetime)
	finish()
	require.True(t, other.fillInode(directory).HasContents, "a pending directory was shared")
	require.NotZero(t, other.fillInode(file).Lifetime)
	require.True(t, other.fillPath(filePath).IsAbsent, "a shared path outlasts its last name")
}
