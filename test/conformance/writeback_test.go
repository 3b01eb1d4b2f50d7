package conformance

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
	"nelmark.example/nelfs/test/testcluster"
)

func TestWriteback(t *testing.T) { dirpair.Run(t, checkFaultWaitsForStartedWriteback) }

// Some kernels call a page clean while a copy of it is still on its way to the server.
func checkFaultWaitsForStartedWriteback(t *testing.T, p pair) {
	const size = 128 * pageSize
	a, b := openBoth(t, p, makeZeros(size))
	writer, reader := mapFile(t, a, size, unix.MAP_SHARED), mapFile(t, b, size, unix.MAP_SHARED)
	for round := range 10 {
		content := fmt.Sprint("round ", round)
		for offset := 0; offset < size; offset += 2 * pageSize { // Each page takes its own request.
			store(t, writer[offset:], content)
		}
		require.NoError(t, unix.SyncFileRange(a, 0, 0, unix.SYNC_FILE_RANGE_WRITE))
		for offset := size - 2*pageSize; offset >= 0; offset -= 2 * pageSize {
			requireMemory(t, reader[offset:], content)
		}
	}
}

// During a truncation, such a kernel does not even queue the copy.
func TestReadWaitsForWritebackBehindTruncation(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Servers: 1, Clients: 3})
	getPath := func(client int) string { return cluster.GetMountPath(client, 0) + "/file" }
	writeFile(t, getPath(0), makeZeros(2*pageSize), 0o644)
	files := [3]int{open(t, getPath(0), unix.O_RDWR), open(t, getPath(1), unix.O_RDONLY), open(t, getPath(2), unix.O_RDONLY)}
	for _, file := range files {
		defer closeFile(t, file)
	}
	writer, private := mapFile(t, files[0], pageSize, unix.MAP_SHARED), mapFile(t, files[2], pageSize, unix.MAP_PRIVATE)
	defer func() { require.NoError(t, errors.Join(unix.Munmap(writer), unix.Munmap(private))) }()
	requireMemory(t, writer, "\x00")
	requireMemory(t, private, "\x00")

	cluster.PauseNode("client2") // The truncation waits for the end of its page lease.
	defer cluster.ResumeNode("client2")
	truncated := make(chan error, 1)
	go func() { truncated <- unix.Ftruncate(files[0], pageSize) }()
	requireBlocked(t, truncated)
	store(t, writer, "stored")
	require.NoError(t, unix.SyncFileRange(files[0], 0, 0, unix.SYNC_FILE_RANGE_WRITE))
	require.Equal(t, "stored", readAt(t, files[1], len("stored"), 0))
	require.NoError(t, receiveResult(t, truncated))
}
