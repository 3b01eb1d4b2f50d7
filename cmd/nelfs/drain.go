package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/provision"
	"nelmark.example/nelfs/internal/ops/repair"
)

func init() {
	var template provision.Replica
	addReplicaFlags(addAdminCommand(volumeCommand, "replace-replica NAME SERVER NEW-SERVER:/DIRECTORY", "Move one replica of a mirrored volume, with two copies throughout", 3,
		func(admin administrator, arguments []string) error {
			return admin.replaceReplica(template, arguments[0], arguments[1], arguments[2])
		}), &template)
}

func addDrainCommand(server *cobra.Command) {
	addAdminCommand(server, "drain SERVER", "Move all of a server's replicas to offered disks, while they are in use", 1,
		func(admin administrator, arguments []string) error { return admin.drainServer(arguments[0]) })
}

// drainServer continues where an interrupted drain has stopped.
func (a administrator) drainServer(server string) error {
	settings, exists := a.GetMap().Servers[server]
	if !exists {
		return fmt.Errorf("no server is named %q; see `nelfs status`", server)
	}
	if len(settings.Disks) > 0 { // or else a repair could give it new replicas
		err := a.changeMap(func(clusterMap *config.ClusterMap) error {
			withdrawn := clusterMap.Servers[server]
			withdrawn.Disks = []string{}
			clusterMap.Servers[server] = withdrawn
			return nil
		})
		if err != nil {
			return err
		}
	}
	volumes := slices.DeleteFunc(slices.Sorted(maps.Keys(a.GetMap().Volumes)), func(volume string) bool {
		return !slices.Contains(a.GetMap().Volumes[volume].ListMembers(), server)
	})
	var placer repair.Placer
	var errs []error
	for index, volume := range volumes {
		fmt.Printf("Moving %s, volume %d of %d.\n", volume, index+1, len(volumes))
		if err := a.drainVolume(&placer, volume, server); err != nil {
			errs = append(errs, fmt.Errorf("%s stays on %s: %w", volume, server, err))
		}
		if a.ctx.Err() != nil {
			break
		}
	}
	if len(errs) > 0 {
		return fmt.Errorf("%w\nrepair that, and repeat this command", errors.Join(errs...))
	}
	fmt.Printf("%s has no replica. Its files are still on its disks.\n", server)
	if slices.Contains(a.GetMap().Coordinators, server) {
		fmt.Printf("%s is still a coordinator; choose another with `nelfs coordinator set`.\n", server)
	}
	if a.GetMap().Authority == server {
		fmt.Printf("%s is still the authority; see docs/guide/deployment.md before you shut it down.\n", server)
	}
	return nil
}

func (a administrator) drainVolume(placer *repair.Placer, volume, server string) error {
	clusterMap := a.GetMap().ClusterMap
	route := clusterMap.Volumes[volume]
	template := provision.Replica{}
	template.AllowUnsafeFileSystem = clusterMap.Servers[server].Volumes[volume].AllowUnsafeFileSystem
	if outgoing, successor := route.GetReplacement(); outgoing == server {
		return a.replaceReplica(template, volume, server, successor+":"+clusterMap.Servers[successor].Volumes[volume].ExportDirectory)
	} else if outgoing != "" {
		return fmt.Errorf("%s is replacing %s; complete that, or cancel it with `nelfs volume remove-replica %s %s`", successor, outgoing, volume, successor)
	}
	if target := route.MoveTarget; target != "" && target != server {
		return a.moveVolume(template, volume, target+":"+clusterMap.Servers[target].Volumes[volume].ExportDirectory)
	}
	candidates := slices.DeleteFunc(slices.Sorted(maps.Keys(clusterMap.Servers)), func(candidate string) bool {
		return clusterMap.Servers[candidate].IsRevoked || slices.Contains(route.Servers, candidate)
	})
	source := server
	if len(route.Servers) > 1 {
		source = getOther(route.Servers, server)
	}
	disks, err := placer.ListDisks(a.ctx, a.NewClient(), volume, source, candidates)
	if err != nil {
		return fmt.Errorf("%w; offer a disk with `nelfs disk add`", err)
	}
	location := disks[0].Server + ":" + disks[0].NewDirectory
	if template.IsMoveTarget = len(route.Servers) == 1; template.IsMoveTarget {
		return a.moveVolume(template, volume, location)
	}
	return a.replaceReplica(template, volume, server, location)
}

