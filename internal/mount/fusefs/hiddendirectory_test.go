package fusefs

import (
	"os"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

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

// GetHiddenDirectoryID returns the node of the kernel's latest lookup of that directory, or 0 if there was none.
func (o *Observer) GetHiddenDirectoryID(_ int, id *uint64) error {
	o.fs.nodes.mu.Lock()
	defer o.fs.nodes.mu.Unlock()
	if directory := o.fs.nodes.refreshes.hiddenDirectory; directory != nil {
		*id = directory.id
	}
	return nil
}

// The repeated attempts of TestSizeIsLoweredWhileRootIsLocked would hide that this lookup is missing.
func TestHiddenDirectoryIsLookedUpAtStart(t *testing.T) {
	m, id := startObservedMount(t, "plain"), uint64(0)
	require.NoError(t, m.observer.Call("Observer.GetHiddenDirectoryID", 0, &id))
	require.NotZero(t, id)
}

// ConfirmForgottenSize counts the attempts to confirm the size of the only open file, through a node that the kernel lacks.
func (o *Observer) ConfirmForgottenSize(_ int, attemptCount *int) error {
	forgotten := &node{id: 1 << 40, reference: o.findOpenFile().reference}
	forgotten.size.markUnknown()
	*attemptCount = 1
	o.fs.confirmSizeUntil(forgotten, protocol.Credentials{}, sizeObservation{}, true, func() bool {
		*attemptCount++
		return true
	})
	return nil
}

func TestRefreshOfForgottenFileIsNotRepeated(t *testing.T) {
	m, attemptCount := startObservedMount(t), 0
	openFile(t, m.path+"/file", unix.O_RDWR|unix.O_CREAT)
	require.NoError(t, m.observer.Call("Observer.ConfirmForgottenSize", 0, &attemptCount))
	require.Equal(t, 1, attemptCount)
}
