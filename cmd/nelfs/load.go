package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/client"
)

// loadTest is the options of `nelfs load run`.
type loadTest struct {
	tree               *loadgen.Tree
	mixName            string
	clientCount, depth int
	rate               float64
	start              time.Time
	duration, interval time.Duration
}

// loadReport is one line of output.
type loadReport struct {
	Volume string    `json:"volume"`
	Start  time.Time `json:"start"`
	histogram.Summary
}

func init() {
	test := loadTest{tree: loadgen.NewWorkingSet(100_000)}
	command := &cobra.Command{Use: "load", Short: "Load servers with simulated clients, and check every answer"}
	command.PersistentFlags().IntVar(&test.tree.FileCount, "files", test.tree.FileCount, "files in the working set")
	command.AddCommand(&cobra.Command{
		Use: "prepare EXPORT_DIRECTORY", Short: "Write the working set into a volume whose server is stopped", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return test.tree.Create(arguments[0]) },
	})
	run := &cobra.Command{
		Use: "run --config FILE", Short: "Run simulated clients against every volume of a cluster map", Args: cobra.NoArgs,
		Long: `Run simulated clients against every volume of a cluster map, and print each volume's calls
and latencies in each interval as JSON lines. Each client has a connection to each volume.

Use scratch volumes: the clients run as uid 65534, need write access to each volume's root,
and leave their directories there. A failed call or a wrong answer ends the command with 1.`,
	}
	configPath := addRequiredFlag(run, "config", "a mount `FILE`, whose mountpoint is not used")
	run.RunE = func(command *cobra.Command, _ []string) error {
		return test.runVolumes(command.Context(), *configPath, command.OutOrStdout())
	}
	flags := run.Flags()
	flags.StringVar(&test.mixName, "mix", "build", "build or render")
	flags.IntVar(&test.clientCount, "clients", 100, "simulated clients")
	flags.Float64Var(&test.rate, "rate", 0, "calls per second to each volume, open-loop; 0 selects a closed loop")
	flags.IntVar(&test.depth, "depth", 1, "calls in flight on each connection in a closed loop")
	flags.TimeVar(&test.start, "start", time.Time{}, []string{time.RFC3339}, "when connected, wait for this RFC 3339 time, to start together with other machines")
	flags.DurationVar(&test.duration, "duration", 10*time.Second, "duration of the load")
	flags.DurationVar(&test.interval, "interval", 5*time.Second, "period that each line covers")
	command.AddCommand(run)
	rootCommand.AddCommand(command)
}

func (l loadTest) runVolumes(ctx context.Context, configPath string, output io.Writer) error {
	if _, ok := loadgen.Mixes[l.mixName]; !ok {
		return fmt.Errorf("--mix: expected build or render, got %q", l.mixName)
	}
	if min(l.tree.FileCount, l.clientCount, l.depth) < 1 || !(l.rate >= 0) || l.interval <= 0 || l.duration < l.interval || l.duration/l.interval > 1000 {
		return fmt.Errorf("expected positive --files, --clients and --depth, a non-negative --rate, and a --duration of 1 to 1000 times --interval %v", l.interval)
	}
	settings, err := config.LoadMount(configPath)
	if err != nil {
		return err
	}
	_, credentials, err := startDaemon(ctx, settings.Source, settings.Process, pki.RoleClient)
	if err != nil {
		return err
	}
	var outputMutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for name, route := range settings.ClusterMap.Volumes {
		group.Go(func() error {
			reports, err := l.runVolume(ctx, client.Options{
				Volume: name, Dial: credentials.NewDialer(route, settings.SimulatedDelay.Duration), Logger: slog.New(slog.DiscardHandler),
			})
			if err != nil {
				return fmt.Errorf("volume %s on %v: %w", name, route.Endpoints, err)
			}
			outputMutex.Lock()
			defer outputMutex.Unlock()
			for index := 0; index < len(reports) && err == nil; index++ {
				err = json.NewEncoder(output).Encode(reports[index])
			}
			return err
		})
	}
	return group.Wait()
}

func (l loadTest) runVolume(ctx context.Context, options client.Options) (reports []loadReport, err error) {
	sessions := make([]loadgen.Session, l.clientCount)
	for index := range sessions {
		options.MountName = fmt.Sprintf("load-%016x", rand.Uint64())
		sessions[index] = client.New(options)
	}
	defer loadgen.CloseSessions(sessions)
	fleet, err := loadgen.NewFleet(l.tree, sessions)
	if err != nil {
		return nil, err
	}
	select {
	case <-time.After(time.Until(l.start)):
	case <-ctx.Done():
	}
	timeline, start := loadgen.NewTimeline(l.interval), time.Now()
	loadContext, cancel := context.WithTimeout(ctx, l.duration)
	defer cancel()
	if l.rate > 0 {
		err = fleet.RunOpenLoop(loadContext, loadgen.Mixes[l.mixName], l.rate, timeline)
	} else {
		err = fleet.RunClosedLoop(loadContext, loadgen.Mixes[l.mixName], l.depth, timeline)
	}
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	for range l.duration / l.interval {
		reports = append(reports, loadReport{options.Volume, start, timeline.Summarize(start, start.Add(l.interval))})
		start = start.Add(l.interval)
	}
	return reports, fleet.Verify()
}
