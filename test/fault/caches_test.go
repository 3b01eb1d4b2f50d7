package fault_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// These tests send each call at random to the primary or to the cache. Their files change all the time, so most calls race with a change.

const (
	cacheServer = "server1"
	minHitRate  = 0.1
)

func restartCache(cluster *testcluster.Cluster) {
	cluster.KillNode(cacheServer)
	cluster.StartNode(cacheServer)
}

// pauseCache can outlast the time after which a mount discards a cache's reply.
func pauseCache(cluster *testcluster.Cluster) {
	cluster.PauseNode(cacheServer)
	time.Sleep(rand.N(1500 * time.Millisecond))
	cluster.ResumeNode(cacheServer)
}

func delayCacheReplies(cluster *testcluster.Cluster) {
	proxy := cluster.GetProxy(rand.N(mountCount), 1)
	proxy.SetBlocked(false, true)
	time.Sleep(rand.N(300 * time.Millisecond))
	proxy.SetBlocked(false, false)
}

// delayValidations holds back what the primary sends to the cache.
func delayValidations(cluster *testcluster.Cluster) {
	cluster.SetServersBlocked(0, 1, true)
	time.Sleep(rand.N(300 * time.Millisecond))
	cluster.SetServersBlocked(0, 1, false)
}

// With several caches, the primary gives the fills of one to the others.
func TestHistoryThroughCaches(t *testing.T) {
	recordAndCheck(t, testcluster.Options{UsesCaches: true, CacheServers: 3}, addStableTimes(workload.StartLibraryRecording), func(*testcluster.Cluster, int) { time.Sleep(time.Second) })
}

func TestHistoryThroughCachesUnderFaults(t *testing.T) {
	faults := []func(*testcluster.Cluster){restartCache, pauseCache, delayCacheReplies, delayValidations, restartServer, cutServerPower, cutConnections, pauseRandomNode}
	options := testcluster.Options{UsesCaches: true, Disk: "image", Proxy: true, ServerProxy: true}
	recordAndCheck(t, options, workload.StartRecording, func(cluster *testcluster.Cluster, index int) {
		waitForNextFault(t, cluster, index)
		time.Sleep(rand.N(time.Second)) // so that the mounts return to the cache
		faults[rand.N(len(faults))](cluster)
	})
}

func TestHistoryOfSharedFilesThroughCaches(t *testing.T) {
	h := startSharedHistory(t, testcluster.Options{UsesCaches: true, ServerProxy: true})
	h.cluster.RequireHitRate(minHitRate)
	faults := []func(*testcluster.Cluster){delayCacheReplies, delayValidations, delayCacheReplies, pauseCache}
	h.checkWithSlowClients(func(index int) {
		if index%10 == 9 {
			faults[rand.N(len(faults))](h.cluster)
		}
	})
}
