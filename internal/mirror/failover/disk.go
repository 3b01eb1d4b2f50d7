package failover

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/storage/volume"
)

const markerName = "mirrored"

// Disk is the Storage of a real volume.
type Disk struct {
	Name    string
	ID      uint64 // of its config.Route; zero if the map has none
	Options volume.Options
	Server  *server.Server
	// CatchUpRate is in bytes per second; zero selects the default.
	CatchUpRate int64
	// Monitor outlasts the changes of role. Without it, a slow replica stays in service.
	Monitor *health.Monitor
}

// Open implements Storage.
func (d Disk) Open() (Volume, error) {
	defer d.reportRecovery()()
	opened, err := openChecked(d, func() (*volume.Volume, error) { return volume.Open(d.Options) })
	return diskVolume{opened, d}, err
}

// OpenStandby implements Storage. A new machine or disk has no directories yet.
func (d Disk) OpenStandby() (Standby, error) {
	if err := os.MkdirAll(d.Options.ExportDirectory, 0o700); err != nil {
		return nil, err
	}
	defer d.reportRecovery()()
	opened, err := openChecked(d, func() (*volume.Standby, error) { return volume.OpenStandby(d.Options) })
	return diskStandby{opened, d}, err
}

// reportRecovery lets the server show waiting clients the progress of the next opening, until end is called.
func (d *Disk) reportRecovery() (end func()) {
	d.Options.OnRecoveryStep, end = d.Server.BeginRecovery()
	return end
}

// AcceptRollback implements Storage. The disk may date from before the volume was removed and added again.
func (d Disk) AcceptRollback() error {
	d.ID = 0
	_, err := openChecked(d, func() (any, error) { return nil, volume.AcceptRollback(d.Options) })
	return err
}

// Detach implements Storage.
func (d Disk) Detach(cause error) { d.Server.Detach(d.Name, cause) }

// StopMonitor implements Storage.
func (d Disk) StopMonitor() { d.Monitor.Stop() }

// ReadMarker implements Storage.
func (d Disk) ReadMarker() (string, error) {
	key, err := os.ReadFile(filepath.Join(d.Options.StateDirectory, markerName))
	if errors.Is(err, os.ErrNotExist) {
		return "", nil
	}
	return string(key), err
}

// WriteMarker implements Storage. It needs no free space if the marker is unchanged.
func (d Disk) WriteMarker(key string) error {
	if current, err := d.ReadMarker(); err != nil || current == key {
		return err
	}
	return config.ReplaceFile(filepath.Join(d.Options.StateDirectory, markerName), []byte(key), 0o600)
}

type diskVolume struct {
	*volume.Volume
	disk Disk
}

func (v diskVolume) Attach() { v.disk.Server.Attach(v.disk.Name, v.Volume) }

func (v diskVolume) NewPrimary(membership replica.Membership) Primary {
	primary := replica.NewPrimary(v.Volume, membership, v.disk.Options.Logger)
	primary.SetMonitor(v.disk.Monitor)
	return primary
}

type diskStandby struct {
	*volume.Standby
	disk Disk
}

func (s diskStandby) Promote() (Volume, error) {
	promoted, err := s.Standby.Promote()
	return diskVolume{promoted, s.disk}, err
}

func (s diskStandby) NewFollower(dial func(context.Context) (net.Conn, error)) Follower {
	return replica.NewFollower(s.Standby, replica.FollowerOptions{Dial: dial, BytesPerSecond: s.disk.CatchUpRate, Logger: s.disk.Options.Logger, Monitor: s.disk.Monitor})
}
