package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/cluster/relay"
	"nelmark.example/nelfs/internal/mount/daemon"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/sys/spin"
	"nelmark.example/nelfs/internal/sys/stoptimer"
	"nelmark.example/nelfs/internal/wire/rpc"
)

type mountArguments struct {
	configPath                  *string
	source, mountpoint, options string
	inheritedMode               string // the predecessor's daemon.OutageMode
	isInBackground              bool   // the parent is mount.nelfs
	handoffVersion              int    // if not zero, the parent is the predecessor
}

func init() {
	command := &cobra.Command{
		Use:   "mount [--source nelfs:/PATH] [-o OPTIONS] [MOUNTPOINT]",
		Short: "Mount a cluster's namespace until SIGTERM or umount",
		Long: "Mount a cluster's namespace, or a part of it, and stay in the foreground until SIGTERM or umount.\n" +
			"MOUNTPOINT is by default that of the configuration file. `mount -t nelfs` does the same in the background.",
		Args: cobra.MaximumNArgs(1),
	}
	arguments := mountArguments{configPath: addConfigFlag(command, "mount.toml")}
	flags := command.Flags()
	flags.StringVar(&arguments.source, "source", "nelfs:/", "the `SOURCE`: a directory of the namespace")
	flags.StringVarP(&arguments.options, "options", "o", "", "comma-separated `OPTIONS`: hard, soft, ro, noexec, sync, nosymfollow")
	flags.BoolVar(&arguments.isInBackground, backgroundFlag, false, "")
	flags.IntVar(&arguments.handoffVersion, daemon.TakeOverFlag, 0, "")
	flags.StringVar(&arguments.inheritedMode, daemon.OutageModeFlag, "", "")
	cobra.CheckErr(errors.Join(flags.MarkHidden(backgroundFlag), flags.MarkHidden(daemon.OutageModeFlag), flags.MarkHidden(daemon.TakeOverFlag)))
	command.RunE = func(command *cobra.Command, positional []string) error {
		if len(positional) > 0 {
			arguments.mountpoint = positional[0]
		}
		return runMount(command.Context(), arguments)
	}
	rootCommand.AddCommand(command, &cobra.Command{
		Use: daemon.WatchdogCommand + " FILE_COUNT", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, positional []string) error { return daemon.RunWatchdog(positional[0]) },
	}, &cobra.Command{
		Use: daemon.SnapshotIndexCommand + " MOUNTPOINT SOURCE", Hidden: true, Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, positional []string) error {
			return daemon.RunSnapshotIndex(command.Context(), positional[0], positional[1])
		},
	})
}

func runMount(ctx context.Context, arguments mountArguments) (err error) {
	var parent *daemon.Parent
	if arguments.isInBackground || arguments.handoffVersion != 0 {
		if parent, err = daemon.OpenParent(); err != nil {
			return err
		}
	}
	process, err := startMount(ctx, arguments, parent)
	switch {
	case err != nil && parent != nil:
		return parent.Report(err)
	case err != nil:
		return err
	case arguments.isInBackground:
		parent.Detach()
	}
	return process.Run(ctx)
}

