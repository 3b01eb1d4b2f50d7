package config

import (
	"fmt"
	"path/filepath"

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
	if err != nil {
		return "", false
	}
	mount, innerPath, err := table.Locate(resolved)
	return fmt.Sprintf("device %d:%d, %s", unix.Major(mount.Device), unix.Minor(mount.Device), filepath.Join(innerPath, name)), err == nil
}
