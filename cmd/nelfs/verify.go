package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/ops/verify"
)

func init() {
	const maxDuration = time.Hour
	command := &cobra.Command{
		Use:   "verify DIRECTORY [SAME_DIRECTORY_ON_ANOTHER_MOUNT]",
		Short: "Check the promises on your own mounts",
		Long: `Check the promises on your own mounts, or on any other file system.

It works in a new subdirectory, which it removes, and reads or changes nothing else.
It ends with a light workload that lasts for --duration. Kill a server, cut its power or
unplug it meanwhile to check promises 1, 2 and 5; this command causes no fault itself.
A check that this run could not have failed is "untested". A failed one ends the command with 1.`,
		Example: "  nelfs verify /mnt/nelfs/scratch /mnt/second/scratch --duration 5m",
		Args:    cobra.RangeArgs(1, 2),
	}
	duration := command.Flags().Duration("duration", 2*time.Second, "duration of the final workload")
	printJSON := command.Flags().Bool("json", false, "print each result as a line of JSON")
	command.RunE = func(command *cobra.Command, directories []string) error {
		if *duration <= 0 || *duration > maxDuration {
			return fmt.Errorf("--duration: expected a positive duration up to %v, got %v", maxDuration, *duration)
		}
		failureCount := 0
		err := verify.Run(command.Context(), verify.Options{
			Directories: [2]string{directories[0], directories[len(directories)-1]}, Duration: *duration,
			OnWorkload: func() { command.PrintErrf("running the workload for %v; faults may begin\n", *duration) },
			OnResult: func(result verify.Result) {
				if result.Status == verify.Failed {
					failureCount++
				}
				if *printJSON {
					writeJSONLine(result)
				} else if fmt.Printf("%-9s %-8s %s\n", result.Status, result.Promise, result.Check); result.Detail != "" {
					fmt.Printf("%18s %s\n", "", makePrintable(result.Detail))
				}
			},
		})
		if err == nil && failureCount > 0 {
			err = fmt.Errorf("%d checks failed; on nelfs mounts, check with `nelfs doctor` that both are healthy, and that only the server writes to the export", failureCount)
		}
		return err
	}
	rootCommand.AddCommand(command)
}
