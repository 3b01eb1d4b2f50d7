package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/dev/loadgen/serverbench"
)

// The init of bench.go runs first, since Go orders files by name.
func init() {
	var options serverbench.Options
	var printJSON bool
	command := &cobra.Command{
		Use:   "server",
		Short: "Measure one server's rate, CPU time and latency under thousands of users",
		Long: `Start one server on a temporary disk image, load it from this machine's other CPUs, and
check every answer. It needs root. Each client has its own TLS connection and a user
with 16 groups. Paths have depth 8 and Zipf popularity.

A phase is a mix: render, build, readonly, stat, access, miss (never-seen names), mutation or ping.
Each client keeps one call in flight, or DEPTH calls with MIXxDEPTH. MIX/CLIENTS uses only that many clients.
MIX@RATE starts RATE calls a second whatever the replies, and counts latency from each scheduled start.
A failed call or a wrong answer ends the command with 1.`,
		Example: "  nelfs bench server --server-cpus 16 --phases render,render@250000,stat/1",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if options.Executable == "" {
				options.Executable, err = os.Executable()
			} else {
				options.Executable, err = filepath.Abs(options.Executable)
			}
			if err != nil {
				return err
			}
			return serverbench.Run(command.Context(), options, command.ErrOrStderr(), func(result serverbench.Result) (err error) {
				if printJSON {
					return json.NewEncoder(command.OutOrStdout()).Encode(result)
				}
				_, err = fmt.Fprintln(command.OutOrStdout(), result)
				return err
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Directory, "dir", "/var/tmp", "`directory` for the temporary disk image")
	flags.StringVar(&options.Executable, "executable", "", "the nelfs `program` that runs the server, such as an earlier release (default this one)")
	flags.StringVar(&options.FileSystem, "file-system", "ext4", "ext4 or xfs")
	flags.IntVar(&options.ServerCPUCount, "server-cpus", 0, "CPUs of the server (default half)")
	flags.IntVar(&options.ClientCount, "clients", 4000, "connections and users")
	flags.IntVar(&options.FileCount, "files", 100_000, "files in the working set")
	flags.StringSliceVar(&options.Phases, "phases", []string{"render", "build", "miss", "stat/1", "mutation/1"}, "comma-separated `phases`, in order")
	flags.DurationVar(&options.WarmUp, "warm-up", 2*time.Second, "unmeasured start of each phase")
	flags.DurationVar(&options.Duration, "duration", 5*time.Second, "measured part of each phase")
	flags.BoolVar(&printJSON, "json", false, "print each phase as a JSON line")
	benchCommand, _, _ := rootCommand.Find([]string{"bench"})
	benchCommand.AddCommand(command)
}
