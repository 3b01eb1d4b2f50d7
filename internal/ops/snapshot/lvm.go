package snapshot

import (
	"context"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
)

// RunLVM is the storage command for thin logical volumes. A copy is a thin snapshot whose name is the ID.
func RunLVM(ctx context.Context, arguments []string) error {
	switch {
	case len(arguments) == 3 && arguments[0] == actionCreate:
		return createThinSnapshot(ctx, arguments[1], arguments[2])
	case len(arguments) == 3 && arguments[0] == actionMount:
		return mountThinSnapshot(ctx, arguments[1], arguments[2])
	case len(arguments) == 2 && arguments[0] == actionDelete:
		name, err := findLogicalVolume(ctx, arguments[1])
		if name != "" {
			_, err = runProgram(ctx, "lvm", "lvremove", "--yes", name)
		}
		return err
	}
	return fmt.Errorf(`expected "create ID DIRECTORY", "mount ID MOUNTPOINT" or "delete ID", got %q`, arguments)
}

// findOrigin returns the device of the logical volume that directory is on. It runs no program.
func findOrigin(directory string) (string, error) {
	mount, _, err := mounttable.LocateDirectory(directory)
	if err != nil {
		return "", err
	}
	attributes := fmt.Sprintf("/sys/dev/block/%d:%d/dm/", unix.Major(mount.Device), unix.Minor(mount.Device))
	if uuid, _ := os.ReadFile(attributes + "uuid"); !strings.HasPrefix(string(uuid), "LVM-") { // Other devices lack that file.
		return "", fmt.Errorf("%s is on %s, which is no logical volume of LVM", directory, mount.Source)
	}
	name, err := os.ReadFile(attributes + "name")
	return "/dev/mapper/" + strings.TrimSpace(string(name)), err
}

// createThinSnapshot relies on lvcreate to freeze the file system, and to refuse an origin that is not thin.
func createThinSnapshot(ctx context.Context, id, directory string) error {
	origin, err := findOrigin(directory)
	if err != nil {
		return err
	}
	if _, err := runProgram(ctx, "lvm", "lvcreate", "--snapshot", "--name", id, origin); err != nil {
		return fmt.Errorf("%w; the tree must be on a thin logical volume, whose pool has free space", err)
	}
	return nil
}

// findLogicalVolume returns GROUP/ID, or "" if there is none.
func findLogicalVolume(ctx context.Context, id string) (string, error) {
	return runProgram(ctx, "lvm", "lvs", "--noheadings", "--options", "lv_full_name", "--select", fmt.Sprintf("lv_name=%q", id))
}

func mountThinSnapshot(ctx context.Context, id, mountpoint string) error {
	name, err := findLogicalVolume(ctx, id)
	if err != nil {
		return err
	} else if name == "" {
		return fmt.Errorf("there is no logical volume %s; attach its disks, or delete the snapshot", id)
	}
	if _, err := runProgram(ctx, "lvm", "lvchange", "--activate", "y", "--ignoreactivationskip", name); err != nil {
		return err
	}
	fileSystemType, err := runProgram(ctx, "blkid", "--probe", "--output", "value", "--match-tag", "TYPE", "/dev/"+name)
	if err != nil {
		return err
	}
	options := ""
	if fileSystemType == "xfs" { // it has its origin's UUID
		options = "nouuid"
	}
	if err := unix.Mount("/dev/"+name, mountpoint, fileSystemType, unix.MS_RDONLY|unix.MS_NODEV|unix.MS_NOSUID, options); err != nil {
		return fmt.Errorf("mount /dev/%s at %s: %w", name, mountpoint, err)
	}
	return nil
}
