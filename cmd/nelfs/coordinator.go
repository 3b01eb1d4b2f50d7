package main

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/mirror/replica"
	"nelmark.example/nelfs/internal/ops/provision"
)

func init() {
	group := addCommandGroup("coordinator", "Administer the etcd cluster that decides on failover")

	var etcdEndpoints []string
	set := addAdminCommand(group, "set {SERVER SERVER SERVER | --etcd URL,...}",
		"Select the servers that embed etcd, or an external etcd", 0, func(admin administrator, servers []string) error {
			return admin.changeMap(func(clusterMap *config.ClusterMap) error {
				return provision.SetCoordinators(clusterMap, servers, etcdEndpoints)
			})
		})
	set.Flags().StringSliceVar(&etcdEndpoints, "etcd", nil, "the client `URLS` of an external etcd")
	set.Args = func(command *cobra.Command, servers []string) error {
		if len(etcdEndpoints) > 0 {
			return cobra.ExactArgs(0)(command, servers)
		}
		return cobra.ExactArgs(config.CoordinatorCount)(command, servers)
	}

	addAdminCommand(group, "recover SERVER",
		"Continue etcd from one coordinator, after the other two have lost their disks for good", 1,
		func(admin administrator, arguments []string) error { return admin.recoverEtcd(arguments[0]) })
}

// recoverEtcd asks the others too, because server cannot tell their loss from a partition.
func (a administrator) recoverEtcd(server string) error {
	coordinators := a.GetMap().Coordinators
	if !slices.Contains(coordinators, server) {
		return fmt.Errorf("SERVER: expected one of the coordinators %v, got %q", coordinators, server)
	}
	for other, status := range failover.TakeSurvey(a.ctx, a.NewClient(), coordinators).Servers {
		if member := status.Coordinator; other != server && member != nil && member.IsVoter {
			return fmt.Errorf("%s has not lost its etcd data, and a second etcd could choose a second primary; check that it can reach %s", other, server)
		}
	}
	if err := a.callServer(a.ctx, server, failover.RecoverRoute, nil, nil); err != nil {
		return err
	}
	time.Sleep(replica.LeaseDuration) // A lease outlasts a takeover that the lost members recorded by this much.
	_, err := a.waitForServers([]string{server}, failover.Survey.CheckAll)
	if err != nil {
		return fmt.Errorf("%w; once it is, run `nelfs volume force-primary` for each mirrored volume", err)
	}
	for _, volume := range slices.Sorted(maps.Keys(a.GetMap().Volumes)) {
		err = errors.Join(err, a.restoreRecord(volume))
	}
	return err
}

// restoreRecord gives a mirrored volume a new record, if its primary can prove that it is current.
func (a administrator) restoreRecord(volume string) error {
	servers := a.GetMap().Volumes[volume].Servers
	if len(servers) < 2 {
		return nil
	}
	primary, status, err := failover.TakeSurvey(a.ctx, a.NewClient(), servers).FindPrimary(volume)
	if err != nil || !status.HasLease {
		return fmt.Errorf("etcd is recovered, but %s is not served, because either of its replicas on %v may be stale; "+
			"run `nelfs volume force-primary %s SERVER --accept-data-loss` for the server that was its primary last", volume, servers, volume)
	}
	return a.forcePrimary(volume, primary, false)
}
