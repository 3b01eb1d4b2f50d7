package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/client/pkg/v3/transport"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/cluster/relay"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/ops/quota"
	"nelmark.example/nelfs/internal/ops/revocation"
	"nelmark.example/nelfs/internal/ops/snapshot"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/treewatch"
)

func init() {
	command := &cobra.Command{Use: "server", Short: "Serve volumes until SIGTERM", Args: cobra.NoArgs}
	configPath := addConfigFlag(command, "server.toml")
	command.RunE = func(command *cobra.Command, _ []string) error { return runServer(command.Context(), *configPath) }
	addDrainCommand(command)
	rootCommand.AddCommand(command, &cobra.Command{
		Use: coordinator.ProcessCommand, Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return coordinator.RunProcess(arguments[0]) },
	})
}

func runServer(signalContext context.Context, configPath string) error {
	// Volumes serve calls during manager.Close, so the control API, map changes and revocations last until it returns.
	ctx, cancel := context.WithCancel(context.WithoutCancel(signalContext))
	defer cancel()
	settings, err := config.LoadServer(configPath)
	if err != nil {
		return err
	}
	logger, credentials, err := startDaemon(ctx, settings.Source, settings.Process, pki.RoleServer)
	if err != nil {
		return err
	}
	// Listening before recovery queues the clients that reconnect meanwhile,
	// instead of sending them into a longer backoff.
	listener, err := net.Listen("tcp", settings.Listen)
	if err != nil {
		return settings.Source.WrapError("listen", err)
	}
	defer listener.Close()
	controlServer, err := startControl(ctx, settings, credentials, logger)
	if err != nil {
		return err
	}
	resolver, err := buildResolver(settings)
	if err != nil {
		return settings.Source.WrapError("identity", err)
	}
	revocation.Register(controlServer, resolver)
	ready := make(chan struct{})
	volumeOptions := newVolumeOptionTable(settings.ClusterMap, controlServer)
	service, err := server.New(server.Options{
		Identity: resolver, Logger: logger, Ready: ready, IsAlwaysHot: isTestingCaches(),
		ListCaches: func(volume string) []string {
			return listOtherCaches(volumeOptions.getMap(), volume, credentials.GetName())
		},
	})
	if err != nil {
		return err
	}
	service.TuneRuntime(ctx)
	controlServer.Handle(directHostsRoute, control.JSON(func(_ *http.Request, volume string) ([]string, error) { return service.ListDirectHosts(volume), nil }), pki.RoleAdmin)
	etcd, err := newCoordinator(settings, credentials, logger)
	if err != nil {
		return err
	}
	quotas := quota.NewKeeper(quota.Options{Name: credentials.GetName(), Settings: settings, Control: controlServer, Server: service, Logger: logger})
	manager := newManager(settings, credentials, service, etcd, volumeOptions, quotas, logger)
	quotas.Start(ctx, manager)
	caches := startCache(credentials, volumeOptions, logger)
	defer caches.close()
	snapshots, err := startSnapshots(ctx, settings, credentials, controlServer, service, manager, logger)
	if err != nil {
		return err
	}
	configure := func(clusterMap config.ClusterMap) {
		resolver.SetRevocations(clusterMap.RevokedUsers)
		// A volume that has left the map is served until manager.Configure, and must keep its rules.
		rules := settings.AddRootHosts(clusterMap.Clone())
		for name, route := range volumeOptions.getMap().Volumes {
			if _, exists := rules.Volumes[name]; !exists {
				rules.Volumes[name] = route
			}
		}
		service.SetRights(rules.FindRights)
		etcd.Configure(clusterMap)
		volumeOptions.configure(clusterMap)
		caches.reconfigure()
		snapshots.Configure(clusterMap)
		quotas.Configure(clusterMap)
		manager.Configure(settings.ListVolumes(credentials.GetName(), clusterMap), clusterMap)
	}
	// Before configure, so that a long recovery does not look like a dead process.
	startServerMonitoring(ctx, settings, credentials, controlServer, service, caches.Server, func() []doctor.Finding { return append(snapshots.ListFindings(), quotas.ListFindings()...) }, resolver, failover.Register(controlServer, manager, etcd), logger)
	result := make(chan error, 1)
	go func() {
		result <- service.Serve(listener, credentials.NewListenerConfig(), buildHandlers(ctx, manager, snapshots, etcd, service, caches, &relay.Server{GetMap: volumeOptions.getMap}))
	}()
	configure(settings.ClusterMap)
	close(ready)

	var following sync.WaitGroup
	if controlServer.Follower != nil {
		following.Go(func() { controlServer.Follower.Follow(ctx, settings.ClusterMap, configure) })
	}
	if len(manager.Failure()) == 0 {
		notifyReady(logger, "address", listener.Addr())
	}
	select {
	case err = <-result:
	case err = <-manager.Failure():
	case <-signalContext.Done():
		logger.Info("stopping")
	}
	// Volumes are handed over through etcd, whose traffic passes through the listener.
	if manager.HandOver() {
		etcd.Close() // A leader takes some 100 ms to hand its role over.
	}
	err = errors.Join(err, manager.Close())
	cancel()
	following.Wait()
	snapshots.Close()
	etcd.Close()
	return errors.Join(err, service.Close())
}

