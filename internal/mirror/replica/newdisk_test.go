package replica

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// mkfs leaves old bytes in the inode tables, and ext4 reports corruption if it reads them.
func TestCatchUpOpensNoForeignInodeOnANewDisk(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	for index := range 100 {
		require.NoError(t, os.WriteFile(p.disks[0].GetPath(fmt.Sprint(index)), nil, 0o600))
	}
	image := p.disks[1].Image
	require.NoError(t, image.Unmount())
	file := openFile(t, image.Path, os.O_WRONLY)
	_, err := file.Write(bytes.Repeat([]byte{0x55}, 16<<20))
	require.NoError(t, errors.Join(err, file.Close()))
	output, err := exec.Command("mkfs.ext4", "-qF", "-b", "4096", "-e", "remount-ro", "-E", "nodiscard,lazy_itable_init=1", image.Path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.NoError(t, errors.Join(image.Mount("noinit_itable"), os.Mkdir(p.disks[1].Options.ExportDirectory, 0o700)))
	p.catchUp()
}
