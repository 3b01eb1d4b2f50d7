package fusefs

import (
	"errors"
	"os"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pagecache"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func (o *Observer) findOpenFile() *inode.Node {
	return o.fs.nodes.ListNodes(func(n *inode.Node) bool { return !n.IsDirectory && len(n.Handles) > 0 })[0]
}

// RecallSize handles a recall of the only open file, and reports whether that has ended before its lookup's timeout.
func (o *Observer) RecallSize(_ int, isEarly *bool) error {
	file := o.findOpenFile()
	o.fs.RefreshFiles([]protocol.FileID{file.Reference.ID})
	*isEarly = pagecache.HasAcknowledgedRefresh(file)
	return nil
}

// ConfirmSize reports whether the size of the only open file is confirmed.
func (o *Observer) ConfirmSize(_ int, isConfirmed *bool) error {
	file := o.findOpenFile()
	o.fs.pages.RecordResize(file, 0) // as after its truncation
	*isConfirmed = o.fs.pages.ConfirmCurrentSize(file, protocol.Credentials{}).Ok()
	return nil
}

// holdPageRead opens a new file of three pages, and keeps them locked by a READ until resume has returned.
func (m *observedMount) holdPageRead(name string) (descriptor int, resume func()) {
	const size = 3 << 12
	writeFile(m.t, m.remote+name, string(make([]byte, size)))
	descriptor, err := unix.Open(m.path+name, unix.O_RDWR|unix.O_CLOEXEC, 0)
	require.NoError(m.t, err)
	output, copied := openFile(m.t, os.DevNull, unix.O_WRONLY), make(chan error, 1)
	m.control("hold", "")
	go func() {
		_, err := unix.Sendfile(output, descriptor, new(int64), size)
		copied <- err
	}()
	hold := m.control("wait")
	return descriptor, func() {
		m.control("resume", strconv.Itoa(hold))
		assert.NoError(m.t, <-copied)
	}
}

// Each change is made in the export, so that the test starts the only refresh. An overloaded host may need several attempts.
func TestRefreshDoesNotWaitForLockedPage(t *testing.T) {
	const attemptCount = 5
	m := startObservedMount(t)
	for method, change := range map[string]func(path string) error{
		"Observer.RecallSize":  func(path string) error { return os.Truncate(path, 1) },
		"Observer.ConfirmSize": func(path string) error { return os.Chtimes(path, time.Time{}, time.Unix(1, 0)) },
	} {
		hasEnded := false
		for attempt := 0; attempt < attemptCount && !hasEnded; attempt++ {
			name := "/" + method + strconv.Itoa(attempt)
			reader, resume := m.holdPageRead(name)
			assert.NoError(t, change(m.export+name))
			assert.NoError(t, m.observer.Call(method, 0, &hasEnded))
			if hasEnded {
				assert.Equal(t, int(statFile(t, m.export+name).Size), readCachedSize(t, reader), method)
			}
			resume()
			require.NoError(t, unix.Close(reader))
			m.control("drain")
		}
		require.True(t, hasEnded, "%s waited for the READ", method)
	}
}

// RecallInode handles a recall of the open file with that st_ino.
func (o *Observer) RecallInode(number uint64, _ *bool) error {
	file := o.fs.nodes.ListNodes(func(n *inode.Node) bool { return n.Reference.ID.Inode == number && len(n.Handles) > 0 })[0]
	o.fs.RefreshFiles([]protocol.FileID{file.Reference.ID})
	return nil
}

// blockRefresh follows holdPageRead. It truncates that file to one byte, and leaves its refresh waiting for the locked pages.
func (m *observedMount) blockRefresh(name string, descriptor int) {
	assert.NoError(m.t, os.Truncate(m.export+name, 1))
	for start := time.Now(); readCachedSize(m.t, descriptor) != 1 && time.Since(start) < waitTimeout; {
		assert.NoError(m.t, m.observer.Call("Observer.RecallInode", statFile(m.t, m.export+name).Ino, new(bool)))
	}
}

// The refresh would discard a store to the extension.
func TestExtensionWaitsUntilRefreshHasDiscardedPages(t *testing.T) {
	const size = 16 << 12
	var exportPath string
	for name, extend := range map[string]func(descriptor int) error{
		"/fchmod": func(descriptor int) error { // its reply has the server's size
			return errors.Join(os.Truncate(exportPath, size), unix.Fchmod(descriptor, 0o600))
		},
		"/ftruncate": func(descriptor int) error { return unix.Ftruncate(descriptor, size) },
		"/pwrite": func(descriptor int) error {
			_, err := unix.Pwrite(descriptor, []byte("x"), size-1)
			return err
		},
	} {
		m := startObservedMount(t)
		descriptor, resume := m.holdPageRead(name)
		exportPath = m.export + name
		m.blockRefresh(name, descriptor)
		extended := make(chan error, 1)
		go func() { extended <- extend(descriptor) }()
		time.Sleep(300 * time.Millisecond) // in which an extension that does not wait usually ends
		assert.Equal(t, 1, readCachedSize(t, descriptor), name)
		resume()
		require.NoError(t, <-extended)
		waitUntil(t, "the file is extended", func() bool { return readCachedSize(t, descriptor) == size })
		require.NoError(t, unix.Close(descriptor))
	}
}

// Each call has its own file, so that all of them wait for confirmTimeout together.
func TestExtensionFailsIfRefreshStaysBlocked(t *testing.T) {
	const size = 16 << 12
	m := startObservedMount(t)
	require.NoError(t, os.Mkdir(m.remote+"/directory", 0o755))
	extensions := map[string]func(descriptor int) error{
		"/fallocate": func(descriptor int) error { return unix.Fallocate(descriptor, 0, 0, size) },
		"/fchmod": func(descriptor int) error {
			assert.NoError(t, os.Truncate(m.export+"/fchmod", size))
			return unix.Fchmod(descriptor, 0o600)
		},
		"/link": func(descriptor int) error {
			assert.NoError(t, os.Truncate(m.export+"/link", size))
			return unix.Linkat(descriptor, "", unix.AT_FDCWD, m.path+"/directory/alias", unix.AT_EMPTY_PATH)
		},
		"/pwrite": func(descriptor int) error {
			_, err := unix.Pwrite(descriptor, []byte("x"), size-1)
			_, nextErr := unix.Pwrite(descriptor, []byte("x"), size-1)
			assert.ErrorIs(t, nextErr, unix.EIO, "the write after one with an unknown outcome")
			return err
		},
	}
	descriptors, resumers := map[string]int{}, map[string]func(){}
	for name := range extensions { // first, since a refresh's call could take the place of a READ
		descriptors[name], resumers[name] = m.holdPageRead(name)
	}
	var calls sync.WaitGroup
	for name, extend := range extensions {
		descriptor := descriptors[name]
		calls.Go(func() {
			defer unix.Close(descriptor)
			m.blockRefresh(name, descriptor)
			assert.ErrorIs(t, extend(descriptor), unix.ETIMEDOUT, name)
			assert.Equal(t, 1, readCachedSize(t, descriptor), name)
			resumers[name]()
			assert.Eventually(t, func() bool { return readCachedSize(t, descriptor) == size }, waitTimeout, waitInterval, name)
		})
	}
	calls.Wait()
}