// foreignChanges is what this server reports to `nelfs status` about other writers of its trees.
var foreignChanges treewatch.Reports

func buildResolver(settings *config.Server) (*identity.Resolver, error) {
	switch settings.Identity {
	case config.IdentityServer:
		return identity.NewServerResolver(settings.PasswdFile, settings.GroupFile)
	case config.IdentityDirectory:
		return identity.NewDirectoryResolver(settings.GetentCommand)
	}
	return identity.NewClientResolver(), nil
}

func newCoordinator(settings *config.Server, credentials *pki.Credentials, logger *slog.Logger) (_ *coordinator.Coordinator, err error) {
	options := coordinator.Options{
		Name: credentials.GetName(), Directory: settings.CoordinatorDirectory, Logger: logger,
		WitnessPath: settings.GetWitnessPath(credentials.GetName(), ""), // no volume has the empty name
		Dial: func(ctx context.Context, server config.Endpoint, protocol string) (net.Conn, error) {
			return credentials.DialProtocol(ctx, server, 0, protocol)
		},
	}
	if files := settings.EtcdTLS; files != nil {
		options.ExternalTLS, err = transport.TLSInfo{TrustedCAFile: files.CA, CertFile: files.Certificate, KeyFile: files.Key}.ClientConfig()
	}
	return coordinator.New(options), settings.Source.WrapError("etcd_tls", err)
}

func newManager(
	settings *config.Server, credentials *pki.Credentials, service *server.Server, store failover.Store, volumeOptions *volumeOptionTable, quotas *quota.Keeper, logger *slog.Logger,
) *failover.Manager {
	return failover.NewManager(failover.Options{
		Name: credentials.GetName(), Store: store, Logger: logger,
		Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
			return credentials.DialProtocol(ctx, server, 0, pki.ProtocolReplica)
		},
		NewStorage: func(name string, serverVolume config.ServerVolume) failover.Storage {
			options := buildVolumeOptions(serverVolume)
			options.Lease, options.Logger = settings.Lease.Duration, logger.With("volume", name)
			options.GetLease = func() time.Duration { return volumeOptions.getOptions(name).GetLease() }
			options.Quotas = quotas.GetQuotas(name)
			options.WitnessPath = settings.GetWitnessPath(credentials.GetName(), name)
			options.OnForeignChange = func(report treewatch.Report) { foreignChanges.Store(name, report) }
			return failover.Disk{Name: name, ID: serverVolume.ID, Options: options, Server: service, CatchUpRate: settings.CatchUpRate, Monitor: health.NewMonitor(options.StateDirectory)}
		},
	})
}

func buildHandlers(
	ctx context.Context, manager *failover.Manager, snapshots *snapshot.Store, etcd *coordinator.Coordinator, service *server.Server, caches serverCache, relays *relay.Server,
) map[string]server.Handler {
	handlers := map[string]server.Handler{
		pki.ProtocolPrimary: func(socket net.Conn, _ string) bool {
			return locate.Answer(socket, func(ctx context.Context, name string, minEpoch uint64) (uint64, error) {
				if config.IsSnapshotName(name) {
					return 0, snapshots.Open(ctx, name)
				}
				return manager.WaitUntilServing(ctx, name, minEpoch)
			}) == nil
		},
		pki.ProtocolCache: caches.serveMount,
		pki.ProtocolCacheLink: func(socket net.Conn, host string) bool {
			if manager.AdmitClient(socket) == nil {
				service.ServeCacheLink(socket, host)
			}
			return false
		},
		pki.ProtocolRelay: func(socket net.Conn, _ string) bool {
			relays.Serve(ctx, socket)
			return false
		},
		pki.ProtocolReplica: func(socket net.Conn, host string) bool {
			manager.ServeStandby(socket, host)
			return false
		},
	}
	for _, protocol := range []string{pki.ProtocolEtcdClient, pki.ProtocolEtcdPeer, pki.ProtocolEtcdState} {
		handlers[protocol] = func(socket net.Conn, _ string) bool {
			etcd.ServeConnection(socket, protocol)
			return false
		}
	}
	return handlers
}
