package main

import (
	"context"
	"log/slog"
	"net"
	"os"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/server/cache"
)

// isTestingCaches reports whether every volume is hot, and its caches keep even the files that change all the time.
func isTestingCaches() bool { return os.Getenv("NELFS_TEST_CACHES") == "hot" }

// listOtherCaches returns the servers, except primary, that may cache volume.
func listOtherCaches(clusterMap config.ClusterMap, volume, primary string) (names []string) {
	for _, cache := range clusterMap.ListCaches(volume) {
		if cache.Name != primary {
			names = append(names, cache.Name)
		}
	}
	return names
}

// serverCache is this server's cache of other servers' volumes. Server is nil if that could not start.
type serverCache struct{ *cache.Server }

func startCache(credentials *pki.Credentials, volumeOptions *volumeOptionTable, logger *slog.Logger) serverCache {
	started, err := cache.New(cache.Options{
		Logger: logger, RefillsContendedKeys: isTestingCaches(),
		MayCache: func(volume string) bool { return volumeOptions.getMap().AllowsCache(volume, credentials.GetName()) },
		NewDialer: func(volume string) cache.Dialer {
			return locate.Search{Volume: volume, Servers: volumeOptions.getMap().Volumes[volume].Endpoints, Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
				return credentials.DialProtocol(ctx, server, 0, pki.ProtocolCacheLink)
			}}.NewDialer()
		},
	})
	if err != nil {
		logger.Warn("this server cannot be a cache, and serves only its own volumes", "error", err, "remedy", "let the process mount a tmpfs and overcommit memory, and restart it")
	}
	return serverCache{started}
}

// serveMount is a server.Handler.
func (c serverCache) serveMount(socket net.Conn, host string) bool {
	if c.Server != nil {
		c.ServeMount(socket, host)
	} else {
		_ = socket.Close()
	}
	return false
}

func (c serverCache) reconfigure() {
	if c.Server != nil {
		c.Reconfigure()
	}
}

func (c serverCache) close() {
	if c.Server != nil {
		c.Close()
	}
}