// replaceReplica continues where an interrupted replacement has stopped.
func (a administrator) replaceReplica(template provision.Replica, volume, outgoing, location string) (err error) {
	if template.Server, template.ExportDirectory, err = provision.ParseLocation(location); err != nil {
		return err
	}
	servers, err := a.listReplicas(volume, outgoing)
	if err != nil {
		return err
	}
	kept, successor := getOther(servers, outgoing), template.Server
	if pending := a.GetMap().Volumes[volume].Replacement; !slices.Equal(pending, []string{outgoing, successor}) ||
		a.GetMap().Servers[successor].Volumes[volume].ExportDirectory != template.ExportDirectory {
		template.Volume, template.IsStandby, template.Replaces = volume, true, outgoing
		if err := a.startReplacement(template, kept); err != nil {
			return err
		}
	}
	time.Sleep(control.PropagationDelay) // Mounts must know the new server.
	if err := a.waitForSwap(volume, kept, outgoing, successor); err != nil {
		return err
	}
	err = a.changeMap(func(clusterMap *config.ClusterMap) error {
		return provision.CompleteReplacement(clusterMap, volume, outgoing, successor)
	})
	if err == nil {
		fmt.Printf("%s is on %s and %s. Its former files stay on %s.\n", volume, kept, successor, outgoing)
	}
	return err
}

// startReplacement makes kept the primary, and adds the successor to the map.
func (a administrator) startReplacement(successor provision.Replica, kept string) error {
	addSuccessor, err := provision.PrepareReplicas(a.ctx, a.Follower, []provision.Replica{successor}, func(*config.ClusterMap) error { return nil })
	if err != nil {
		return err
	}
	survey := failover.TakeSurvey(a.ctx, a.NewClient(), []string{kept, successor.Server, a.GetMap().Authority})
	for server, status := range survey.Servers {
		if survey.Errors[server] != nil {
			return survey.Errors[server]
		} else if !status.CanReplaceReplicas {
			return fmt.Errorf("%s runs a release that cannot replace a replica; upgrade and restart it", server)
		}
	}
	if err := failover.TakeSurvey(a.ctx, a.NewClient(), []string{kept, successor.Replaces}).CheckSwitch(successor.Volume, kept); err != nil {
		return err
	}
	if err := a.switchPrimary(successor.Volume, kept); err != nil {
		return err
	}
	return a.changeMap(addSuccessor)
}

// waitForSwap prints the progress until outgoing can leave the map. It goes on through failovers.
func (a administrator) waitForSwap(volume, kept, outgoing, successor string) error {
	const reportInterval = 2 * time.Second
	for nextReport := time.Now(); a.ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		survey := failover.TakeSurvey(a.ctx, a.NewClient(), []string{kept, outgoing, successor})
		primary, _, err := survey.FindPrimary(volume)
		if primary == outgoing {
			if err = cmp.Or(survey.CheckSync(volume), survey.CheckSwitch(volume, kept)); err == nil {
				err = a.switchPrimary(volume, kept)
			}
		} else if err == nil {
			if err = a.callServer(a.ctx, primary, failover.SwapRoute, volume, nil); err == nil {
				return nil
			}
		}
		if err != nil && time.Now().After(nextReport) {
			nextReport = time.Now().Add(reportInterval)
			fmt.Printf("%s: %v; %s\n", volume, err, survey.DescribeReplica(volume, successor))
		}
	}
	return a.ctx.Err()
}

// cancelReplacement removes a successor that has not become the standby.
func (a administrator) cancelReplacement(volume, successor string) error {
	primary, _, err := failover.TakeSurvey(a.ctx, a.NewClient(), a.GetMap().Volumes[volume].ListMembers()).FindPrimary(volume)
	if err == nil {
		err = a.callServer(a.ctx, primary, failover.CancelReplacementRoute, volume, nil)
	}
	if err != nil {
		return fmt.Errorf("%s was not removed, because it may take over: %w", successor, err)
	}
	return a.changeMap(func(clusterMap *config.ClusterMap) error {
		return provision.RemoveSuccessor(clusterMap, volume, successor)
	})
}
