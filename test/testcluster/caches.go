package testcluster

import (
	"os"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// allCachesVariable, if set, gives Options.UsesCaches to every cluster without Options.Caches. `make test-caches` sets it.
const allCachesVariable = "NELFS_TEST_ALL_CACHES"

// cacheEnvironment makes each volume hot, and has mounts send each call at random to a cache or the primary.
var cacheEnvironment = []string{"NELFS_TEST_CACHES=hot", "NELFS_CACHE_ROUTING=random"}

// UsesCaches reports whether the cluster has Options.UsesCaches, which allCachesVariable can set too.
func (c *Cluster) UsesCaches() bool { return c.usesCaches }

// enableCaches returns the nodes' further environment.
func (o Options) enableCaches(settings *localcluster.Settings) []string {
	if !o.UsesCaches && (os.Getenv(allCachesVariable) == "" || o.Caches != "") {
		return nil
	}
	if settings.Caches = config.CachesAuto; settings.Servers+settings.CacheServers == 1 {
		settings.CacheServers = 1
	}
	return cacheEnvironment
}
