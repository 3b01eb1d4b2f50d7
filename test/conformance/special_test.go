package conformance

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/dirpair"
)

func TestSpecialFiles(t *testing.T) {
	dirpair.Run(t, checkCreateOfOtherUsersSocket, checkFIFO, checkSocket)
}

func makeSocket(t *testing.T) int {
	fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	return fd
}

func listenOnSocket(t *testing.T, path string) int {
	fd := makeSocket(t)
	t.Cleanup(func() { closeFile(t, fd) })
	require.NoError(t, errors.Join(unix.Bind(fd, &unix.SockaddrUnix{Name: path}), unix.Listen(fd, 16)))
	return fd
}

// connectToSocket must run in a dirpair.Process, whose exit closes the socket.
func connectToSocket(t *testing.T, path string) (int, error) {
	fd := makeSocket(t)
	return fd, unix.Connect(fd, &unix.SockaddrUnix{Name: path})
}

func checkFIFO(t *testing.T, p pair) {
	require.NoError(t, unix.Mkfifo(p.A+"/fifo", 0o644))
	require.Equal(t, unix.ENXIO, tryOpen(p.B+"/fifo", unix.O_WRONLY|unix.O_NONBLOCK))
	reader := open(t, p.B+"/fifo", unix.O_RDONLY|unix.O_NONBLOCK)
	require.NoError(t, unix.Rename(p.A+"/fifo", p.A+"/moved"))
	writer := open(t, p.B+"/moved", unix.O_WRONLY|unix.O_CREAT|unix.O_TRUNC)
	require.NoError(t, unix.Unlink(p.A+"/moved"))
	write(t, writer, "data")
	require.Equal(t, "data", read(t, reader))
	require.Zero(t, fstat(t, reader).Nlink)
}

func checkSocket(t *testing.T, p pair) {
	listener := listenOnSocket(t, p.B+"/socket")
	require.NoError(t, unix.Rename(p.A+"/socket", p.A+"/moved"))
	runAs(t, root, func() {
		require.Equal(t, unix.EADDRINUSE, unix.Bind(makeSocket(t), &unix.SockaddrUnix{Name: p.A + "/moved"}))
		require.Equal(t, unix.ENXIO, tryOpen(p.A+"/moved", unix.O_RDONLY))
		client, err := connectToSocket(t, p.B+"/moved")
		require.NoError(t, err)
		server, _, err := unix.Accept(listener)
		require.NoError(t, err)
		write(t, client, "data")
		require.Equal(t, "data", read(t, server))
	})
}

// This case of may_create_in_sticky depends on no sysctl. internal/mount/fusefs tests the others.
func checkCreateOfOtherUsersSocket(t *testing.T, p pair) {
	require.NoError(t, unix.Chmod(p.A, 0o1777))
	runAs(t, alice, func() { require.NoError(t, unix.Mknod(p.A+"/socket", unix.S_IFSOCK|0o666, 0)) })
	runAs(t, bob, func() { require.Equal(t, unix.EACCES, tryOpen(p.B+"/socket", unix.O_CREAT)) })
}
