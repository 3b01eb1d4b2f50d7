package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/ops/provision"
)

func init() {
	group := addCommandGroup("export", "Say which hosts may use each volume")

	var given config.ExportRules
	var set *cobra.Command
	set = addAdminCommand(group, "set VOLUME", "Change a volume's rules; a flag that is omitted keeps its value", 1, func(admin administrator, arguments []string) error {
		return admin.changeVolumeOptions(arguments[0], func(current config.VolumeOptions) config.VolumeOptions {
			rules := *cmp.Or(current.Export, &config.ExportRules{Default: config.AccessNone})
			for flag, lists := range map[string][2]*[]string{"rw": {&rules.ReadWrite, &given.ReadWrite}, "ro": {&rules.ReadOnly, &given.ReadOnly}, "root": {&rules.Root, &given.Root}} {
				if set.Flags().Changed(flag) {
					*lists[0] = normalizeHosts(*lists[1])
				}
			}
			rules.Default = cmp.Or(given.Default, rules.Default, config.AccessNone)
			return config.VolumeOptions{Export: &rules}
		})
	})
	set.Example = "  nelfs export set showA --rw @artists --ro @farm --root ingest1 --default none"
	set.Flags().StringSliceVar(&given.ReadWrite, "rw", nil, "the `HOSTS` and @GROUPS that may read and write, with commas in between")
	set.Flags().StringSliceVar(&given.ReadOnly, "ro", nil, "the `HOSTS` and @GROUPS that may only read")
	set.Flags().StringSliceVar(&given.Root, "root", nil, "the `HOSTS` and @GROUPS whose root user is not squashed; they may write unless --ro applies")
	set.Flags().StringVar((*string)(&given.Default), "default", "", "the `ACCESS` of every other host: none, ro or rw (at first none)")
	set.MarkFlagsOneRequired("rw", "ro", "root", "default")

	addAdminCommand(group, "clear VOLUME", "Remove a volume's rules, so that every host may write", 1, func(admin administrator, arguments []string) error {
		return admin.changeVolumeOptions(arguments[0], func(config.VolumeOptions) config.VolumeOptions {
			return config.VolumeOptions{Export: new(config.ExportRules)}
		})
	})

	var host string
	var printsJSON bool
	list := addAdminCommand(group, "list", "List each volume's rules, or what they allow one host", 0, func(admin administrator, _ []string) error {
		if host != "" {
			return admin.listRights(strings.ToLower(host), printsJSON)
		}
		writeExportRules(admin.GetMap().ClusterMap, printsJSON)
		return nil
	})
	list.Flags().StringVar(&host, "host", "", "show the rights of the client with this `NAME`")
	list.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
}

// normalizeHosts returns nil for an empty list. Only the names of groups have upper case.
func normalizeHosts(hosts []string) (normalized []string) {
	for _, host := range hosts {
		if host = strings.TrimSpace(host); !strings.HasPrefix(host, config.GroupPrefix) {
			host = strings.ToLower(host)
		}
		normalized = append(normalized, host)
	}
	return slices.Compact(slices.Sorted(slices.Values(normalized)))
}

func writeExportRules(clusterMap config.ClusterMap, printsJSON bool) {
	rules := map[string]config.ExportRules{}
	for name, route := range clusterMap.Volumes {
		rules[name] = *cmp.Or(route.Export, &config.ExportRules{Default: config.AccessReadWrite})
	}
	if printsJSON {
		writeJSONLine(rules)
		return
	}
	formatHosts := func(hosts []string) string { return cmp.Or(strings.Join(hosts, ","), "-") }
	writeTable("VOLUME\tRW\tRO\tROOT\tDEFAULT", slices.Sorted(maps.Keys(rules)), func(name string) []any {
		return []any{name, formatHosts(rules[name].ReadWrite), formatHosts(rules[name].ReadOnly), formatHosts(rules[name].Root), cmp.Or(rules[name].Default, config.AccessNone)}
	})
}

func (a administrator) listRights(name string, printsJSON bool) error {
	client, clusterMap := config.Client{Name: name}, a.GetMap().ClusterMap
	if clusterMap.Authority != "" { // Only an authority puts groups into certificates.
		hosts, err := a.listHosts(pki.RoleClient)
		if err != nil {
			return err
		}
		index := slices.IndexFunc(hosts, func(host authority.HostRecord) bool { return host.Name == name })
		if index < 0 {
			return fmt.Errorf("no client named %q is enrolled; see `nelfs host list`", name)
		}
		client.Groups = hosts[index].Groups
	}
	rights := map[string]config.Rights{}
	for volume := range clusterMap.Volumes {
		rights[volume] = clusterMap.FindRights(volume, client)
	}
	if printsJSON {
		writeJSONLine(rights)
		return nil
	}
	writeTable("VOLUME\tACCESS\tROOT", slices.Sorted(maps.Keys(rights)), func(volume string) []any {
		return []any{volume, rights[volume].Access, map[bool]string{true: "granted", false: "squashed"}[rights[volume].IsRoot]}
	})
	return nil
}

// requireCurrentAuthority precedes a request that an authority of an earlier release would accept, and partly ignore.
func (a administrator) requireCurrentAuthority() error {
	if err := a.callAuthority(volumeOptionsRoute, "", nil); err != nil {
		return fmt.Errorf("this needs a running authority of this release: %w", err)
	}
	return nil
}

// requireExportSupport checks the authority, and the server of each SERVER:/DIRECTORY in locations.
func (a administrator) requireExportSupport(locations []string) error {
	for _, location := range locations {
		server, _, _ := provision.ParseLocation(location) // Adding the replica reports a malformed or unknown one.
		if _, exists := a.GetMap().Servers[server]; !exists {
			continue
		}
		if err := a.callServer(a.ctx, server, volumeOptionsRoute, "", nil); err != nil {
			return fmt.Errorf("export rules need a running server of this release: %w", err)
		}
	}
	return a.requireCurrentAuthority()
}

// setHostGroups replaces the groups of each of hosts.
func (a administrator) setHostGroups(hosts, groups []string) error {
	if err := a.requireCurrentAuthority(); err != nil {
		return err
	}
	return a.changeMap(func(clusterMap *config.ClusterMap) error {
		for _, host := range hosts {
			clusterMap.HostGroups[strings.ToLower(host)] = append([]string{}, groups...)
		}
		return nil
	})
}
