package config

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
)

// checkLocations reports the directories of this host's volumes that overlap on
// their file system, although bind mounts give them unrelated paths.
func (s Source) checkLocations(volumes map[string]ServerVolume) error {
	table, err := mounttable.Read()
	if err != nil {
		return err
	}
	locations := map[string]string{}
	for name, volume := range volumes {
		for key, path := range map[string]string{"export_directory": volume.ExportDirectory, "state_directory": volume.StateDirectory} {
			if location, isKnown := findLocation(table, path); isKnown {
				locations["volumes."+name+"."+key] = location
			}
		}
	}
	if err := s.checkDisjoint(locations); err != nil {
		return fmt.Errorf("%w; a bind mount or symbolic link leads from one into the other", err)
	}
	return nil
}

// findLocation returns the device of path and its path within that file system. Its last component need not exist.
func findLocation(table mounttable.Table, path string) (location string, isKnown bool) {
	name := ""
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil {
		name = filepath.Base(path)
		resolved, err = filepath.EvalSymlinks(filepath.Dir(path))
	}
	var status unix.Statx_t
	if err != nil || unix.Statx(unix.AT_FDCWD, resolved, 0, unix.STATX_MNT_ID, &status) != nil {
		return "", false
	}
	index := slices.IndexFunc(table, func(mount mounttable.Mount) bool { return uint64(mount.ID) == status.Mnt_id })
	if index < 0 {
		return "", false
	}
	mount := table[index]
	return fmt.Sprintf("device %d:%d, %s", unix.Major(mount.Device), unix.Minor(mount.Device),
		filepath.Join(mount.Root, strings.TrimPrefix(resolved, mount.Path), name)), true
}
