package main

import (
	"context"
	"fmt"
	"os"
	"os/user"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/internal/state/identity"
)

func init() {
	var query admin.TopQuery
	command := &cobra.Command{
		Use:   "top",
		Short: "Show the busiest volumes, hosts, users and paths",
		Long: `Show the busiest volumes, hosts, users and paths.

The servers watch their calls only while this command runs. LATENCY is the mean time that
a server took, and ERRORS include ordinary answers such as ENOENT. On a terminal it repeats
until interrupted; otherwise it prints one sample.`,
		Example: "  nelfs top --host render042 --depth 2 --sort bytes",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringVar(&query.Volume, "volume", "", "count only the calls to this `volume`")
	flags.StringVar(&query.Host, "host", "", "count only the calls of this `host`")
	userName := flags.String("user", "", "count only the calls of this `user` or uid")
	flags.IntVar(&query.Depth, "depth", 0, "sum paths by their first `N` components below the volume")
	flags.StringVar(&query.SortKey, "sort", "calls", "sort by calls, errors, bytes or time")
	flags.IntVar(&query.RowCount, "rows", 8, "rows in each table")
	flags.DurationVar(&query.Duration, "interval", 2*time.Second, "duration of each sample")
	sampleCount := flags.Uint("count", 0, "stop after `N` samples")
	addClusterQuery(command, func(ctx context.Context, cluster *admin.Cluster, _ []string, printJSON bool) error {
		if *userName != "" {
			uid, err := identity.NameService{}.FindID(ctx, "passwd", *userName)
			if err != nil {
				return fmt.Errorf("--user: %w; give the numeric uid", err)
			}
			query.UID = &uid
		}
		_, err := unix.IoctlGetTermios(unix.Stdout, unix.TCGETS)
		isLive := err == nil && !printJSON && *sampleCount == 0
		for count := uint(1); ; count++ {
			intervalEnd := time.After(query.Duration)
			top, err := cluster.SampleCalls(ctx, query)
			switch {
			case ctx.Err() != nil:
				return nil
			case top == nil:
				return err
			case printJSON:
				writeJSONLine(top)
			case isLive:
				fmt.Print("\x1b[H\x1b[2J")
				fallthrough
			default:
				writeTop(top)
			}
			if !isLive && count >= *sampleCount {
				return err
			} else if err != nil {
				fmt.Fprintln(os.Stderr, "nelfs:", err)
				select { // dead servers refuse at once
				case <-intervalEnd:
				case <-ctx.Done():
				}
			}
		}
	})
}

func writeTop(top *admin.Top) {
	for index, row := range top.Users {
		if account, err := user.LookupId(row.Name); err == nil {
			top.Users[index].Name = account.Username + " (" + row.Name + ")"
		}
	}
	getRate := func(count uint64) float64 { return float64(count) / top.Duration.Seconds() }
	for index, rows := range [][]admin.Row{top.Volumes, top.Hosts, top.Users, top.Paths} {
		writeTable("CALLS/S\tERRORS/S\tBYTES/S\tLATENCY\t"+[]string{"VOLUME", "HOST", "USER", "PATH"}[index], rows, func(row admin.Row) []any {
			return []any{
				strconv.FormatFloat(getRate(row.CallCount), 'f', 0, 64), strconv.FormatFloat(getRate(row.ErrorCount), 'f', 0, 64), formatSize(getRate(row.Size)),
				histogram.Round(row.Duration / time.Duration(row.CallCount)), row.Name,
			}
		})
		fmt.Println()
	}
	if len(top.Caches) > 0 {
		writeTable("HITS/S\tHIT RATE\tCACHE\tVOLUME\tBY PRIMARY", top.Caches, func(row admin.CacheRow) []any {
			return []any{
				strconv.FormatFloat(getRate(row.HitCount), 'f', 0, 64), formatShare(row.HitCount, row.ForwardCount), row.Server, row.Volume,
				fmt.Sprintf("%.1f%%", 100*top.PrimaryShares[row.Volume]),
			}
		})
		fmt.Println()
	}
}
