package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/dev/loopimage"
)

func init() {
	command := addCommandGroup("cluster", "Run a whole cluster on this machine")
	directory := addRequiredFlag(command, "dir", "`DIR` holds the cluster's configuration, disks, logs and mounts")
	addCommand := func(use, short string, argumentCount int, run func(*cobra.Command, *localcluster.Cluster, []string) error) *cobra.Command {
		subcommand := &cobra.Command{
			Use: use, Short: short, Args: cobra.ExactArgs(argumentCount),
			RunE: func(command *cobra.Command, arguments []string) error {
				cluster, err := localcluster.Open(*directory)
				if err != nil {
					return err
				}
				return run(command, cluster, arguments)
			},
		}
		command.AddCommand(subcommand)
		return subcommand
	}
	command.AddCommand(newClusterUpCommand(directory))
	var skipsWait bool
	addCommand("start --dir DIR NODE", "Start a dead node, and return when it serves", 1,
		func(command *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			err := cluster.StartNode(command.Context(), arguments[0])
			if err == nil && !skipsWait {
				cluster.WaitForReplicas(command.Context(), arguments[0], os.Stderr)
			}
			return err
		}).Flags().BoolVar(&skipsWait, "no-wait", false, "do not wait for a mirrored server's replicas to catch up")
	addCommand("power-loss --dir DIR NODE", "Kill a server and discard its unsynced writes", 1,
		func(_ *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			return cluster.CutPower(arguments[0])
		})
	var latency loopimage.Latency
	flags := addCommand("slow-disk --dir DIR NODE", "Slow a server's disk down or, without options, restore its speed", 1,
		func(_ *cobra.Command, cluster *localcluster.Cluster, arguments []string) error {
			return cluster.SetDiskLatency(arguments[0], latency)
		}).Flags()
	flags.DurationVar(&latency.Read, "read", 0, "time of each read from the device, such as 5ms")
	flags.DurationVar(&latency.Flush, "flush", 0, "time of each flush of the device, such as 400ms")
	addCommand("down --dir DIR", "Unmount and stop everything, and keep the data", 0,
		func(_ *cobra.Command, cluster *localcluster.Cluster, _ []string) error { return cluster.Down() })
}

func newClusterUpCommand(directory *string) *cobra.Command {
	command := &cobra.Command{
		Use:   "up --dir DIR",
		Short: "Start every node, and return when every mount works",
		Long:  "Start every node, and return when every mount works.\nOn an existing DIR, the data comes back, and an omitted option keeps its previous value.",
		Args:  cobra.NoArgs,
	}
	settings, flags := localcluster.NewSettings(), command.Flags()
	flags.IntVar(&settings.Servers, "servers", settings.Servers, "number of servers, with one volume each")
	flags.IntVar(&settings.CacheServers, "cache-servers", 0, "number of further servers, which have no volume")
	flags.StringVar((*string)(&settings.Caches), "caches", "", "the `servers` that may cache a hot volume: auto (the default), none, or names with commas in between")
	flags.IntVar(&settings.Clients, "clients", settings.Clients, "number of mounts")
	flags.IntVar(&settings.Replicas, "replicas", settings.Replicas, "copies of each volume: 1, or 2 with failover")
	flags.StringVar(&settings.Identity, "identity", settings.Identity, "who decides a caller's groups: server or client")
	flags.StringVar(&settings.PasswdFile, "passwd-file", "", "the servers' passwd `file` (default /etc/passwd)")
	flags.StringVar(&settings.GroupFile, "group-file", "", "the servers' group `file` (default /etc/group)")
	flags.StringVar(&settings.Disk, "disk", settings.Disk, "image (a loop device per server) or directory (DIR's own file system)")
	flags.StringVar(&settings.FileSystem, "file-system", settings.FileSystem, "file system of the images: ext4 or xfs")
	flags.BoolVar(&settings.WriteCache, "write-cache", false, "simulate the images' devices, so that they can be slow, and lose unflushed writes")
	flags.BoolVar(&settings.IsHard, "hard", false, "make the mounts' calls wait for as long as a server is away")
	flags.DurationVar(&settings.Lease.Duration, "lease", 0, "how long a cut-off mount keeps its locks and unlinked files (default 1m)")
	flags.DurationVar(&settings.Delay.Duration, "delay", 0, "time added to each network round trip, such as 200us")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if settings, err = localcluster.LoadSettings(*directory); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		// The stored settings have replaced the defaults: apply the flags on top.
		if err := flags.Parse(os.Args[1:]); err != nil {
			return err
		}
		cluster, err := localcluster.Up(command.Context(), *directory, settings, os.Stderr)
		if err != nil {
			return err
		}
		for _, client := range cluster.ListClients() {
			fmt.Printf("%s is mounted at %s\n", client.GetName(), client.GetMountpoint())
		}
		return nil
	}
	return command
}
