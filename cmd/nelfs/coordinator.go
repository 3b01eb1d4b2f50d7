package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/failover"
	"nelmark.example/nelfs/internal/provision"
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
	return a.callServer(a.ctx, server, failover.RecoverRoute, nil, nil)
}
