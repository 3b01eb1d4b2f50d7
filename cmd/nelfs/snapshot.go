package main

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/snapshot"
	"nelmark.example/nelfs/internal/server"
)

// snapshotRow is a snapshot in the output of a command.
type snapshotRow struct {
	Volume  string    `json:"volume"`
	Name    string    `json:"name"`
	Path    string    `json:"path"`
	Time    time.Time `json:"time"`
	Servers []string  `json:"servers"`
	Period  string    `json:"period,omitempty"`
}

func newSnapshotRow(volume string, listed config.Snapshot) snapshotRow {
	return snapshotRow{volume, listed.Name, path.Join(config.SnapshotRoot, volume, listed.Name), time.UnixMilli(listed.Time).UTC(), listed.Servers, listed.Period}
}

func init() {
	group := addCommandGroup("snapshot", "Keep read-only copies of volumes, which users find in /.snapshots")
	var printsJSON, deletesAll bool
	var given config.SnapshotSchedule

	create := addAdminCommand(group, "create VOLUME [NAME]", "Take a snapshot; NAME is by default the time", 0, func(admin administrator, arguments []string) error {
		return admin.createSnapshot(arguments[0], append(arguments, time.Now().UTC().Format("2006-01-02-150405"))[1], printsJSON)
	})
	create.Args = cobra.RangeArgs(1, 2)

	list := addAdminCommand(group, "list [VOLUME]", "List the snapshots, the oldest first", 0, func(admin administrator, arguments []string) error {
		return writeSnapshots(admin.GetMap().ClusterMap, arguments, printsJSON)
	})
	list.Args = cobra.MaximumNArgs(1)

	remove := addAdminCommand(group, "delete VOLUME {NAME... | --all}", "Delete snapshots, and free their space", 0, func(admin administrator, arguments []string) error {
		if deletesAll == (len(arguments) > 1) {
			return errors.New("expected either the names of snapshots or --all")
		}
		return admin.deleteSnapshots(arguments[0], arguments[1:], printsJSON)
	})
	remove.Args = cobra.MinimumNArgs(1)
	remove.Flags().BoolVar(&deletesAll, "all", false, "delete every snapshot of the volume")

	var schedule *cobra.Command
	schedule = addAdminCommand(group, "schedule [VOLUME]", "Show schedules, or change a volume's; a flag that is omitted keeps its value", 0, func(admin administrator, arguments []string) error {
		if slices.ContainsFunc([]string{"hourly", "daily", "weekly"}, schedule.Flags().Changed) {
			if len(arguments) == 0 {
				return errors.New("expected the volume whose schedule is to change")
			} else if err := admin.changeSchedule(arguments[0], given, schedule.Flags().Changed); err != nil {
				return err
			}
		}
		return writeSchedules(admin.GetMap().ClusterMap, arguments, printsJSON)
	})
	schedule.Args, schedule.Example = cobra.MaximumNArgs(1), "  nelfs snapshot schedule showA --hourly 24 --daily 14"
	schedule.Flags().IntVar(&given.Hourly, "hourly", 0, "take one each hour, and keep this `COUNT`; 0 takes and deletes none")
	schedule.Flags().IntVar(&given.Daily, "daily", 0, "the same `COUNT` for one at midnight UTC")
	schedule.Flags().IntVar(&given.Weekly, "weekly", 0, "the same `COUNT` for one on Monday at midnight UTC")

	for _, command := range group.Commands() {
		command.Flags().BoolVar(&printsJSON, "json", false, "print JSON")
	}
	group.AddCommand(&cobra.Command{
		Use: "lvm {create ID DIRECTORY | mount ID MOUNTPOINT | delete ID}", Short: "The default storage command, for a site's own to call", Args: cobra.RangeArgs(2, 3),
		RunE: func(command *cobra.Command, arguments []string) error {
			return snapshot.RunLVM(command.Context(), arguments)
		},
	})
}

func writeWarnings(warnings []string) {
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "nelfs: warning:", warning)
	}
}

func (a administrator) createSnapshot(volume, name string, printsJSON bool) error {
	result, err := snapshot.Create(a.ctx, a.Follower, volume, name)
	if err != nil {
		return err
	}
	row := newSnapshotRow(volume, result.Snapshot)
	if printsJSON {
		writeJSONLine(struct {
			snapshotRow
			Pause    time.Duration `json:"pause_ns"`
			Warnings []string      `json:"warnings,omitempty"`
		}{row, result.Pause, result.Warnings})
		return nil
	}
	writeWarnings(result.Warnings)
	fmt.Printf("%s is on %s. Changes waited for %v.\n", row.Path, strings.Join(row.Servers, " and "), result.Pause.Round(time.Millisecond))
	return nil
}

