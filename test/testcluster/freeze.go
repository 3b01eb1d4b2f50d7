package testcluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// FreezeDisk blocks every write to a server's disk image, until thaw or the end of the test.
func (c *Cluster) FreezeDisk(server int) (thaw func()) {
	c.t.Helper()
	const ioctlFreeze, ioctlThaw = 0xc0045877, 0xc0045878 // FIFREEZE and FITHAW
	require.NoError(c.t, c.controlDisk(server, ioctlFreeze))
	thaw = sync.OnceFunc(func() { assert.NoError(c.t, c.controlDisk(server, ioctlThaw)) })
	c.t.Cleanup(thaw)
	return thaw
}

// controlDisk keeps no descriptor. A child of another test would inherit it, and keep
// the image attached for as long as its execve waits for a paused mount.
func (c *Cluster) controlDisk(server int, request uint) error {
	export, err := os.Open(c.GetExportPath(server))
	if err != nil {
		return err
	}
	defer export.Close()
	var stat unix.Stat_t
	statErr := unix.Fstat(int(export.Fd()), &stat)
	image, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	if err := errors.Join(statErr, err); err != nil {
		return fmt.Errorf("only a loop device may be frozen: %w", err)
	}
	if !strings.HasPrefix(export.Name(), filepath.Dir(string(image))+"/") {
		return fmt.Errorf("%s is not the server's image", image)
	}
	return unix.IoctlSetInt(int(export.Fd()), request, 0)
}
