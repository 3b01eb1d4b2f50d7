package fusefs

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The mount has not handled its refresh yet, so its dirty page has data beyond the kernel's size.
func TestRemoteAppendInDirtyPageIsNotZeroed(t *testing.T) {
	m := startObservedMount(t)
	m.control("ignore refreshes")
	for name, call := range map[string]func(path string, descriptor int) error{
		"fchmod":    func(_ string, descriptor int) error { return unix.Fchmod(descriptor, 0o600) },
		"link":      func(path string, _ int) error { return unix.Link(path, path+".link") },
		"fsync":     func(_ string, descriptor int) error { return unix.Fsync(descriptor) },
		"fallocate": func(_ string, descriptor int) error { return unix.Fallocate(descriptor, 0, 0, 4) },
		"ftruncate": func(_ string, descriptor int) error { return unix.Ftruncate(descriptor, 4) },
	} {
		path, remotePath := m.path+"/directory/"+name, m.remote+"/directory/"+name
		writeFile(t, remotePath, "01")
		descriptor := openFile(t, path, unix.O_RDWR)
		mapping := mapFile(t, descriptor, 4, unix.PROT_READ|unix.PROT_WRITE)
		_, err := unix.Write(openFile(t, remotePath, unix.O_WRONLY|unix.O_APPEND), []byte("23"))
		require.NoError(t, err)
		mapping[0] = 'a'
		require.NoError(t, call(path, descriptor), name)
		require.NoError(t, unix.Flock(descriptor, unix.LOCK_EX)) // it gives the kernel the size
		mapping[3] = 'b'
		require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
		if actual := readFile(t, remotePath); actual != "a12b" {
			t.Errorf("after %s the file has %q, expected \"a12b\"", name, actual)
		}
	}
}
