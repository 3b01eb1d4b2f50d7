package fusefs

import (
	"os"
	"strconv"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// If the host has just dropped its dentries, the first attempt restores that of the hidden directory.
func TestSizeIsLoweredWhileRootIsLocked(t *testing.T) {
	const attemptCount = 3
	m, isLowered := startObservedMount(t, "plain"), false
	writeFile(t, m.remote+"/file", "content")
	reader, created := openFile(t, m.path+"/file", unix.O_RDONLY), make(chan error, 1)
	for size := attemptCount; size > 0 && !isLowered; size-- {
		name := "directory" + strconv.Itoa(size)
		m.control("hold", name) // its lookup, for which mkdir has the root's lock
		go func() { created <- os.Mkdir(m.path+"/"+name, 0o755) }()
		hold := m.control("wait")
		assert.NoError(t, os.Truncate(m.remote+"/file", int64(size)))
		isLowered = readCachedSize(t, reader) == size
		m.control("resume", strconv.Itoa(hold))
		require.NoError(t, <-created)
	}
	require.True(t, isLowered)
}

// ConfirmForgottenSize counts the attempts to confirm the size of the only open file, through a node that the kernel lacks.
func (o *Observer) ConfirmForgottenSize(_ int, attemptCount *int) error {
	forgotten := pagecache.AllocateNode(o.fs.nodes)
	forgotten.ID, forgotten.Reference = 1<<40, o.findOpenFile().Reference
	o.fs.pages.RecordResize(forgotten, 0)
	*attemptCount = 1
	if o.fs.pages.ConfirmSizeOnce(forgotten, protocol.Credentials{}) == fuse.EAGAIN {
		*attemptCount++
	}
	return nil
}

func TestRefreshOfForgottenFileIsNotRepeated(t *testing.T) {
	m, attemptCount := startObservedMount(t), 0
	openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, m.observer.Call("Observer.ConfirmForgottenSize", 0, &attemptCount))
	require.Equal(t, 1, attemptCount)
}

// HasHiddenDirectory reports whether the kernel has ever looked that directory up.
func (o *Observer) HasHiddenDirectory(_ int, isLookedUp *bool) error {
	*isLookedUp = o.fs.nodes.HasRegisteredHiddenDirectory()
	return nil
}

// The repeated attempts of TestSizeIsLoweredWhileRootIsLocked would hide that this lookup is missing.
func TestHiddenDirectoryIsLookedUpAtStart(t *testing.T) {
	m, isLookedUp := startObservedMount(t, "plain"), false
	require.NoError(t, m.observer.Call("Observer.HasHiddenDirectory", 0, &isLookedUp))
	require.True(t, isLookedUp)
}
