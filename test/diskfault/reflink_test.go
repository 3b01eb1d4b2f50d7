package diskfault

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

// createReflinkedFile returns a file that shares all blocks, of which some have zeros and the last is partial.
func createReflinkedFile(t *testing.T, m *machine.Machine, client *machine.Client) (machine.File, []byte) {
	content := slices.Concat(make([]byte, 70_000), bytes.Repeat([]byte("o"), 100), make([]byte, 200_000), makeData(300_100))
	require.NoError(t, os.WriteFile(m.GetPath("original"), content, 0o644))
	file := client.Open("copy", 0)
	source, err := os.Open(m.GetPath("original"))
	require.NoError(t, err)
	target, err := os.OpenFile(m.GetPath("copy"), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, errors.Join(unix.IoctlFileClone(int(target.Fd()), int(source.Fd())), source.Close(), target.Close(), m.Sync()))
	return file, content
}

// checkRefusedLargeWrites requires that an overwrite and an append fail, change nothing, and leave a volume that starts.
func checkRefusedLargeWrites(t *testing.T, m *machine.Machine, expectedErrno unix.Errno, limitSpace func(*machine.Client)) {
	client := m.NewClient("client")
	file, content := createReflinkedFile(t, m, client)
	limitSpace(client)
	for _, offset := range []int{0, 101, len(content)} {
		write := file.NewRequest(protocol.OpWrite)
		write.Offset, write.Data = uint64(offset), makeData(8<<20)
		require.Equal(t, expectedErrno, client.Call(client.SetInPlace(write)).Errno, "offset %d", offset)
		requireContent(t, m, "copy", content)
	}
	m.CutPower()
	restartServer(t, m, client)
	requireContent(t, m, "copy", content)
	requireContent(t, m, "original", content)
}

func TestLargeWriteToAReflinkedFileOnAFullDiskIsUndone(t *testing.T) {
	t.Parallel()
	for _, freeSize := range []int{0, 300 << 10, 3 << 20} {
		t.Run(fmt.Sprint(freeSize), func(t *testing.T) {
			t.Parallel()
			m := startMachine(t, "xfs")
			checkRefusedLargeWrites(t, m, unix.ENOSPC, func(client *machine.Client) {
				shrinkDisk(t, m, client, 4<<20)
				_, filling := fillDisk(t, m, client, "filler")
				require.NoError(t, errors.Join(os.Truncate(m.GetPath("filler"), int64(len(filling)-freeSize)), m.Sync()))
			})
		})
	}
}

func TestLargeWriteToAReflinkedFileBeyondTheQuotaIsUndone(t *testing.T) {
	t.Parallel()
	m := startMachineWithQuotas(t, "xfs")
	checkRefusedLargeWrites(t, m, unix.EDQUOT, func(*machine.Client) { setMinimalQuota(t, m) })
}
