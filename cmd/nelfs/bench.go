package main

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/dev/bench"
)

func init() {
	var options bench.Options
	var comparisonDirectories []string
	var printJSON bool
	command := &cobra.Command{
		Use:   "bench DIRECTORY",
		Short: "Time file operations and whole jobs in a directory, and check every answer",
		Long: `Time file operations and whole jobs in DIRECTORY, on any file system, and check every answer.

Each run uses new random data in a temporary subdirectory, which is removed afterwards.
The table shows each case's median run and the range of its rates. A sequential or large-file
operation moves 1 MiB. TIME RATIO is the time in DIRECTORY divided by that in the row's directory.
ROOFLINE RATIO is a job's time divided by the least that its round trips and flushes allow, a
large read's by that of bare TLS on one connection, and a large write's by the local disk's;
it needs a local directory as the last --compare. The libc, build and job cases need cc,
make, python3, git and tar; only they are affected by "nelfs run".
A failed call or a wrong answer ends the command with 1.

Cases: ` + strings.Join(bench.GetCaseNames(), ", "),
		Example: "  nelfs bench /mnt/nelfs/vol0 --compare /var/tmp --cases stat-depth-8,build",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			options.Directories = append([]string{arguments[0]}, comparisonDirectories...)
			options.Progress = command.ErrOrStderr()
			if len(options.Cases) == 0 {
				options.Cases = bench.GetCaseNames()
			}
			results, err := bench.Run(command.Context(), options)
			if err != nil {
				return err
			}
			if printJSON {
				return json.NewEncoder(command.OutOrStdout()).Encode(results)
			}
			return bench.WriteTable(command.OutOrStdout(), results)
		},
	}
	flags := command.Flags()
	flags.StringArrayVar(&comparisonDirectories, "compare", nil, "also measure this `directory`, alternately; repeatable")
	flags.StringSliceVar(&options.Cases, "cases", nil, "comma-separated `names` of the cases to run (default all)")
	flags.IntVar(&options.RunCount, "runs", 3, "runs of each case in each directory")
	flags.DurationVar(&options.Duration, "duration", time.Second, "duration of each repeated measurement")
	flags.IntVar(&options.FileCount, "files", 256, "files in the stat, open and readdir cases")
	flags.IntVar(&options.SequentialMiB, "sequential-mib", 256, "file size of the sequential and large-file cases in MiB")
	flags.IntVar(&options.SourceCount, "sources", 100, "C files in the build case")
	flags.IntVar(&options.JobCount, "jobs", 8, "parallel jobs in the build case")
	flags.StringVar(&options.PeerDirectory, "peer", "", "the same `directory` on another mount, through which jobs get inputs and are checked")
	flags.IntVar(&options.WorkerCount, "workers", 4, "parallel workers in the job cases")
	flags.IntVar(&options.JobSize, "job-size", 100, "amount of work in the job cases, in percent")
	flags.DurationVar(&options.Costs.RoundTrip, "round-trip", 0, "a bare TLS round trip to the server, for rooflines (default: measured over loopback)")
	flags.DurationVar(&options.Costs.Flush, "flush", 0, "a flush of the server's disk, for rooflines (default: measured in the last directory)")
	flags.BoolVar(&printJSON, "json", false, "print every run as JSON instead of the table")
	command.AddCommand(newBenchFarmCommand())
	rootCommand.AddCommand(command)
}
