package diskfault

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const blockSize = 4096

func getFreeSize(client *machine.Client) uint64 {
	usage := client.MustCall(machine.NewRequest(protocol.OpGetUsage, "")).Usage
	return usage.FreeBlockCount * usage.BlockSize
}

// shrinkDisk takes all but freeSize bytes, with a file outside the volume.
func shrinkDisk(t *testing.T, m *machine.Machine, client *machine.Client, freeSize uint64) {
	ballast, err := os.Create(filepath.Join(m.Image.Mountpoint, "ballast"))
	require.NoError(t, err)
	usage := client.MustCall(machine.NewRequest(protocol.OpGetUsage, "")).Usage
	require.NoError(t, unix.Fallocate(int(ballast.Fd()), 0, 0, int64(usage.AvailableBlockCount*usage.BlockSize-freeSize)))
	require.NoError(t, errors.Join(ballast.Sync(), ballast.Close()))
}

// fillDisk appends to a new file until not one block fits, and returns its content.
func fillDisk(t *testing.T, m *machine.Machine, client *machine.Client, name string) (machine.File, []byte) {
	file := client.Open(name, unix.O_EXCL)
	var content []byte
	for size := protocol.MaxDataSize; size >= blockSize; {
		data := makeData(size - 1)
		if reply := client.Call(file.NewAppend(data)); reply.Errno == 0 {
			require.EqualValues(t, len(data), reply.Count, "an append lands whole or not at all")
			content = append(content, data...)
		} else {
			require.Equal(t, unix.ENOSPC, reply.Errno)
			size /= 4
		}
	}
	requireContent(t, m, name, content)
	return file, content
}

// listTree describes every name, size, mode, link count and xattr in the export.
func listTree(t *testing.T, m *machine.Machine) (lines []string) {
	require.NoError(t, filepath.Walk(m.Options.ExportDirectory, func(path string, status os.FileInfo, err error) error {
		if err != nil {
			return err
		}
		var raw unix.Stat_t
		xattrSize, err := unix.Llistxattr(path, nil)
		err = errors.Join(err, unix.Lstat(path, &raw))
		lines = append(lines, fmt.Sprint(path, status.Mode(), status.Size(), raw.Nlink, xattrSize))
		return err
	}))
	return lines
}

func TestFullDiskRefusesWholeCalls(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		shrinkDisk(t, m, client, 4<<20)
		source := client.Open("source", 0)
		file, content := fillDisk(t, m, client, "large")

		longName := strings.Repeat("n", 240)
		for description, makeRequest := range map[string]func(name string) *protocol.Request{
			"create":  func(name string) *protocol.Request { return newMakeNode(name, unix.S_IFREG, "") },
			"mkdir":   func(name string) *protocol.Request { return newMakeNode(name, unix.S_IFDIR, "") },
			"symlink": func(name string) *protocol.Request { return newMakeNode(name, unix.S_IFLNK, strings.Repeat("x", 1000)) },
			"link": func(name string) *protocol.Request {
				request := machine.NewRequest(protocol.OpLink, "source")
				request.Destination = &protocol.Location{Path: name}
				return request
			},
			"setxattr": func(name string) *protocol.Request {
				request := machine.NewRequest(protocol.OpSetXattr, "source")
				request.Name, request.Data = "user."+name[:20], makeData(3000)
				return request
			},
			"fallocate": func(string) *protocol.Request {
				request := source.NewRequest(protocol.OpAllocate)
				request.Length = 8 << 20
				return request
			},
		} {
			for count := 0; ; count++ {
				require.Less(t, count, 1000, "%s never fails", description)
				before := listTree(t, m)
				if reply := client.Call(makeRequest(fmt.Sprint(description, count, longName))); reply.Errno != 0 {
					require.Equal(t, unix.ENOSPC, reply.Errno, description)
					require.Equal(t, before, listTree(t, m), "after a failed %s", description)
					break
				}
			}
		}
		require.ErrorIs(t, client.Stage(file.NewAppend(makeData(2<<20))), unix.ENOSPC)

		// The log needs no free space: not for a session, a checkpoint or recovery.
		m.NewClient("another client")
		overwrite := file.NewRequest(protocol.OpWrite)
		overwrite.Data = content[:protocol.MaxDataSize]
		for range 3 * logSize / protocol.MaxDataSize {
			require.EqualValues(t, protocol.MaxDataSize, client.MustCall(overwrite).Count)
		}
		before := listTree(t, m)
		m.CutPower()
		restartServer(t, m, client)
		require.Equal(t, before, listTree(t, m))
		requireContent(t, m, "large", content)
	})
}

func newMakeNode(name string, fileType uint32, target string) *protocol.Request {
	request := machine.NewRequest(protocol.OpMakeNode, name)
	request.Mode, request.Data = fileType|0o755, []byte(target)
	return request
}

// The directory of hidden links must grow by several blocks, while another
// client takes every block that becomes free.
func TestUnlinkOfOpenFilesWorksOnAFullDisk(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		const fileCount = 2000
		client, competitor := m.NewClient("client"), m.NewClient("competitor")
		for index := range fileCount {
			client.Open(fmt.Sprint(index), 0)
		}
		shrinkDisk(t, m, client, 2<<20)
		file, _ := fillDisk(t, m, competitor, "large")
		var isDone atomic.Bool
		var group sync.WaitGroup
		defer group.Wait()
		defer isDone.Store(true)
		group.Go(func() {
			for err := error(nil); err == nil && !isDone.Load(); {
				_, err = competitor.Send(*competitor.Number(file.NewAppend(makeData(64<<10)), 0))
			}
		})
		for index := range fileCount {
			client.MustCall(machine.NewRequest(protocol.OpUnlink, fmt.Sprint(index)))
		}
		require.Equal(t, fileCount, m.CountOrphans())
	})
}

