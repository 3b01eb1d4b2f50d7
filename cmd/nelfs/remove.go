package main

import (
	"errors"
	"fmt"

	"nelmark.example/nelfs/internal/mirror/failover"
)

func init() {
	var acceptsLoss bool
	addAdminCommand(volumeCommand, "remove NAME", "Stop serving a volume; its files stay on its servers", 1, func(admin administrator, arguments []string) error {
		return admin.removeVolume(arguments[0], acceptsLoss)
	}).Flags().BoolVar(&acceptsLoss, "accept-data-loss", false, "remove it although its tree may lack acknowledged calls, which only its state directory then has")
}

// removeVolume succeeds only if the volume's tree durably has every acknowledged
// call, so that its state directory may be deleted; or if acceptsLoss is set, or
// all of its servers are revoked.
func (a administrator) removeVolume(volume string, acceptsLoss bool) error {
	clusterMap := a.GetMap()
	servers, isReachable := clusterMap.Volumes[volume].Servers, false
	for _, server := range servers {
		isReachable = isReachable || !clusterMap.Servers[server].IsRevoked
	}
	if acceptsLoss || !isReachable {
		err := a.removeReplicas(volume)
		if err == nil {
			fmt.Printf("The tree of %s may lack acknowledged calls, which only its state directory has.\n", volume)
		}
		return err
	}
	// A primary with a standby stops without a checkpoint, and may hand the volume over.
	if len(servers) > 1 {
		return fmt.Errorf("volume %q is mirrored; first choose the copy to keep with `nelfs volume remove-replica`, or pass --accept-data-loss if neither is needed", volume)
	}
	server := servers[0]
	if err := a.waitUntilUnmirrored(volume, server); err != nil {
		return fmt.Errorf("volume %q was not removed, because its log may hold calls that its tree lacks: %w; repair that, or pass --accept-data-loss", volume, err)
	}
	err := a.removeReplicas(volume)
	if _, isListed := a.GetMap().Volumes[volume]; isListed {
		return err
	}
	if err == nil {
		err = a.callServer(a.ctx, server, failover.ConfirmCloseRoute, volume, nil)
	}
	settings := clusterMap.Servers[server].Volumes[volume]
	if err != nil {
		return fmt.Errorf("volume %q is removed, but its tree may lack acknowledged calls: %w; keep %s:%s, repair the cause, "+
			"run `nelfs volume add --keep-state`, and remove it again", volume, err, server, settings.StateDirectory)
	}
	fmt.Printf("%s:%s has every acknowledged call, so %s may be deleted.\n", server, settings.ExportDirectory, settings.StateDirectory)
	return nil
}

// waitUntilUnmirrored returns nil once server serves volume without etcd, which follows the removal of a standby shortly.
func (a administrator) waitUntilUnmirrored(volume, server string) error {
	survey, _ := a.waitForServers([]string{server}, func(survey failover.Survey) error { // The role is checked below.
		if survey.Servers[server].Volumes[volume].Role == failover.RolePrimary {
			return errors.New("it is still mirrored")
		}
		return survey.Errors[server]
	})
	if status := survey.Servers[server].Volumes[volume]; survey.Errors[server] == nil && status.Role != failover.RoleUnmirrored {
		return fmt.Errorf("%s is %v", server, status)
	}
	return survey.Errors[server]
}
