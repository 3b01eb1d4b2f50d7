package fusefs

import (
	"os"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func (o *Observer) findOpenFile() *node {
	return o.fs.nodes.listNodes(func(n *node) bool { return !n.isDirectory && len(n.handles) > 0 })[0]
}

// RecallSize handles a recall of the only open file, and reports whether that has ended before its lookup's timeout.
func (o *Observer) RecallSize(_ int, isEarly *bool) error {
	file := o.findOpenFile()
	o.fs.RefreshFiles([]protocol.FileID{file.reference.ID})
	*isEarly = file.size.hasAcknowledgedReplacement()
	return nil
}

// ConfirmSize reports whether the size of the only open file is confirmed.
func (o *Observer) ConfirmSize(_ int, isConfirmed *bool) error {
	file := o.findOpenFile()
	o.fs.nodes.recordResize(file, 0) // as after its truncation
	*isConfirmed = o.fs.confirmSize(file, protocol.Credentials{}, sizeObservation{}).Ok()
	return nil
}

// Each change is made in the export, so that the test starts the only refresh. An overloaded host may need several attempts.
func TestRefreshDoesNotWaitForLockedPage(t *testing.T) {
	const attemptCount, pageSize = 5, 4096
	for method, change := range map[string]func(path string, attempt int) error{
		"Observer.RecallSize": func(path string, attempt int) error { return os.Truncate(path, int64((attemptCount-attempt)*pageSize)) },
		"Observer.ConfirmSize": func(path string, attempt int) error {
			return os.Chtimes(path, time.Time{}, time.Unix(int64(attempt), 0))
		},
	} {
		m := startObservedMount(t)
		writeFile(t, m.remote+"/file", string(make([]byte, (attemptCount+1)*pageSize)))
		reader, output, copied := openFile(t, m.path+"/file", unix.O_RDONLY), openFile(t, os.DevNull, unix.O_WRONLY), make(chan error, 1)
		m.control("hold", "")
		go func() {
			_, err := unix.Sendfile(output, reader, new(int64), (attemptCount+1)*pageSize)
			copied <- err
		}()
		hold, hasEnded := m.control("wait"), false
		for attempt := 0; attempt < attemptCount && !hasEnded; attempt++ {
			assert.NoError(t, change(m.export+"/file", attempt))
			assert.NoError(t, m.observer.Call(method, 0, &hasEnded))
		}
		assert.Equal(t, int(statFile(t, m.export+"/file").Size), readCachedSize(t, reader), method)
		m.control("resume", strconv.Itoa(hold))
		require.NoError(t, <-copied)
		require.True(t, hasEnded, "%s waited for the READ", method)
	}
}
