package permission

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
)

// getCPUTime returns a process's CPU time in microseconds; see clock_getcpuclockid(3).
func getCPUTime(b *testing.B, pid int) float64 {
	var used unix.Timespec
	require.NoError(b, unix.ClockGettime(int32(^pid<<3|2), &used))
	return float64(used.Nano()) / 1000
}

// BenchmarkIdentityCost reports a server's CPU time per call with and without
// the check against its user database. The two servers run alternately. The
// calls are one-component lookups, the cheapest that need a permission, from
// 10,000 users with Zipf popularity and different groups.
func BenchmarkIdentityCost(b *testing.B) {
	const userCount, connectionCount, callsPerConnection, batchSize = 10000, 4, 8, 5000
	// By default the user database would act as ballast, and make the checking
	// server collect garbage so much less often that it is the faster one.
	b.Setenv("GOGC", "off")
	b.Setenv("GOMEMLIMIT", "300MiB")
	for _, groupCount := range []int{16, 1000} {
		gids := make([]uint32, userCount/10+groupCount)
		for index := range gids {
			gids[index] = 100000 + uint32(index)
		}
		users := make([]user, userCount)
		for index := range users {
			users[index] = newUser(200000+uint32(index), gids[index%(userCount/10):][:groupCount]...)
		}
		b.Run(fmt.Sprint("groups=", groupCount), func(b *testing.B) {
			modes := []string{"client", "server"}
			pids, clients := map[string]int{}, map[string][]*client.Client{}
			for _, mode := range modes {
				f := startFixture(b, testcluster.Options{Identity: mode, Clients: testcluster.NoClients}, users...)
				require.NoError(b, os.Mkdir(f.GetExportPath(0)+"/directory", 0o755))
				pids[mode] = f.GetPID("server0")
				for index := range connectionCount {
					c := client.New(client.Options{Volume: "vol0", MountName: fmt.Sprint(index), Dial: f.NewDialer("host", 0), Logger: slog.New(slog.DiscardHandler)})
					b.Cleanup(c.Close)
					clients[mode] = append(clients[mode], c)
				}
			}
			runBatch := func(mode string) float64 {
				before := getCPUTime(b, pids[mode])
				var started atomic.Int64
				var callers errgroup.Group
				for index := range connectionCount * callsPerConnection {
					callers.Go(func() error {
						popularity := rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.01, 1, userCount-1)
						for started.Add(1) <= batchSize {
							reply, err := clients[mode][index%connectionCount].Call(&protocol.Request{
								Op: protocol.OpLookup, Caller: users[popularity.Uint64()], Target: protocol.Location{Path: "directory"},
							})
							if err != nil || reply.Errno != 0 || !reply.GetLastEntry().Attributes.IsDirectory() {
								return fmt.Errorf("lookup returned %+v, %w", reply, err)
							}
						}
						return nil
					})
				}
				require.NoError(b, callers.Wait())
				return (getCPUTime(b, pids[mode]) - before) / batchSize
			}
			for range 10 { // The heap reaches its final size.
				runBatch("client")
				runBatch("server")
			}
			totals := map[string]float64{}
			for b.Loop() {
				for _, mode := range modes {
					totals[mode] += runBatch(mode)
				}
			}
			b.ReportMetric(totals["client"]/float64(b.N), "unchecked-us/call")
			b.ReportMetric(totals["server"]/float64(b.N), "checked-us/call")
			b.ReportMetric(100*(1-totals["client"]/totals["server"]), "%lost")
		})
	}
}
