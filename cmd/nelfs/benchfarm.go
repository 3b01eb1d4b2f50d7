package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/dev/bench/farm"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

func newBenchFarmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "farm",
		Short: "Run a render farm's job on a temporary cluster, and show where the time goes",
		Long: `Run a render farm's job on a temporary cluster, and show where the time goes.

One worker on each mount launches Python and a program with large libraries, compiles,
loads assets and publishes frames. All workers start each of these phases together.
The command starts its own servers and mounts, with their own authority, ports and files,
and removes them afterwards. It needs root, cc and python3.

Without hosts, everything runs on this machine. With --server-hosts and --workstation-hosts,
start the same command on each of those hosts; the first server prints the table. Servers
must be reachable on four TCP ports, from ` + farm.DefaultPort + `. Only hosts that have the secret can take part.

A failed call or a wrong result ends the command with 1, and keeps the logs.`,
		Example: "  nelfs bench farm --mounts 32\n" +
			"  nelfs bench farm --server-hosts store1,store2,store3 --workstation-hosts ws1,ws2 --secret-file secret",
		Args: cobra.NoArgs,
	}
	var options farm.Options
	var phases []string
	for _, phase := range workload.Phases {
		phases = append(phases, string(phase))
	}
	flags := command.Flags()
	flags.IntVar(&options.MountCount, "mounts", 32, "mounts on each workstation, with one worker each")
	flags.IntVar(&options.ServerCount, "servers", 5, "servers on this machine; those after the fifth have no volume")
	flags.IntVar(&options.ReplicaCount, "replicas", 2, "copies of the largest show: 1, or 2 with failover")
	flags.StringVar(&options.Caches, "caches", "", "the `servers` that may cache each volume, as for \"nelfs volume set\"")
	flags.IntSliceVar(&options.CacheCounts, "capacity", nil, "after the job, saturate one volume with each of these comma-separated `numbers` of caches")
	flags.DurationVar(&options.CapacityDuration, "capacity-duration", 3*time.Second, "duration of each measurement of --capacity, and of its warm-up")
	flags.StringSliceVar(&options.ServerHosts, "server-hosts", nil, "comma-separated `HOST[:PORT]` of each server; those after the fifth have no volume")
	flags.StringSliceVar(&options.WorkstationHosts, "workstation-hosts", nil, "comma-separated `names` of the workstations")
	flags.StringVar(&options.Host, "host", "", "the `element` of those lists that this process is (default: the host name)")
	flags.StringVar(&options.SecretFile, "secret-file", "", "a `file` with the same random text on every host")
	flags.StringSliceVar(&options.Phases, "phases", phases, fmt.Sprintf("comma-separated `names` of the phases to run, among them any of the stress phases %v", workload.StressPhases))
	flags.DurationVar(&options.StressDuration, "stress-duration", 10*time.Second, "duration of each stress phase, except open and reread")
	flags.IntVar(&options.OpenFileCount, "open-files", 100, "files that each worker keeps open from the open phase to reread")
	flags.IntVar(&options.MutationPercent, "mutation-percent", 10, "share of the mutate phase's operations that append to a hot file")
	flags.IntVar(&options.IdleVolumeCount, "idle-volumes", 0, "further volumes, spread over all servers, which every mount has used once")
	flags.IntVar(&options.WorkingSetMiB, "working-set-mib", 0, "with --capacity, also read a working set of this size")
	flags.StringVar(&options.Interface, "interface", farm.InterfaceRun, "run (workers use \"nelfs run\") or mount")
	flags.IntVar(&options.LibraryMiB, "library-mib", 50, "size of the launched program's shared libraries in MiB")
	flags.IntVar(&options.FrameCount, "frames", 1, "frames that each worker publishes")
	flags.IntVar(&options.Size, "job-size", 100, "numbers of modules, headers and assets, in percent")
	flags.StringVar(&options.Fault, "fault", "", "kill or pause a server at the peak of a phase, or restart every server in turn from its start")
	flags.StringVar(&options.FaultPhase, "fault-phase", string(workload.Publish), "the `phase` of --fault, or all")
	flags.StringVar(&options.FaultVolume, "fault-volume", workload.Shows[0], "the `volume` whose primary --fault hits: software, show0, show1 or show2")
	flags.StringVar(&options.FaultServer, "fault-server", "", "the `server` that --fault hits instead, such as server5, which is only a cache")
	flags.DurationVar(&options.FaultDuration, "fault-duration", 10*time.Second, "time until the server of --fault is started again or resumed")
	flags.DurationVar(&options.PhaseTimeout, "phase-timeout", 10*time.Minute, "time after which a worker that has not finished a phase fails")
	flags.DurationVar(&options.ProbeDuration, "probe-duration", 250*time.Millisecond, "duration of each measurement of the bare network")
	flags.StringVar(&options.Binary, "binary", "", "the nelfs `executable` to measure, which every user can run (default: this one)")
	flags.StringVar(&options.Directory, "dir", "/var/tmp", "the `directory` for the temporary cluster, which every user can search")
	flags.StringVar(&options.Disk, "disk", localcluster.DiskImage, "image (a loop device for each server) or directory (the file system of --dir)")
	flags.BoolVar(&options.KeepsFiles, "keep", false, "keep the logs and data after a successful run too")
	flags.BoolVar(&options.ServesPprof, "pprof", false, "give each node a pprof_listen address, which its config.toml shows")
	printsJSON := flags.Bool("json", false, "print JSON, and the table on standard error")
	command.MarkFlagsRequiredTogether("server-hosts", "workstation-hosts", "secret-file")
	command.MarkFlagsMutuallyExclusive("fault-volume", "fault-server")
	command.MarkFlagsMutuallyExclusive("servers", "server-hosts")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if options.Binary == "" {
			options.Binary, err = os.Executable()
		}
		if options.Host == "" && err == nil {
			options.Host, err = os.Hostname()
		}
		if err != nil {
			return err
		}
		options.Progress = command.ErrOrStderr()
		result, err := farm.Run(command.Context(), options)
		switch {
		case result == nil:
			return err
		case *printsJSON:
			return errors.Join(err, result.WriteTable(command.ErrOrStderr()), json.NewEncoder(command.OutOrStdout()).Encode(result))
		}
		return errors.Join(err, result.WriteTable(command.OutOrStdout()))
	}
	return command
}
