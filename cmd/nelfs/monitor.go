package main

import (
	"context"
	"log/slog"
	"slices"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/ops/exporter"
	"nelmark.example/nelfs/internal/ops/repair"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/server/cache"
	"nelmark.example/nelfs/internal/state/identity"
)

// startMountMonitoring serves metrics and `nelfs trace` until ctx ends. The
// result belongs in each client.Options. Its failures never stop a mount.
func startMountMonitoring(ctx context.Context, mountpoint string, process config.Process, credentials *pki.Credentials, logger *slog.Logger) *client.Monitor {
	monitor := new(client.Monitor)
	if err := trace.Serve(ctx, mountpoint, monitor); err != nil {
		logger.Warn("`nelfs trace` is unavailable", "error", err, "remedy", "allow this process AF_UNIX sockets, and restart it")
	}
	startExporter(ctx, process, exporter.Mount{Monitor: monitor}, credentials, logger)
	return monitor
}

// startServerMonitoring serves metrics and the administrators' requests until ctx ends.
func startServerMonitoring(ctx context.Context, settings *config.Server, credentials *pki.Credentials, routes *control.Server, service *server.Server, caches *cache.Server, listStorageFindings func() []doctor.Finding, resolver *identity.Resolver, getMirrors func() failover.ServerStatus, logger *slog.Logger) {
	diagnose := func() []doctor.Finding {
		var clusterMap config.ClusterMap
		if routes.Follower != nil {
			clusterMap = routes.Follower.GetMap().ClusterMap
		}
		return append(diagnoseServer(settings, credentials.GetName(), clusterMap), doctor.CheckClock(), doctor.CheckCertificate(credentials.GetCertificate(), settings.TLS.Key))
	}
	var repairer *repair.Repairer
	if settings.AuthorityDirectory != "" {
		repairer = repair.Start(ctx, routes, settings.Source.GetAbsolutePath("admin.toml"), logger)
	}
	listFindings := func() []doctor.Finding { return slices.Concat(repairer.ListFindings(), listStorageFindings()) }
	(&admin.Service{
		ListRepairFindings: listFindings, ReadCaching: service.ReadCacheStatistics, Cache: caches,
		ListForeignChanges: foreignChanges.List, ListVolumes: service.ListVolumes, GetMirrors: getMirrors, GetCertificate: credentials.GetCertificate, Diagnose: diagnose, ListUserProblems: resolver.ListProblems}).Register(routes)
	startExporter(ctx, settings.Process, exporter.Server{ListVolumes: service.ListVolumes, GetMirrors: getMirrors, ReadCaching: service.ReadCacheStatistics, Cache: caches}, credentials, logger)
}

func startExporter(ctx context.Context, process config.Process, source exporter.Source, credentials *pki.Credentials, logger *slog.Logger) {
	if process.MetricsListen != "" {
		go exporter.Serve(ctx, process.MetricsListen, exporter.NewHandler(source, credentials.GetCertificate), logger)
	}
}
