package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/ops/admin"
)

// defaultServerTimeout is how long a command waits for servers that do not answer.
const defaultServerTimeout = 3 * time.Second

// addClusterQuery adds a command that asks the servers, with the flags that all such commands have.
func addClusterQuery(command *cobra.Command, run func(ctx context.Context, cluster *admin.Cluster, arguments []string, printJSON bool) error) {
	connect := addAdminFlag(command)
	timeout := command.Flags().Duration("timeout", defaultServerTimeout, "how long to wait for servers that do not answer")
	printJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *timeout <= 0 {
			return fmt.Errorf("--timeout: expected a positive duration, got %v", *timeout)
		}
		client, err := connect()
		if err != nil {
			return err
		}
		return run(command.Context(), &admin.Cluster{Client: client, Timeout: *timeout}, arguments, *printJSON)
	}
	rootCommand.AddCommand(command)
}

func init() {
	addClusterQuery(&cobra.Command{
		Use:   "status",
		Short: "Show every server and volume, and what is wrong",
		Long:  "Show every server and volume, and what is wrong.\n\nIt exits with 1 if a server does not answer or a volume does not work, and with 0 despite warnings.",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, cluster *admin.Cluster, _ []string, printJSON bool) error {
		status := cluster.ReadStatus(ctx)
		if printJSON {
			writeJSONLine(status)
		} else {
			writeStatus(status)
		}
		return countFailures(status.Problems)
	})
}

func writeStatus(status *admin.Status) {
	upCount, okCount := 0, 0
	writeTable("SERVER\tADDRESS\tSTATE\tUPTIME\tCOORDINATOR", status.Servers, func(server admin.ServerStatus) []any {
		if !server.IsUp {
			return []any{server.Name, server.Address, "unreachable", "-", "-"}
		}
		upCount++
		return []any{server.Name, server.Address, "up", server.Uptime.Round(time.Second), cmp.Or(server.Coordinator, "-")}
	})
	fmt.Println()
	writeTable("VOLUME\tPATH\tSTATE\tCLIENTS\tHOLDS\tLOCKS\tFREE\tSIZE\tSERVERS", status.Volumes, func(volume admin.VolumeStatus) []any {
		var replicas []string
		for _, replica := range volume.Replicas {
			replicas = append(replicas, replica.String())
		}
		if volume.State == admin.StateOK {
			okCount++
		}
		if volume.State == admin.StateUnavailable {
			return []any{volume.Name, volume.Path, volume.State, "-", "-", "-", "-", "-", strings.Join(replicas, "; ")}
		}
		return []any{
			volume.Name, volume.Path, volume.State, fmt.Sprintf("%d/%d", volume.ConnectedCount, volume.SessionCount), volume.HoldCount, volume.LockCount,
			formatSize(float64(volume.AvailableSize)), formatSize(float64(volume.Size)), strings.Join(replicas, "; "),
		}
	})
	fmt.Println()
	writeCacheStatus(status.Volumes)
	writeFindings(status.Problems)
	fmt.Printf("%d of %d servers are up, and %d of %d volumes are ok\n", upCount, len(status.Servers), okCount, len(status.Volumes))
}

// writeCacheStatus prints nothing unless a volume has used caches.
func writeCacheStatus(volumes []admin.VolumeStatus) {
	var rows [][]any
	for _, volume := range volumes {
		for _, cache := range volume.Caches {
			state := map[bool]string{true: "in use", false: "idle"}[volume.IsHot]
			if !cache.IsConnected {
				state = "disconnected"
			}
			rows = append(rows, []any{
				volume.Name, formatShare(volume.ExecutedCount, volume.CachedCount), cache.Server, state, cache.MountCount,
				formatShare(cache.HitCount, cache.ForwardCount), formatSize(float64(cache.MemorySize)),
			})
		}
	}
	if len(rows) > 0 {
		writeTable("VOLUME\tBY PRIMARY\tCACHE\tSTATE\tMOUNTS\tHIT RATE\tMEMORY", rows, func(row []any) []any { return row })
		fmt.Println()
	}
}

// formatShare returns count as a percentage of count plus otherCount.
func formatShare(count, otherCount uint64) string {
	if count+otherCount == 0 {
		return "-"
	}
	return fmt.Sprintf("%.1f%%", 100*float64(count)/float64(count+otherCount))
}
