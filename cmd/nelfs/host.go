package main

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/ops/provision"
)

func init() {
	group := addCommandGroup("host", "List, revoke and configure the enrolled hosts")

	var request authority.RevokeRequest
	addRoleFlag := func(command *cobra.Command) {
		command.Flags().StringVar((*string)(&request.Role), "role", "", "only this `ROLE`: client, server or admin")
	}
	addRoleFlag(addAdminCommand(group, "list", "List the enrolled hosts", 0, func(admin administrator, _ []string) error {
		hosts, err := admin.listHosts(request.Role)
		if err != nil {
			return err
		}
		clusterMap := admin.GetMap().ClusterMap
		writeTable("NAME\tROLE\tEXPIRES\tDETAILS", hosts, func(host authority.HostRecord) []any {
			return []any{host.Name, host.Role, host.Expiry.Local().Format(time.DateOnly), describeHost(clusterMap, host)}
		})
		return nil
	}))

	revoke := addAdminCommand(group, "revoke NAME", "Revoke a host's certificates, and return once every server has disconnected it", 1, func(admin administrator, arguments []string) error {
		request.Name = strings.ToLower(arguments[0])
		return admin.reportChange(admin.RequestChange(admin.ctx, authority.RouteRevoke, request))
	})
	addRoleFlag(revoke)
	revoke.Flags().BoolVar(&request.IsUnlisted, "unlisted", false, "also if the authority, restored from a backup, has no record of the host")

	addAdminCommand(group, "grant-root NAME", "Stop squashing the root user of an enrolled client", 1, func(admin administrator, arguments []string) error {
		name := strings.ToLower(arguments[0])
		// A name that is not enrolled could go to any host with a token.
		hosts, err := admin.listHosts(pki.RoleClient)
		if err != nil {
			return err
		} else if !slices.ContainsFunc(hosts, func(host authority.HostRecord) bool { return host.Name == name }) {
			return fmt.Errorf("no client named %q is enrolled; run `nelfs join` on it first, and see `nelfs host list`", name)
		}
		return admin.changeMap(func(clusterMap *config.ClusterMap) error {
			clusterMap.RootHosts = slices.Compact(slices.Sorted(slices.Values(append(clusterMap.RootHosts, name))))
			return nil
		})
	})

	addAdminCommand(group, "deny-root NAME", "Squash the root user of a client again", 1, func(admin administrator, arguments []string) error {
		return admin.changeMap(func(clusterMap *config.ClusterMap) error {
			index := slices.Index(clusterMap.RootHosts, strings.ToLower(arguments[0]))
			if index < 0 {
				return fmt.Errorf("%q is not one of the root hosts, %q", arguments[0], clusterMap.RootHosts)
			}
			clusterMap.RootHosts = slices.Delete(clusterMap.RootHosts, index, index+1)
			return nil
		})
	})

	var groups []string
	setGroups := addAdminCommand(group, "set-groups NAME... --group GROUP,...", "Replace the groups of enrolled clients, which export rules refer to", 0,
		func(admin administrator, names []string) error { return admin.setHostGroups(names, groups) })
	setGroups.Args = cobra.MinimumNArgs(1)
	setGroups.Flags().StringSliceVar(&groups, "group", nil, "the `GROUPS`, with commas in between; empty for none")
	setGroups.MarkFlagsOneRequired("group")

	addAdminCommand(group, "set-address NAME HOST[:PORT]", "Change the address at which hosts connect to a server", 2, func(admin administrator, arguments []string) error {
		return admin.changeMap(func(clusterMap *config.ClusterMap) error {
			return provision.SetAddress(clusterMap, strings.ToLower(arguments[0]), arguments[1])
		})
	})
}

// listHosts returns the enrolled hosts in role, or in all roles if it is empty.
func (a administrator) listHosts(role pki.Role) (hosts []authority.HostRecord, err error) {
	if err := role.Check(); role != "" && err != nil {
		return nil, err
	}
	err = a.callAuthority(authority.RouteListHosts, nil, &hosts)
	return slices.DeleteFunc(hosts, func(host authority.HostRecord) bool { return role != "" && host.Role != role }), err
}

func describeHost(clusterMap config.ClusterMap, host authority.HostRecord) string {
	var details []string
	if host.Role == pki.RoleClient {
		if slices.Contains(clusterMap.RootHosts, host.Name) {
			details = append(details, "root")
		}
		for _, group := range clusterMap.ListGroups(config.Client{Name: host.Name, Groups: host.Groups}) {
			details = append(details, config.GroupPrefix+group)
		}
	}
	if host.Role != pki.RoleServer {
		return strings.Join(details, ", ")
	}
	details = append(details, clusterMap.Servers[host.Name].Address)
	if host.Name == clusterMap.Authority {
		details = append(details, "authority")
	}
	if slices.Contains(clusterMap.Coordinators, host.Name) {
		details = append(details, "coordinator")
	}
	return strings.Join(details, ", ")
}
