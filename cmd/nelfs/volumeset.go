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
	command := addAdminCommand(volumeCommand, "set NAME --lease DURATION", "Change a volume's options while it is in use", 1, func(admin administrator, arguments []string) error {
		return admin.setVolumeOptions(arguments[0], options)
	})
	const leaseUsage = "the `DURATION`, such as 15m, for which a cut-off mount keeps its locks and unlinked files; \"default\" selects each server's own"
	command.Flags().Func("lease", leaseUsage, func(text string) (err error) {
		options.Lease, err = parseLease(text)
		return err
	})
	command.MarkFlagsOneRequired("lease")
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

// setVolumeOptions returns nil once each of the volume's servers uses options.
func (a administrator) setVolumeOptions(volume string, options config.VolumeOptions) error {
	err := a.ChangeMap(a.ctx, func(clusterMap *config.ClusterMap) error {
		route, exists := clusterMap.Volumes[volume]
		if !exists {
			return fmt.Errorf("there is no volume %q; see `nelfs volume list`", volume)
		}
		route.VolumeOptions = options
		clusterMap.Volumes[volume] = route
		return nil
	})
	if err != nil {
		return err
	}
	route := a.GetMap().Volumes[volume]
	if route.GetLease() != options.GetLease() {
		return fmt.Errorf("the authority %s has ignored the lease; upgrade nelfs there, and repeat the command", a.GetMap().Authority)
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

// volumeOptionTable has the options of a server's latest map, which its volumes read while they run.
type volumeOptionTable struct {
	routes atomic.Pointer[map[string]config.Route]
}

func newVolumeOptionTable(clusterMap config.ClusterMap, controlServer *control.Server) *volumeOptionTable {
	t := new(volumeOptionTable)
	t.configure(clusterMap)
	handleRequest := func(_ *http.Request, volume string) (config.VolumeOptions, error) { return t.getOptions(volume), nil }
	controlServer.Handle(volumeOptionsRoute, control.JSON(handleRequest), pki.RoleAdmin)
	return t
}

func (t *volumeOptionTable) configure(clusterMap config.ClusterMap) {
	t.routes.Store(&clusterMap.Volumes)
}

func (t *volumeOptionTable) getOptions(volume string) config.VolumeOptions {
	return (*t.routes.Load())[volume].VolumeOptions
}
