package annotation_test

import (
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// execFromThread makes a FUSE request below descriptor 3 from a new thread, which prints its ID and calls execve.
const execFromThread = `
import os, threading
def run_thread():
    os.access("absent", os.F_OK, dir_fd=3)
    os.write(1, str(threading.get_native_id()).encode())
    os.execv("/bin/true", ["true"])
threading.Thread(target=run_thread).start()
`

// The kernel gives such a thread its leader's ID.
func TestExecFromSecondaryThreadDeletesItsRecord(t *testing.T) {
	source := enablePrivateSource(t)
	var output []byte
	require.NoError(t, runProbe(fuse.NewDefaultRawFileSystem(), func(root int) error {
		directory, err := os.OpenFile(fmt.Sprintf("/proc/self/fd/%d", root), unix.O_PATH, 0)
		if err != nil {
			return err
		}
		defer directory.Close()
		command := exec.CommandContext(t.Context(), "/usr/bin/python3", "-c", execFromThread)
		command.ExtraFiles = []*os.File{directory}
		output, err = command.Output()
		return err
	}))
	threadID, err := strconv.ParseUint(string(output), 10, 32)
	require.NoError(t, err)
	require.Zero(t, source.CountElements(uint32(threadID)))
}