// deleteSnapshots deletes all of the volume's if names is empty.
func (a administrator) deleteSnapshots(volume string, names []string, printsJSON bool) error {
	if len(names) == 0 {
		for _, listed := range a.GetMap().Volumes[volume].Snapshots {
			names = append(names, listed.Name)
		}
	}
	warnings, err := snapshot.Delete(a.ctx, a.Follower, volume, names)
	if err == nil && printsJSON {
		writeJSONLine(map[string][]string{"deleted": names, "warnings": append([]string{}, warnings...)})
		return nil
	}
	writeWarnings(warnings)
	return a.reportChange(err)
}

func (a administrator) changeSchedule(volume string, given config.SnapshotSchedule, isChanged func(flag string) bool) error {
	if err := snapshot.CheckSupport(a.ctx, a.NewClient()); err != nil {
		return err
	}
	return a.ChangeMap(a.ctx, func(clusterMap *config.ClusterMap) error {
		route, err := snapshot.FindVolume(*clusterMap, volume)
		if err != nil {
			return err
		}
		schedule := *cmp.Or(route.SnapshotSchedule, new(config.SnapshotSchedule))
		for flag, counts := range map[string][2]*int{"hourly": {&schedule.Hourly, &given.Hourly}, "daily": {&schedule.Daily, &given.Daily}, "weekly": {&schedule.Weekly, &given.Weekly}} {
			if isChanged(flag) {
				*counts[0] = *counts[1]
			}
		}
		route.SnapshotSchedule = &schedule
		clusterMap.Volumes[volume] = route
		return cmp.Or(schedule.Check(), clusterMap.CheckSnapshotRoot())
	})
}

// selectVolumeNames returns the volume that arguments has, or without one all.
func selectVolumeNames(clusterMap config.ClusterMap, arguments []string) ([]string, error) {
	if len(arguments) == 0 {
		return slices.Sorted(maps.Keys(clusterMap.Volumes)), nil
	}
	_, err := snapshot.FindVolume(clusterMap, arguments[0])
	return arguments, err
}

func writeSnapshots(clusterMap config.ClusterMap, arguments []string, printsJSON bool) error {
	volumes, err := selectVolumeNames(clusterMap, arguments)
	if err != nil {
		return err
	}
	rows := []snapshotRow{}
	for _, volume := range volumes {
		for _, listed := range clusterMap.Volumes[volume].Snapshots {
			rows = append(rows, newSnapshotRow(volume, listed))
		}
	}
	if printsJSON {
		writeJSONLine(rows)
		return nil
	}
	writeTable("VOLUME\tNAME\tTAKEN\tSERVERS\tSCHEDULE", rows, func(row snapshotRow) []any {
		return []any{row.Volume, row.Name, row.Time.Format(time.RFC3339), strings.Join(row.Servers, " "), cmp.Or(row.Period, "-")}
	})
	return nil
}

func writeSchedules(clusterMap config.ClusterMap, arguments []string, printsJSON bool) error {
	volumes, err := selectVolumeNames(clusterMap, arguments)
	if err != nil {
		return err
	}
	schedules := map[string]config.SnapshotSchedule{}
	for _, volume := range volumes {
		schedules[volume] = *cmp.Or(clusterMap.Volumes[volume].SnapshotSchedule, new(config.SnapshotSchedule))
	}
	if printsJSON {
		writeJSONLine(schedules)
		return nil
	}
	writeTable("VOLUME\tHOURLY\tDAILY\tWEEKLY", volumes, func(volume string) []any {
		return []any{volume, schedules[volume].Hourly, schedules[volume].Daily, schedules[volume].Weekly}
	})
	return nil
}

func startSnapshots(
	ctx context.Context, settings *config.Server, credentials *pki.Credentials, routes *control.Server, service *server.Server, manager *failover.Manager, logger *slog.Logger,
) (*snapshot.Store, error) {
	// The directory names the cluster too: the map of another would lack, and so delete, every snapshot.
	owner := fmt.Sprintf("%s@%.4x", credentials.GetName(), sha256.Sum256(credentials.Issuer.RawSubjectPublicKeyInfo))
	return snapshot.Start(ctx, snapshot.Options{
		Name: credentials.GetName(), Directory: filepath.Join(settings.GetDataDirectory("snapshots"), owner), CommandPath: settings.Source.GetAbsolutePath("snapshot-command"),
		Settings: settings, Control: routes, Server: service, Mirrors: manager, Logger: logger,
	})
}