func startMount(ctx context.Context, arguments mountArguments, parent *daemon.Parent) (process *daemon.Process, _ error) {
	settings, err := config.LoadMount(*arguments.configPath)
	if err != nil {
		return nil, err
	}
	logger, credentials, err := prepareDaemon(ctx, settings.Source, settings.Process, pki.RoleClient)
	if err != nil {
		return nil, err
	}
	stoptimer.AllowIdling(new(spin.MonitorSlack).Update)
	if err := spin.EnablePriority(); err != nil {
		logger.Warn("the mount cannot raise its priority, so its calls are slow while all CPUs are busy", "error", err,
			"remedy", "give it CAP_SYS_NICE")
	}
	if arguments.handoffVersion == 0 { // a successor is given the canonical path, which may lead elsewhere by now
		if arguments.mountpoint, err = resolveMountpoint(arguments.mountpoint, settings); err != nil {
			return nil, err
		}
		if err := daemon.AbortKilledProcess(arguments.mountpoint); err != nil { // first, since it holds the ports too
			return nil, err
		}
	}
	options := daemon.Options{Settings: settings, Logger: logger, Monitor: startMountMonitoring(ctx, arguments.mountpoint, settings.Process, credentials, logger)}
	if options.ConfigFile, err = filepath.Abs(*arguments.configPath); err != nil {
		return nil, err
	}
	options.GetHost = func() config.Client { return pki.GetClient(credentials.GetCertificate()) }
	var dials control.DialWatch
	var servers atomic.Pointer[[]config.Endpoint]
	servers.Store(new(settings.ClusterMap.ListServers()))
	relays := newRelayDialer(ctx, credentials, func() []config.Endpoint { return slices.Clone(*servers.Load()) }, logger)
	options.NewDialer = func(clusterMap config.ClusterMap, volume string) daemon.Dialer {
		route, _ := clusterMap.FindRoute(volume)
		dial := credentials.NewWrappedDialer(route, settings.SimulatedDelay.Duration, relays.Wrap)
		return func(ctx context.Context) (net.Conn, error) {
			if !rpc.IsSecondaryDial(ctx) {
				defer dials.Begin()()
			}
			return dial(ctx)
		}
	}
	options.DialCache = func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		return credentials.Dial(ctx, server, settings.SimulatedDelay.Duration, pki.ProtocolCache)
	}
	listen := func() error { return startProfiler(settings.Source, settings.Process, logger) }
	if parent != nil {
		defer func() { go retryListening(listen, logger) }()
	} else if err := listen(); err != nil {
		return nil, err
	}
	if arguments.handoffVersion != 0 {
		options.OutageMode = daemon.OutageMode(arguments.inheritedMode)
		if process, err = daemon.TakeOver(options, parent, arguments.handoffVersion); err != nil {
			return nil, err
		}
		logger.Info("took the mount over", "mountpoint", arguments.mountpoint)
	} else {
		if process, err = mountAnew(options, arguments); err != nil {
			return nil, err
		}
		notifyReady(logger, "mountpoint", arguments.mountpoint)
	}
	go followClusterMap(ctx, settings.ClusterMapFile, settings.ClusterMap, credentials, logger, &dials, func(clusterMap config.ClusterMap) {
		servers.Store(new(clusterMap.ListServers()))
		process.SetClusterMap(clusterMap)
	})
	return process, nil
}

func newRelayDialer(ctx context.Context, credentials *pki.Credentials, listServers func() []config.Endpoint, logger *slog.Logger) *relay.Dialer {
	return relay.NewDialer(ctx, relay.Options{
		ListServers: listServers, Logger: logger,
		DialRelay: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
			return credentials.Dial(ctx, server, 0, pki.ProtocolRelay)
		},
		Probe: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
			return credentials.Dial(ctx, server, 0)
		},
	})
}

// resolveMountpoint returns the canonical path of argument or, without one, of the configured mountpoint.
func resolveMountpoint(argument string, settings *config.Mount) (string, error) {
	path, err := mounttable.ResolvePath(cmp.Or(argument, settings.Mountpoint))
	switch {
	case err == nil:
		return path, nil
	case argument != "":
		return "", fmt.Errorf("%w; the mountpoint must be an existing directory", err)
	case settings.Mountpoint == "":
		return "", settings.Source.WrapError("mountpoint", errors.New("it is not set; set it, or name a directory on the command line"))
	}
	return "", settings.Source.WrapError("mountpoint", fmt.Errorf("%w; create the directory", err))
}

func mountAnew(options daemon.Options, arguments mountArguments) (*daemon.Process, error) {
	mountOptions, err := daemon.ParseMountOptions(arguments.options, arguments.isInBackground) // mount.nelfs has checked them
	if err != nil {
		return nil, err
	}
	options.OutageMode = mountOptions.OutageMode
	return daemon.Start(options, fusefs.Description{
		Source: arguments.source, Flags: mountOptions.Flags, UsesHelper: arguments.isInBackground, IsNetworkDevice: mountOptions.IsNetworkDevice,
	}, arguments.mountpoint)
}

// retryListening waits for a predecessor to give up its ports. Another mount
// with the same configuration file keeps them, which must not end this one.
func retryListening(listen func() error, logger *slog.Logger) {
	err := listen()
	for start := time.Now(); err != nil && time.Since(start) < 10*time.Second; err = listen() {
		time.Sleep(50 * time.Millisecond)
	}
	if err != nil {
		logger.Warn("this mount serves no profiles; give it a configuration file with a port of its own", "error", err)
	}
}
