package fusefs

import (
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestHandleFailsAfterWriteTimesOutBehindOverdueRecall(t *testing.T) {
	const fragmentSize = 1 << 20
	m := startObservedMount(t)
	writeFile(t, m.path+"/source", "x")
	source, buffer := openFile(t, m.path+"/source", unix.O_RDONLY), make([]byte, 4*fragmentSize)
	for name, c := range map[string]struct {
		size  int
		write func(descriptor int) (int, error)
	}{
		"/small": {1, func(descriptor int) (int, error) { return unix.Write(descriptor, buffer[:1]) }},
		"/split": {len(buffer), func(descriptor int) (int, error) { return unix.Write(descriptor, buffer) }},
		"/copy":  {1, func(descriptor int) (int, error) { return unix.CopyFileRange(source, nil, descriptor, nil, 1, 0) }},
	} {
		descriptor, err := unix.Open(m.path+name, unix.O_CREAT|unix.O_WRONLY|unix.O_CLOEXEC, 0o644)
		require.NoError(t, err)
		m.control("block recalls")
		_, err = c.write(descriptor)
		m.control("unblock recalls")
		assert.ErrorIs(t, err, unix.ETIMEDOUT, name)
		_, err = unix.Pwrite(descriptor, []byte("x"), fragmentSize)
		assert.ErrorIs(t, err, unix.EIO, name)
		assert.ErrorIs(t, unix.Fsync(descriptor), unix.EIO, name)
		assert.ErrorIs(t, unix.Close(descriptor), unix.EIO, name)
		assert.EqualValues(t, c.size, statFile(t, m.remote+name).Size, name)
		assert.NoError(t, os.WriteFile(m.path+name, []byte("x"), 0o644), name)
	}
}