func TestSpaceReturnsAtTheLastClose(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		shrinkDisk(t, m, client, 8<<20)
		other := client.Open("other", 0)
		file, content := fillDisk(t, m, client, "large")
		client.MustCall(machine.NewRequest(protocol.OpUnlink, "large"))
		data := makeData(protocol.MaxDataSize)
		require.Equal(t, unix.ENOSPC, client.Call(other.NewAppend(data)).Errno)
		require.True(t, string(content) == string(client.ReadFile(file)))

		// As on a local disk, the very next call can use the space.
		client.ReleaseHolds()
		for range len(content)/len(data) - 1 {
			client.MustCall(other.NewAppend(data))
		}
	})
}

func TestFailedCallsReturnTheirSpace(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		shrinkDisk(t, m, client, 8<<20)
		freeSize := getFreeSize(client)
		allocate := file.NewRequest(protocol.OpAllocate)
		allocate.Length = 16 << 20
		// The first write fills the disk with its stage, and the second with its copy.
		for _, request := range []*protocol.Request{allocate, file.NewAppend(makeData(16 << 20)), file.NewAppend(makeData(6 << 20))} {
			var err error
			if request.Op == protocol.OpWrite {
				err = client.Stage(request)
			}
			if err == nil {
				err = client.Call(request).GetError()
			}
			require.ErrorIs(t, err, unix.ENOSPC)
			requireContent(t, m, "file", nil)
			for start := time.Now(); getFreeSize(client) < freeSize-16*blockSize; time.Sleep(10 * time.Millisecond) {
				require.Less(t, time.Since(start), 30*time.Second, "after a failed %v, %d of %d bytes are free", request.Op, getFreeSize(client), freeSize)
			}
		}
	})
}

func TestRecoveryOfAnAppendThatDoesNotFit(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		file := client.Open("file", 0)
		client.MustCall(file.NewAppend([]byte("first")))
		shrinkDisk(t, m, client, 512<<10)
		for step := 0; ; step++ {
			request := client.Number(file.NewAppend(makeData(protocol.MaxDataSize)), 0)
			_, hasFailed := sendWithFailure(t, m, client, request, step, true)
			require.NoError(t, m.Sync())
			m.CutPower()
			restartServer(t, m, client)
			requireContent(t, m, "file", []byte("first"))
			reply, err := client.Send(*request)
			require.NoError(t, err)
			require.Equal(t, unix.ENOSPC, reply.Errno)
			if !hasFailed {
				return
			}
		}
	})
}

func TestUnlinkWorksWithoutFreeInodes(t *testing.T) {
	m := startMachine(t, "ext4", "-N", "64")
	client := m.NewClient("client")
	count := 0
	for ; client.Call(newMakeNode(fmt.Sprint(count), unix.S_IFREG, "")).Errno == 0; count++ {
		require.Less(t, count, 1000)
	}
	require.Equal(t, unix.ENOSPC, client.Call(newMakeNode("new", unix.S_IFREG, "")).Errno)
	restartServer(t, m, client)
	client.MustCall(machine.NewRequest(protocol.OpUnlink, "0"))
	client.ReleaseHolds()
	client.MustCall(newMakeNode("new", unix.S_IFREG, ""))
}

// Project IDs restrict links and renames whether or not a quota is enforced.
// ext4 has them only in a kernel with quota formats, so this test uses XFS.
func TestUnlinkWorksInsideAProject(t *testing.T) {
	m := machine.New(t, "xfs")
	setProject := func(path, project string) {
		output, err := exec.Command("chattr", "+P", "-p", project, path).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	setProject(m.Image.Mountpoint, "1") // the state directory inherits it
	m.Options.LogSize = logSize
	m.Initialize()
	require.NoError(t, m.Start())
	client := m.NewClient("client")
	client.MustCall(newMakeNode("project", unix.S_IFDIR, ""))
	setProject(m.GetPath("project"), "2")
	client.Open("outside", 0)
	file := client.Open("project/file", 0)
	client.MustCall(file.NewAppend([]byte("data")))

	// This rename fails after its victim has got a hidden link.
	before := listTree(t, m)
	rename := machine.NewRequest(protocol.OpRename, "outside")
	rename.Destination = &protocol.Location{Path: "project/file"}
	require.Equal(t, unix.EXDEV, client.Call(rename).Errno)
	require.Equal(t, before, listTree(t, m))

	client.MustCall(machine.NewRequest(protocol.OpUnlink, "project/file"))
	require.Equal(t, "data", string(client.ReadFile(file)))
}

// Redo needs as much room as the lost changes had, although the disk was full
// before the first of them freed it.
func TestRedoWorksOnAFullDisk(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, m *machine.Machine) {
		client := m.NewClient("client")
		shrinkDisk(t, m, client, 40<<20)
		fillDisk(t, m, client, "old")
		restartServer(t, m, client)
		client.MustCall(machine.NewRequest(protocol.OpUnlink, "old"))
		client.ReleaseHolds()

		var names []string
		for index := range 200 {
			names = append(names, fmt.Sprint("file", index))
			client.MustCall(client.Open(names[index], 0).NewAppend(makeData(5000)))
			client.MustCall(newMakeNode(fmt.Sprint("directory", index), unix.S_IFDIR, ""))
		}
		before := listTree(t, m)
		m.CutPower()
		restartServer(t, m, client)
		require.Equal(t, before, listTree(t, m))
		for _, name := range names {
			requireContent(t, m, name, makeData(5000))
		}
	})
}
