package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A part's frame arrives in several reads, between which the connection has no call, and other connections take pooled buffers.
func TestConcurrentPartsKeepTheirBuffers(t *testing.T) {
	f := startFixture(t, "tmpfs")
	c := client.New(client.Options{
		Volume: "volume", MountName: "writer", Logger: slog.New(slog.DiscardHandler), MaxSecondaryCount: 8,
		Dial: func(context.Context) (net.Conn, error) {
			near, far := connectLoopback(t)
			go f.server.ServeConnection(rpc.WrapSocket(far), "host")
			return rpc.WrapSocket(near), nil
		},
	})
	defer c.Close()
	open := asRoot(makePathRequest(protocol.OpOpen, filePath))
	open.OpenFlags = unix.O_WRONLY
	opened, err := c.Call(&open)
	require.NoError(t, err)
	write := makeFileRequest(protocol.OpWrite, opened)
	write.Length, write.Data = 0, make([]byte, 8*protocol.MaxDataSize+1000)
	for range 12 {
		_, _ = rand.Read(write.Data) // it never fails
		reply, err := c.Call(&write)
		require.NoError(t, err)
		require.Zero(t, reply.Errno)
		content, err := os.ReadFile(filepath.Join(f.export, filePath))
		require.NoError(t, err)
		require.True(t, bytes.Equal(write.Data, content), "the file has other data")
	}
}
