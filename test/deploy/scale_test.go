package deploy

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/pki"
)

var (
	serverCount = flag.Int("deploy.servers", 3, "servers in TestLargeCluster")
	clientCount = flag.Int("deploy.clients", 20, "clients in TestLargeCluster")
)

// TestLargeCluster checks that each change reaches every host, and logs how long
// the commands take. Servers and commands are processes; the clients' followers
// run in this one.
func TestLargeCluster(t *testing.T) {
	logDurations := func(name string, durations []time.Duration) {
		slices.Sort(durations)
		t.Logf("%-36s count %4d, median %v, slowest %v", name, len(durations), durations[len(durations)/2].Round(time.Millisecond), durations[len(durations)-1].Round(time.Millisecond))
	}
	measure := func(name string, count, parallelism int, run func(index int) error) {
		durations, start := make([]time.Duration, count), time.Now()
		var group errgroup.Group
		group.SetLimit(parallelism)
		for index := range count {
			group.Go(func() error {
				defer func(start time.Time) { durations[index] = time.Since(start) }(time.Now())
				return run(index)
			})
		}
		require.NoError(t, group.Wait())
		logDurations(fmt.Sprintf("%s (%.1f s in all)", name, time.Since(start).Seconds()), durations)
	}
	store1 := startAuthority(t)
	joinAll := func(role pki.Role, count, parallelism int) (hosts []*host) {
		token := store1.run("token", "create", "--role", string(role))
		for index := range count {
			hosts = append(hosts, newHost(t, fmt.Sprint(role, index)))
		}
		measure("join as "+string(role), count, parallelism, func(index int) error {
			_, err := hosts[index].try(hosts[index].buildArguments(role, "join", token)...)
			return err
		})
		return hosts
	}
	servers := joinAll(pki.RoleServer, *serverCount-1, 1)
	for _, server := range servers {
		server.startServer()
	}
	measure("volume add", len(servers), 1, func(index int) error {
		store1.addVolume(fmt.Sprint("volume", index), servers[index])
		return nil
	})
	clients := joinAll(pki.RoleClient, *clientCount, 32)
	const changeCount = 3
	for _, command := range []string{"token create", "token list", "host list", "volume list", "status"} {
		measure(command, changeCount, 1, func(int) error {
			_, err := store1.try(strings.Fields(command)...)
			return err
		})
	}
	require.Equal(t, *clientCount, strings.Count(store1.run("host", "list", "--role", "client"), "\n"))

	measure("host revoke", changeCount, 1, func(index int) error {
		_, err := store1.try("host", "revoke", clients[changeCount+index].Name)
		return err
	})
	var subscriptions []<-chan uint64
	for _, client := range clients[2*changeCount:] {
		_, _, versions := client.follow()
		subscriptions = append(subscriptions, versions)
	}
	waitForAll := func() {
		for _, versions := range subscriptions {
			select {
			case <-versions:
			case <-time.After(waitTimeout):
				t.Fatal("a client did not get the map")
			}
		}
	}
	waitForAll()
	var commandDurations, spreadDurations []time.Duration
	for _, client := range clients[:changeCount] {
		start := time.Now()
		store1.run("host", "revoke", client.Name)
		commandDurations = append(commandDurations, time.Since(start))
		waitForAll()
		spreadDurations = append(spreadDurations, time.Since(start))
		for _, server := range servers {
			require.Error(t, checkAdmitted(t, client.loadCredentials(pki.RoleClient), server))
		}
	}
	logDurations("host revoke, with all clients following", commandDurations)
	logDurations("until every client has that map", spreadDurations)
}
