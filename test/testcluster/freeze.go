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
	export, err := os.Open(c.GetExportPath(server))
	require.NoError(c.t, err)
	var stat unix.Stat_t
	require.NoError(c.t, unix.Fstat(int(export.Fd()), &stat))
	image, err := os.ReadFile(fmt.Sprintf("/sys/dev/block/%d:%d/loop/backing_file", unix.Major(stat.Dev), unix.Minor(stat.Dev)))
	require.NoError(c.t, err, "only a loop device may be frozen")
	require.True(c.t, strings.HasPrefix(export.Name(), filepath.Dir(string(image))+"/"), "%s is not the server's image", image)

	require.NoError(c.t, unix.IoctlSetInt(int(export.Fd()), ioctlFreeze, 0))
	thaw = sync.OnceFunc(func() {
		assert.NoError(c.t, errors.Join(unix.IoctlSetInt(int(export.Fd()), ioctlThaw, 0), export.Close()))
	})
	c.t.Cleanup(thaw)
	return thaw
}
