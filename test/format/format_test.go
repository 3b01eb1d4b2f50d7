// Package format checks that disks written by earlier versions open whole.
package format

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

var newFixture = flag.String("write-fixture", "", "add testdata/NAME.img.gz, written by this version; never replace a released one")

const (
	imageSize = 64 << 20
	fileCount = 20
)

func newLock(file machine.File) *protocol.Request {
	request := file.NewRequest(protocol.OpLock)
	request.Lock = &protocol.Lock{Type: protocol.WriteLock, Family: protocol.FlockLock}
	return request
}

// newAppend is the same request in every version.
func newAppend(file machine.File) protocol.Request {
	request := file.NewAppend([]byte("once"))
	request.Slot, request.Sequence, request.Deadline = 7, 1, 1<<62
	return *request
}

func startSmallVolume(t *testing.T) *machine.Machine {
	m := machine.New(t, "ext4")
	require.NoError(t, errors.Join(m.Image.Unmount(), os.Remove(m.Image.Path), m.Image.Format(imageSize), m.Image.Mount()))
	m.Options.LogSize, m.Options.MaxAliasChanges = 4<<20, 8
	m.Initialize()
	require.NoError(t, m.Start())
	return m
}

// writeFixture leaves a disk after a power loss, with changes to redo, aliases
// in and beside their index, a session with a reply, a lock and an unlinked file.
func writeFixture(t *testing.T, path string) {
	m := startSmallVolume(t)
	client := m.NewClient("client")
	var ids []byte
	for index := range fileCount {
		file := client.Open(fmt.Sprint(index), 0)
		client.MustCall(file.NewAppend(fmt.Append(nil, "content ", index)))
		if ids = codec.Append(ids, &file.Node.ID); index == fileCount/2 {
			m.CutPower()
			require.NoError(t, m.Start())
			client.Resume()
		}
	}
	client.MustCall(client.Open("ids", 0).NewAppend(ids))
	unlinked := client.Open("unlinked", 0)
	client.MustCall(unlinked.NewAppend([]byte("orphan")))
	client.MustCall(machine.NewRequest(protocol.OpUnlink, "unlinked"))
	client.MustCall(client.Open("orphan-node", 0).NewAppend(codec.Append(nil, &unlinked.Node)))
	log := client.Open("log", 0)
	_, err := client.Send(newAppend(log))
	require.NoError(t, err)
	client.MustCall(newLock(log))
	saveCrashedImage(t, m, path)
}

func saveCrashedImage(t *testing.T, m *machine.Machine, path string) {
	require.NoError(t, m.Image.ShutDown())
	m.Stop()
	require.NoError(t, m.Image.Unmount())

	image, err := os.ReadFile(m.Image.Path)
	require.NoError(t, err)
	var compressed bytes.Buffer
	writer, _ := gzip.NewWriterLevel(&compressed, gzip.BestCompression)
	_, err = writer.Write(image)
	require.NoError(t, errors.Join(err, writer.Close(), os.WriteFile(path, compressed.Bytes(), 0o644), m.Image.Mount()))
}

func TestFixturesOpenWhole(t *testing.T) {
	if *newFixture != "" {
		writeFixture(t, filepath.Join("testdata", *newFixture+".img.gz"))
	}
	paths, _ := filepath.Glob("testdata/*.img.gz")
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(strings.TrimSuffix(filepath.Base(path), ".img.gz"), func(t *testing.T) { checkFixture(t, path) })
	}
}

func loadImage(t *testing.T, path string) *machine.Machine {
	compressed, err := os.ReadFile(path)
	require.NoError(t, err)
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	require.NoError(t, err)
	image, err := io.ReadAll(reader)
	m := machine.New(t, "ext4")
	require.NoError(t, errors.Join(err, m.Image.Unmount(), os.WriteFile(m.Image.Path, image, 0), m.Image.Mount()))
	return m
}

func checkFixture(t *testing.T, path string) {
	m := loadImage(t, path)
	require.NoFileExists(t, m.GetPath("log"), "the fixture must need redo")
	require.FileExists(t, filepath.Join(m.Options.StateDirectory, "alias-index"))
	requireFixtureOpensWhole(t, m)
}

func requireFixtureOpensWhole(t *testing.T, m *machine.Machine) {
	require.NoError(t, m.Start())
	other := m.NewClient("other")
	var ids []byte
	for index := range fileCount {
		file := other.Open(fmt.Sprint(index), 0)
		require.Equal(t, fmt.Sprint("content ", index), string(other.ReadFile(file)))
		ids = codec.Append(ids, &file.Node.ID)
	}
	require.Equal(t, other.ReadFile(other.Open("ids", 0)), ids, "file IDs")

	open := machine.NewRequest(protocol.OpOpen, "")
	require.NoError(t, codec.Decode(other.ReadFile(other.Open("orphan-node", 0)), &open.Target.Base))
	require.Equal(t, "orphan", string(other.ReadFile(machine.GetFile(other.MustCall(open)))))

	log := other.Open("log", 0)
	require.Equal(t, unix.EAGAIN, other.Call(newLock(log)).Errno)
	reply, err := m.NewClient("client").Send(newAppend(log))
	require.NoError(t, errors.Join(err, reply.GetError()))
	require.Equal(t, "once", string(other.ReadFile(log)), "the retransmission ran again")
}
