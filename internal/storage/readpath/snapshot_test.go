package readpath

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/lifecycle"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestReadSnapshotIsMadeOnAThreadWithUserCredentials(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "file"), []byte("data"), 0o644))
	export, err := tree.Open(directory)
	require.NoError(t, err)
	defer export.Close()
	root, err := export.OpenFile(export.Root, unix.O_PATH)
	require.NoError(t, err)
	defer root.Close()
	child, err := export.OpenChild(root, "file")
	require.NoError(t, err)
	defer child.Close()
	file, err := export.OpenFile(child.ID, unix.O_RDONLY)
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Stat())

	reader := &Reader{Tree: export, Lifecycle: lifecycle.NewState(func(error) {}, nil), Progress: new(progress.Tracker), Logger: slog.New(slog.DiscardHandler)}
	call := &fscall.Call{Connection: &fscall.Connection{Session: new(session.Session)}, Request: &protocol.Request{Op: protocol.OpRead}}
	lock := &readLock{length: 4, expiry: time.NewTimer(time.Hour), unlock: func() {}}
	require.NoError(t, identity.RunAs(protocol.Credentials{UID: 1000, GID: 1000}, func() error { return reader.replaceLockWithSnapshot(call, file, lock) }))
	defer lock.unlock()
	require.Equal(t, []byte("data"), lock.snapshot)
}
