package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/ops/provision"
)

// startControl serves a server's control API until ctx ends. It first updates
// settings.ClusterMap from the other servers, so that a server that was down
// admits no host that was revoked meanwhile.
func startControl(ctx context.Context, settings *config.Server, credentials *pki.Credentials, logger *slog.Logger) (_ *control.Server, err error) {
	var follower *control.Follower
	if settings.ClusterMapFile != "" {
		if follower, err = control.NewFollower(settings.ClusterMapFile, credentials, logger); err != nil {
			return nil, err
		}
		follower.CatchUp(ctx)
		settings.ClusterMap = follower.GetMap().ClusterMap
	}
	server := control.NewServer(credentials, follower)
	if follower != nil {
		provision.RegisterVolumeRoutes(server, settings, credentials.GetName())
	}
	if settings.AuthorityDirectory != "" {
		if err := authority.Register(server, settings.AuthorityDirectory, logger); err != nil {
			return nil, settings.Source.WrapError("authority_directory", err)
		}
	}
	listener, err := net.Listen("tcp", config.GetControlAddress(settings.Listen))
	if err != nil {
		return nil, settings.Source.WrapError("listen", fmt.Errorf("%w; the control API needs the port after this one", err))
	}
	go server.Serve(ctx, listener, logger)
	// An administrator's certificate on this host is renewed even if no command uses it.
	if admin, err := control.LoadAdmin(settings.Source.GetAbsolutePath("admin.toml"), logger.With("role", pki.RoleAdmin)); err == nil {
		go admin.Follow(ctx, admin.GetMap().ClusterMap, func(config.ClusterMap) {})
	}
	return server, nil
}

// followClusterMap runs control.Follower.Follow for the map in file.
func followClusterMap(ctx context.Context, file string, known config.ClusterMap, credentials *pki.Credentials, logger *slog.Logger, dials *control.DialWatch, onChange func(config.ClusterMap)) {
	follower, err := control.NewFollower(file, credentials, logger)
	if err != nil {
		logger.Error("the cluster map and the certificate are not refreshed; correct the file and restart", "error", err)
		return
	}
	go follower.RefreshWhileDialing(ctx, dials)
	follower.Follow(ctx, known, onChange)
}
