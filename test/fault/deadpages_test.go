package fault_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

func TestEndedMountServesNoOldPage(t *testing.T) {
	for name, endMount := range map[string]func(t *testing.T, pid int){
		"killed":                   func(t *testing.T, pid int) { require.NoError(t, unix.Kill(pid, unix.SIGKILL)) },
		"terminated":               func(t *testing.T, pid int) { require.NoError(t, unix.Kill(pid, unix.SIGTERM)) },
		"killed with its watchdog": func(t *testing.T, pid int) { prepareGroupKill(t, pid)() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{})
			first, second := cluster.GetMountPath(0, 0)+"/file", cluster.GetMountPath(1, 0)+"/file"
			require.NoError(t, os.WriteFile(second, []byte("old"), 0o644))
			descriptor := workload.MustGet(unix.Open(first, unix.O_RDONLY|unix.O_CLOEXEC, 0))
			defer unix.Close(descriptor)
			page := workload.MustGet(unix.Mmap(descriptor, 0, 3, unix.PROT_READ, unix.MAP_PRIVATE))
			defer func() { require.NoError(t, unix.Munmap(page)) }()
			output := workload.MustGet(unix.MemfdCreate("output", unix.MFD_CLOEXEC))
			defer unix.Close(output)
			// The kernel reads the mapping, so a fault gives EFAULT and no signal.
			readPages := func() (errs [2]error) {
				_, errs[0] = unix.Sendfile(output, descriptor, new(int64), len(page))
				_, _, errno := unix.Syscall(unix.SYS_WRITE, uintptr(output), uintptr(unsafe.Pointer(&page[0])), uintptr(len(page)))
				if errno != 0 {
					errs[1] = errno
				}
				return errs
			}
			require.Zero(t, readPages())

			endMount(t, cluster.GetPID("client0"))
			cluster.WaitForExit("client0")
			cluster.StartNode("client0")
			require.NoError(t, os.WriteFile(second, []byte("new"), 0o644))
			errs := readPages()
			require.Error(t, errs[0], "sendfile")
			require.Equal(t, unix.EFAULT, errs[1], "a load")
		})
	}
}

func TestStoppedMountServesNoOldPage(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	first, second := cluster.GetMountPath(0, 0)+"/file", cluster.GetMountPath(1, 0)+"/file"
	require.NoError(t, os.WriteFile(second, []byte("old"), 0o644))
	descriptor := workload.MustGet(unix.Open(first, unix.O_RDONLY|unix.O_CLOEXEC, 0))
	defer unix.Close(descriptor)
	output := workload.MustGet(unix.MemfdCreate("output", unix.MFD_CLOEXEC))
	defer unix.Close(output)
	transfer := func() error {
		_, err := unix.Sendfile(output, descriptor, new(int64), 3)
		return err
	}
	require.NoError(t, transfer())

	cluster.PauseNode("client0")
	writer := workload.MustGet(os.OpenFile(second, os.O_WRONLY, 0))
	_, err := writer.WriteString("new")
	require.NoError(t, errors.Join(err, writer.Close()))
	result := make(chan error, 1)
	go func() { result <- transfer() }()
	time.Sleep(time.Second)
	cluster.ResumeNode("client0")
	require.NoError(t, <-result)
	require.Equal(t, "oldnew", workload.ReadFile(fmt.Sprint("/proc/self/fd/", output)))
}
