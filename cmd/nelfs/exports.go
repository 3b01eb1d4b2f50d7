package main

import (
	"cmp"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/ops/provision"
	"nelmark.example/nelfs/internal/ops/snapshot"
)

var volumeCommand = addCommandGroup("volume", "Add, remove and administer volumes")

func init() {
	var template provision.Replica
	var path string
	var isPrivate bool
	add := addAdminCommand(volumeCommand, "add NAME SERVER:/DIRECTORY [STANDBY:/DIRECTORY]", "Serve an existing tree in place; with a standby, mirror it", 0, func(admin administrator, arguments []string) error {
		name := arguments[0]
		if isPrivate {
			if err := admin.requireExportSupport(arguments[1:]); err != nil {
				return err
			}
		}
		if template.IsReadOnly {
			server, _, _ := provision.ParseLocation(arguments[1]) // Adding the replica reports a malformed one.
			if err := snapshot.CheckSupport(admin.ctx, admin.NewClient(), server); err != nil {
				return err
			}
		}
		if strings.HasPrefix(filepath.Clean(path)+"/", config.SnapshotRoot+"/") {
			return fmt.Errorf("--path: %s is reserved for snapshots; choose another", config.SnapshotRoot)
		}
		return admin.addReplicas(template, name, arguments[1:], func(clusterMap *config.ClusterMap) error {
			if _, ok := clusterMap.Volumes[name]; ok {
				return fmt.Errorf("volume %q already exists; see `nelfs volume list`", name)
			}
			route := config.Route{Path: cmp.Or(path, "/"+name), ID: clusterMap.Version + 1}
			if isPrivate {
				route.Export = &config.ExportRules{Default: config.AccessNone}
			}
			if template.IsReadOnly {
				route.ReadOnly = new(true)
			}
			clusterMap.Volumes[name] = route
			return config.CheckVolumeName(name)
		})
	})
	add.Args = cobra.RangeArgs(2, 1+config.MaxReplicaCount)
	add.Flags().StringVar(&path, "path", "", "the `PATH` at which it appears below each mountpoint (default /NAME)")
	add.Flags().BoolVar(&isPrivate, "private", false, "let no host use it until \"nelfs export set\"")
	add.Flags().BoolVar(&template.IsReadOnly, "read-only", false, "serve a tree on a read-only mount; its state directory may be anywhere, and is by default in /var/lib/nelfs/read-only")
	add.Flags().BoolVar(&template.KeepsState, "keep-state", false, "continue from the state directory of a removed volume")
	addReplicaFlags(add, &template)

	addReplicaFlags(addAdminCommand(volumeCommand, "add-replica NAME SERVER:/DIRECTORY", "Give a volume a standby, which catches up online", 2, func(admin administrator, arguments []string) error {
		return admin.addStandby(template, arguments[0], arguments[1])
	}), &template)

	addAdminCommand(volumeCommand, "list", "List the volumes and their directories", 0, func(admin administrator, _ []string) error {
		clusterMap := admin.GetMap()
		writeTable("NAME\tPATH\tREPLICAS\tLEASE\tCACHES\tREPAIR AFTER", slices.Sorted(maps.Keys(clusterMap.Volumes)), func(name string) []any {
			var locations []string
			for _, server := range clusterMap.Volumes[name].ListMembers() {
				locations = append(locations, strings.TrimSuffix(server+":"+clusterMap.Servers[server].Volumes[name].ExportDirectory, ":"))
			}
			lease := "default"
			if duration := clusterMap.Volumes[name].GetLease(); duration != 0 {
				lease = duration.String()
			}
			return []any{name, clusterMap.Volumes[name].Path, strings.Join(locations, " "), lease, clusterMap.Volumes[name].GetCaches(), clusterMap.Volumes[name].GetRepairDelay()}
		})
		return nil
	})
}

func addReplicaFlags(command *cobra.Command, template *provision.Replica) {
	command.Flags().StringVar(&template.StateDirectory, "state-directory", "", "the `DIRECTORY` for the log, on the tree's mount but outside the tree (default: the tree's path with .nelfs appended)")
	command.Flags().BoolVar(&template.AllowUnsafeFileSystem, "allow-unsafe-file-system", false, "accept a file system on which a power loss can lose or half-apply calls")
}

// addReplicas adds a replica like template at each SERVER:/DIRECTORY of locations.
func (a administrator) addReplicas(template provision.Replica, volume string, locations []string, edit func(*config.ClusterMap) error) (err error) {
	var replicas []provision.Replica
	for _, location := range locations {
		if template.Server, template.ExportDirectory, err = provision.ParseLocation(location); err != nil {
			return err
		}
		template.Volume = volume
		replicas, template.IsStandby = append(replicas, template), true
	}
	return a.reportChange(provision.AddReplicas(a.ctx, a.Follower, replicas, edit))
}

func (a administrator) addStandby(template provision.Replica, volume, location string) error {
	template.IsStandby = true
	return a.addReplicas(template, volume, []string{location}, func(*config.ClusterMap) error { return nil })
}

// removeReplicas changes the map with provision.RemoveReplicas.
func (a administrator) removeReplicas(volume string, servers ...string) error {
	return a.changeMap(func(clusterMap *config.ClusterMap) error {
		return provision.RemoveReplicas(clusterMap, volume, servers...)
	})
}
