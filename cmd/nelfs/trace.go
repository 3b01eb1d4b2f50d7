package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/ops/trace"
)

func init() {
	var filter trace.Filter
	command := &cobra.Command{
		Use:   "trace PATH",
		Short: "Show the calls that this host's mount sends for PATH and below, live",
		Long: `Show the calls that this host's mount sends for PATH and below, live, until interrupted.

Each line is one round trip: its start, latency, uid, operation, result and path.
Root sees every call, and any other user only its own. A slow reader loses lines, and
is told how many; it never delays a call.`,
		Example: "  nelfs trace /mnt/nelfs/projects --slower-than 10ms",
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().DurationVar(&filter.MinDuration, "slower-than", 0, "show only calls that take at least this `duration`")
	command.Flags().BoolVar(&filter.IsErrorOnly, "errors", false, "show only calls that fail")
	printJSON := command.Flags().Bool("json", false, "print each call as a line of JSON")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if filter.Path, err = filepath.Abs(arguments[0]); err != nil {
			return err
		}
		onStart := func() {
			command.PrintErrf("tracing %s at %s\n", map[bool]string{true: "all calls", false: "your calls"}[os.Geteuid() == 0], makePrintable(filter.Path))
		}
		if *printJSON {
			return trace.WatchCalls(command.Context(), filter, onStart, func(event trace.Event) { writeJSONLine(event) })
		}
		return trace.WatchCalls(command.Context(), filter, onStart, writeEvent)
	}
	rootCommand.AddCommand(command)
}

func writeEvent(event trace.Event) {
	if event.DroppedCount > 0 {
		fmt.Printf("%d calls are omitted, because the output was too slow\n", event.DroppedCount)
	}
	result := cmp.Or(event.Error, "ok")
	if event.Size > 0 {
		result = formatSize(float64(event.Size))
	}
	if event.Destination != "" {
		event.Path += " -> " + event.Destination
	}
	fmt.Printf("%s %9.3fms %6d %-9s %-9s %s\n", event.Start.Format("15:04:05.000000"), 1000*event.Duration.Seconds(), event.UID, event.Op, result, event.Path)
}
