package deploy

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/loopimage"
)

// runShell returns the output of a script, which has directory in $1.
func runShell(t *testing.T, script, directory string) string {
	t.Helper()
	output, err := exec.Command("bash", "-ec", script, "bash", directory).CombinedOutput()
	require.NoError(t, err, "%s\n%s", script, output)
	return strings.TrimSpace(string(output))
}

// createThinPool makes LVM, in this process's children, see only one new loop device, with the thin pool GROUP/pool.
func createThinPool(t *testing.T) (group string) {
	if misc, _ := os.ReadFile("/proc/misc"); !strings.Contains(string(misc), "device-mapper") {
		t.Skip("this needs a kernel with CONFIG_DM_THIN_PROVISIONING: SUITES=test/deploy TEST_FLAGS=-test.run=LVM make test-kernels")
	}
	directory, group := t.TempDir(), fmt.Sprint("nelfs-test-", os.Getpid())
	device := runShell(t, `truncate -s 3G $1/disk; losetup --find --show $1/disk`, directory)
	t.Cleanup(func() { runCommand(t, "losetup", "--detach", device) })
	settings := fmt.Sprintf(`devices { global_filter = ["a|^%s$|", "r|.*|"] obtain_device_list_from_udev = 0 }
		activation { udev_sync = 0 udev_rules = 0 monitoring = 0 } global { thin_check_executable = "" }`, device)
	require.NoError(t, os.WriteFile(directory+"/lvm.conf", []byte(settings), 0o600))
	t.Setenv("LVM_SYSTEM_DIR", directory)
	runCommand(t, "lvm", "vgcreate", group, device)
	t.Cleanup(func() { runCommand(t, "lvm", "vgremove", "--yes", group) })
	runCommand(t, "lvm", "lvcreate", "--size", "2G", "--thinpool", group+"/pool")
	return group
}

func TestSnapshotOnLVM(t *testing.T) {
	group := createThinPool(t)
	store1 := startAuthority(t)
	store1.detachSnapshotsAtEnd()
	ws1 := store1.startWorkstation("ws1", "nelfs:/")
	for _, volume := range []struct{ name, size, format string }{
		{"xfs", "--virtualsize 512M --thinpool pool", "mkfs.xfs -q -K"},
		{"ext4", "--virtualsize 512M --thinpool pool", "mkfs.ext4 -q"},
		{"thick", "--size 512M", "mkfs.ext4 -q"},
	} {
		disk := store1.getPath(volume.name)
		runShell(t, fmt.Sprintf("lvm lvcreate --name %[2]s %[3]s %[1]s; %[4]s /dev/%[1]s/%[2]s; mount --mkdir /dev/%[1]s/%[2]s $1; mkdir $1/tree", group, volume.name, volume.size, volume.format), disk)
		t.Cleanup(func() { require.NoError(t, loopimage.DetachMounts(disk)) })
		store1.run("volume", "add", volume.name, "store1:"+disk+"/tree")
	}
	store1.requireFailure("must be on a thin logical volume", "snapshot", "create", "thick")
	for _, volume := range []string{"xfs", "ext4"} {
		ws1.waitForScript(fmt.Sprintf("cd $MOUNT/%s; echo first >shot", volume))
		t.Log(store1.run("snapshot", "create", volume, "first"))
		ws1.runScript(fmt.Sprintf("cd $MOUNT/%s; echo second >shot", volume))
		t.Log(store1.run("snapshot", "create", volume, "second"))
		ws1.runScript(fmt.Sprintf("rm $MOUNT/%s/shot", volume))
	}
	const expected = "first\nsecond\nfirst\nsecond"
	const readAll = "cat $MOUNT/.snapshots/{xfs,ext4}/{first,second}/shot"
	require.Equal(t, expected, ws1.waitForScript(readAll))

	_, _ = store1.server.Process.Signal(os.Interrupt), store1.server.Wait()
	runCommand(t, "lvm", "lvchange", "--activate", "n", "--select", "lv_name=~^nelfs-") // as after a reboot
	store1.startServer()
	require.Equal(t, expected, ws1.runScript(readAll))
	for _, volume := range []string{"xfs", "ext4"} {
		require.NotContains(t, store1.run("snapshot", "delete", volume, "--all"), "warning")
	}
	require.Equal(t, []string{"ext4", "pool", "thick", "xfs"}, strings.Fields(runShell(t, "lvm lvs --noheadings --options lv_name $1", group)))
	store1.killServer()
}
