package main

import (
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

func init() {
	var options config.VolumeOptions
	command := addAdminCommand(volumeCommand, "set NAME [--lease DURATION] [--caches auto|none|HOST,...] [--repair-after DURATION]", "Change a volume's options while it is in use", 1, func(admin administrator, arguments []string) error {
		return admin.changeVolumeOptions(arguments[0], func(config.VolumeOptions) config.VolumeOptions { return options })
	})
	const leaseUsage = "the `DURATION`, such as 15m, for which a cut-off mount keeps its locks and unlinked files; \"default\" selects each server's own"
	command.Flags().Func("lease", leaseUsage, func(text string) (err error) {
		options.Lease, err = parseLease(text)
		return err
	})
	const cachesUsage = "the `SERVERS` that may answer the volume's reads while it is hot, and so are trusted with its data: auto, none, names with commas in between, or default"
	command.Flags().Func("caches", cachesUsage, func(text string) (err error) {
		options.Caches, err = parseCaches(text)
		return err
	})
	const repairUsage = "the `DURATION` for which a replica may be away before it is replaced on an offered disk, \"never\", or \"default\" for 30m"
	command.Flags().Func("repair-after", repairUsage, func(text string) (err error) {
		if options.RepairDelay = new(config.RepairDelay); text != "default" {
			*options.RepairDelay = config.RepairDelay(text)
			_, err = options.RepairDelay.Parse()
		}
		return err
	})
	command.MarkFlagsOneRequired("lease", "caches", "repair-after")
}

func parseCaches(text string) (*config.CacheSelection, error) {
	switch text {
	case "":
		return nil, errors.New(`expected "auto", "none", names of servers with commas in between, or "default"`)
	case "default":
		text = ""
	}
	return new(config.CacheSelection(text)), nil
}

func parseLease(text string) (*config.Duration, error) {
	if text == "default" {
		return new(config.Duration), nil
	}
	lease, err := time.ParseDuration(text)
	if err != nil {
		return nil, errors.New(`expected a duration with a unit, such as "15m", or "default"`)
	}
	return &config.Duration{Duration: lease}, config.CheckLease(lease)
}

// changeVolumeOptions returns nil once each of the volume's servers uses the options that
// buildRequest sets. buildRequest gets the current ones, and runs again if those change first.
func (a administrator) changeVolumeOptions(volume string, buildRequest func(current config.VolumeOptions) config.VolumeOptions) error {
	if err := a.requireCurrentAuthority(); err != nil {
		return err
	}
	var options config.VolumeOptions
	err := a.ChangeMap(a.ctx, func(clusterMap *config.ClusterMap) error {
		route, exists := clusterMap.Volumes[volume]
		if !exists {
			return fmt.Errorf("there is no volume %q; see `nelfs volume list`", volume)
		}
		options = buildRequest(route.VolumeOptions)
		if err := clusterMap.CheckCaches(options.GetCaches()); err != nil {
			return fmt.Errorf("--caches: %w; see `nelfs host list`", err)
		}
		route.VolumeOptions = options
		clusterMap.Volumes[volume] = route
		return nil
	})
	if err != nil {
		return err
	}
	route := a.GetMap().Volumes[volume]
	if options.Lease == nil && options.Caches == nil && options.Export == nil { // Only the authority reads the others, also while a replica is away.
		return a.reportChange(nil)
	}
	for _, server := range route.Servers {
		if err := a.callServer(a.ctx, server, volumeOptionsRoute, volume, nil); err != nil {
			return fmt.Errorf("the change is saved, but server %s may be too old to apply it; upgrade nelfs there: %w", server, err)
		}
	}
	return a.reportChange(nil)
}

// volumeOptionsRoute takes a volume's name, and returns the config.VolumeOptions that the server uses.
const volumeOptionsRoute = "GET /v1/volume-options"

// volumeOptionTable has a server's latest map, whose options its volumes and its cache read while they run.
type volumeOptionTable struct {
	clusterMap atomic.Pointer[config.ClusterMap]
}

func newVolumeOptionTable(clusterMap config.ClusterMap, controlServer *control.Server) *volumeOptionTable {
	t := new(volumeOptionTable)
	t.configure(clusterMap)
	handleRequest := func(_ *http.Request, volume string) (config.VolumeOptions, error) { return t.getOptions(volume), nil }
	controlServer.Handle(volumeOptionsRoute, control.JSON(handleRequest), pki.RoleAdmin)
	return t
}

func (t *volumeOptionTable) configure(clusterMap config.ClusterMap) {
	t.clusterMap.Store(&clusterMap)
}

func (t *volumeOptionTable) getMap() config.ClusterMap { return *t.clusterMap.Load() }

func (t *volumeOptionTable) getOptions(volume string) config.VolumeOptions {
	return t.getMap().Volumes[volume].VolumeOptions
}
