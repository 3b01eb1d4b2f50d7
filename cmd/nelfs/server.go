package main

import (
	"context"
	"errors"
	"log/slog"
	"net"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/pki"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/volume"
)

func init() {
	command := &cobra.Command{Use: "server", Short: "Serve volumes until SIGTERM", Args: cobra.NoArgs}
	configPath := addConfigFlag(command, "server.toml")
	command.RunE = func(command *cobra.Command, _ []string) error { return runServer(command.Context(), *configPath) }
	rootCommand.AddCommand(command)
}

func runServer(ctx context.Context, configPath string) error {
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
	options, err := buildServerOptions(settings, credentials.GetName(), logger)
	if err != nil {
		return err
	}
	service, err := server.New(options)
	if err != nil {
		return err
	}
	startServerMonitoring(ctx, settings, credentials, controlServer, service, logger)
	go followServerMap(ctx, controlServer, settings.ClusterMap, credentials, func(clusterMap config.ClusterMap) {
		service.SetRootHosts(settings.ListRootHosts(clusterMap))
	})
	result := make(chan error, 1)
	go func() { result <- service.Serve(listener, credentials.NewServerConfig(), nil) }()
	notifyReady(logger, "address", listener.Addr())
	select {
	case err = <-result:
	case <-ctx.Done():
		logger.Info("stopping")
	}
	return errors.Join(err, service.Close())
}

func buildServerOptions(settings *config.Server, name string, logger *slog.Logger) (options server.Options, err error) {
	options = server.Options{
		Volumes:   map[string]volume.Options{},
		Identity:  identity.NewClientResolver(),
		RootHosts: settings.ListRootHosts(settings.ClusterMap),
		Lease:     settings.Lease.Duration,
		Logger:    logger,
	}
	for name, serverVolume := range settings.ListVolumes(name, settings.ClusterMap) {
		options.Volumes[name] = buildVolumeOptions(serverVolume)
	}
	switch settings.Identity {
	case config.IdentityServer:
		options.Identity, err = identity.NewServerResolver(settings.PasswdFile, settings.GroupFile)
	case config.IdentityDirectory:
		options.Identity, err = identity.NewDirectoryResolver(settings.GetentCommand)
	}
	return options, settings.Source.WrapError("identity", err)
}
