package config

import (
	"cmp"
	"fmt"
	"reflect"
	"regexp"
	"time"
)

// The bounds of VolumeOptions.Lease. A connected mount may ping only every 10 s, and replaces a dead connection after 12 s more.
const (
	MinLease = 30 * time.Second
	MaxLease = 24 * time.Hour
)

// VolumeOptions are what `nelfs volume set` changes. In a request to the authority, a nil field keeps
// its value, since an older command omits the options that it does not know. A zero value restores the default.
type VolumeOptions struct {
	// Lease replaces Server.Lease on each of the volume's servers.
	Lease *Duration `toml:"lease,omitempty" json:",omitempty"`
	// Caches are the servers that may answer the volume's reads while it is hot.
	Caches *CacheSelection `toml:"caches,omitempty" json:",omitempty"`
	// RepairDelay is the absence after which a replica is replaced, on a disk of MapServer.Disks.
	RepairDelay *RepairDelay `toml:"repair_after,omitempty" json:",omitempty"`
	// Export is nil if every client may write. It is replaced whole, never changed.
	Export *ExportRules `toml:"export,inline,omitempty" json:",omitempty"`
	// SnapshotSchedule is nil if the authority takes no snapshots of the volume.
	SnapshotSchedule *SnapshotSchedule `toml:"snapshot_schedule,inline,omitempty" json:",omitempty"`
	// UserQuota limits each user but root, with the user quotas of each replica's file system.
	UserQuota *QuotaLimits `toml:"user_quota,inline,omitempty" json:",omitempty"`
	// ReadOnly is set by `nelfs volume add --read-only`, and never changed.
	ReadOnly *bool `toml:"read_only,omitempty" json:",omitempty"`
}

// IsReadOnly reports whether the volume's tree is on a read-only file system.
func (o VolumeOptions) IsReadOnly() bool { return o.ReadOnly != nil && *o.ReadOnly }

// GetRepairDelay returns DefaultRepairDelay if none is set.
func (o VolumeOptions) GetRepairDelay() RepairDelay {
	if o.RepairDelay == nil || *o.RepairDelay == "" {
		return DefaultRepairDelay
	}
	return *o.RepairDelay
}

// GetCaches returns DefaultCaches if no selection is set.
func (o VolumeOptions) GetCaches() CacheSelection {
	if o.Caches == nil || *o.Caches == "" {
		return DefaultCaches
	}
	return *o.Caches
}

// GetLease returns zero if each server's own lease applies.
func (o VolumeOptions) GetLease() time.Duration {
	if o.Lease == nil {
		return 0
	}
	return o.Lease.Duration
}

// ApplyTo returns the options that the request o makes of current.
func (o VolumeOptions) ApplyTo(current VolumeOptions) VolumeOptions {
	return VolumeOptions{
		applyOption(o.Lease, current.Lease), applyOption(o.Caches, current.Caches), applyOption(o.RepairDelay, current.RepairDelay), applyOption(o.Export, current.Export),
		applyOption(o.SnapshotSchedule, current.SnapshotSchedule), applyOption(o.UserQuota, current.UserQuota), applyOption(o.ReadOnly, current.ReadOnly),
	}
}

func applyOption[Value any](requested, current *Value) *Value {
	if result := cmp.Or(requested, current); result != nil && !reflect.ValueOf(*result).IsZero() {
		return result
	}
	return nil
}

// CheckLease reports whether lease is within MinLease and MaxLease.
func CheckLease(lease time.Duration) error {
	if lease < MinLease || lease > MaxLease {
		return fmt.Errorf("expected a lease from %s to %.0fh, got %s", MinLease, MaxLease.Hours(), lease)
	}
	return nil
}

func (o VolumeOptions) validate(source Source, key string) error {
	if _, err := o.GetRepairDelay().Parse(); err != nil {
		return source.WrapError(key+".repair_after", err)
	} else if o.Lease == nil {
		return nil
	} else if o.Lease.err != nil || o.Lease.Duration == 0 {
		return source.CheckDuration(key+".lease", *o.Lease)
	}
	return source.WrapError(key+".lease", CheckLease(o.Lease.Duration))
}

// A program refuses a map with an unknown key, and the mounts of earlier releases must keep following the map.
// So a signed map has each newer key after "#+ ", which is a comment to them. The signature covers it like any other line.
// Release 06d6d31 wrote revoked_users and deleted_tokens in that way.
const newKeys = "lease|caches|repair_after|replacement|move_target|disks|export|host_groups|snapshots|snapshot_schedule|read_only|quotas|user_quota"

var (
	newKeyPattern       = regexp.MustCompile(`(?m)^(` + newKeys + `) = `)
	commentedKeyPattern = regexp.MustCompile(`(?m)^#\+ ((` + newKeys + `|revoked_users|deleted_tokens) = )`)
)

// CommentNewKeys converts an encoded cluster map to the form that every release reads.
func CommentNewKeys(text []byte) []byte { return newKeyPattern.ReplaceAll(text, []byte("#+ $0")) }

func uncommentKeys(text []byte) []byte { return commentedKeyPattern.ReplaceAll(text, []byte("$1")) }
