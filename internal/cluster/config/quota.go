package config

import (
	"fmt"
	"path"
	"path/filepath"
	"strings"
	"unicode/utf8"
)

// FirstProjectID is above the IDs that sites give their own projects. A Quota's ID is that plus the version of the map that added it.
const FirstProjectID = 1_000_000_000

// QuotaLimits are hard limits. Zero is no limit.
type QuotaLimits struct {
	Bytes uint64 `toml:"bytes,omitempty"`
	Files uint64 `toml:"files,omitempty"`
}

// Quota limits a directory, with the project quota of each replica's file system.
type Quota struct {
	// Path is relative to the volume, and "." for all of it. The quota follows the directory through a rename, and Path does not.
	Path      string `toml:"path"`
	ProjectID uint32 `toml:"project"`
	// IsCounted is set once every file has the project. Until then, `nelfs quota set` visits the files again.
	IsCounted bool `toml:"counted,omitempty"`
	QuotaLimits
}

// GetUserQuota returns zeros if the volume has none.
func (o VolumeOptions) GetUserQuota() QuotaLimits {
	if o.UserQuota == nil {
		return QuotaLimits{}
	}
	return *o.UserQuota
}

// FindVolumeAt returns the volume that has the absolute namespacePath, and the clean path within it.
func (m ClusterMap) FindVolumeAt(namespacePath string) (_ Route, relativePath string, _ error) {
	if err := checkNamespacePath(namespacePath); err != nil {
		return Route{}, "", err
	}
	for _, route := range m.Volumes {
		if rest, isWithin := strings.CutPrefix(path.Clean(namespacePath)+"/", strings.TrimSuffix(route.Path, "/")+"/"); isWithin {
			return route, path.Clean(rest), nil
		}
	}
	return Route{}, "", fmt.Errorf("%q is in no volume; give the path without the mountpoint, as `nelfs volume list` shows it", namespacePath)
}

func checkQuotas(quotas []Quota) error {
	isUsed := map[uint32]bool{}
	for _, quota := range quotas {
		if !filepath.IsLocal(quota.Path) || !utf8.ValidString(quota.Path) {
			return fmt.Errorf("expected a path in UTF-8 within the volume, got %q", quota.Path)
		} else if quota.ProjectID < FirstProjectID || isUsed[quota.ProjectID] {
			return fmt.Errorf("expected a project ID of at least %d that is used once, got %d", FirstProjectID, quota.ProjectID)
		}
		isUsed[quota.ProjectID] = true
	}
	return nil
}
