package cacheroute_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// maxFailoverTime is what a failed cache may add to a call.
const maxFailoverTime = 100 * time.Millisecond

var cacheFaults = map[string]func(f *fixture, name string){
	"killed": (*fixture).kill,
	"paused": func(f *fixture, name string) { f.pause(30*time.Second, name) },
	"cut off from the primary": func(f *fixture, name string) {
		f.change(func(s *server) { s.cutOffAt = time.Now() }, name)
	},
}

// runWithFaults runs test for each fault, with one cache and with three. The mount's first chunk is at owner.
func runWithFaults(t *testing.T, test func(t *testing.T, m *mount, owner string, startFault func())) {
	for name, startFault := range cacheFaults {
		for _, cacheCount := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				runTest(t, cacheCount, func(t *testing.T, f *fixture) {
					m := f.startAttachedMount()
					owner := findOwners(m, 30)[0]
					test(t, m, owner, func() { startFault(f, owner) })
				})
			})
		}
	}
}

func TestFailedCacheDelaysCallsBriefly(t *testing.T) {
	runWithFaults(t, func(t *testing.T, m *mount, owner string, startFault func()) {
		var results []<-chan callResult
		for range 60 {
			results = append(results, m.startCall(newFirstRead()), m.startCall(newOpen()))
		}
		startFault()
		for _, done := range results {
			result := <-done
			require.LessOrEqual(t, result.latency, maxFailoverTime)
			require.Equal(t, len(m.f.advertised) == 1, result.serverName == primaryName)
		}
		for range 200 {
			serverName, latency := m.measureCall(newFirstRead())
			require.NotEqual(t, owner, serverName)
			require.Equal(t, roundTrip, latency, "the cache is not avoided")
			time.Sleep(100 * time.Millisecond)
		}
		m.f.requireNoHolds()
	})
}

func TestTwoOfManyFailedCachesDelayCallsBriefly(t *testing.T) {
	for name, startFault := range cacheFaults {
		// With one read at a time, the first chunk's owner and its successor both fail for one of the second caches.
		for _, secondCache := range []string{"cache0", "cache2", "cache3"} {
			for _, concurrency := range []int{1, 100} {
				runTest(t, 4, func(t *testing.T, f *fixture) {
					m := f.startAttachedMount()
					owners := findOwners(m, 100)
					startFault(f, owners[0])
					startFault(f, secondCache)
					var slowest time.Duration
					for first := 0; first < len(owners); first += concurrency {
						var results []<-chan callResult
						for index := range concurrency {
							results = append(results, m.startCall(newRead(first+index)))
						}
						for _, done := range results {
							result := <-done
							require.NotEqual(t, primaryName, result.serverName, name)
							slowest = max(slowest, result.latency)
						}
					}
					t.Log(name, secondCache, concurrency, slowest)
					require.LessOrEqual(t, slowest, 2*maxFailoverTime, name)
					f.requireNoHolds()
				})
			}
		}
	}
}

func TestRecoveredCacheIsUsedAgain(t *testing.T) {
	runWithFaults(t, func(t *testing.T, m *mount, owner string, startFault func()) {
		startFault()
		m.callAndRelease(newFirstRead())
		time.Sleep(time.Minute)
		m.f.change(func(s *server) { s.isKilled, s.cutOffAt = false, time.Time{} }, owner)
		time.Sleep(2 * time.Minute)
		require.Equal(t, owner, findOwners(m, 30)[0])
	})
}

func TestFailedCacheDropsNoPages(t *testing.T) {
	runWithFaults(t, func(t *testing.T, m *mount, owner string, startFault func()) {
		kernel := new(recordingKernel)
		m.SetKernel(kernel)
		m.callAndRelease(newPageRead())
		require.Equal(t, owner, getAnswerer(m.callAndRelease(newPageRead())))
		running := m.startCall(newPageRead())
		startFault()
		<-running
		time.Sleep(time.Minute)
		require.Zero(t, kernel.dropCount.Load())
		require.Equal(t, 4, m.f.countHolds(), "one for each read, and for the announcement")
		m.f.change(func(s *server) { require.Equal(t, 1, s.dialCount) }, primaryName)
	})
}

func TestPausesLeaveTheTimeoutShort(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		for range 5 {
			owner := findOwners(m, 30)[0]
			f.pause(5*time.Second, owner)
			serverName, latency := m.measureCall(newFirstRead())
			require.NotEqual(t, owner, serverName)
			require.LessOrEqual(t, latency, maxFailoverTime)
			time.Sleep(5 * time.Second)
		}
	})
}

// congestedRoundTrip is that of a farm's launch.
const congestedRoundTrip = 16 * roundTrip

// startCongestedMount returns a mount whose timeouts are 400 ms or more, after one burst of late replies, and the owners of chunks.
func (f *fixture) startCongestedMount() (_ *mount, owners []string) {
	m := f.startAttachedMount()
	owners = findOwners(m, 200)
	f.change(func(s *server) { s.linkDelay = 300 * roundTrip })
	m.callAndRelease(newFirstRead())
	time.Sleep(100 * roundTrip)
	f.change(func(s *server) { s.linkDelay = congestedRoundTrip - roundTrip })
	for index := range 40 { // they restore each link's estimate of the round trip
		var results []<-chan callResult
		for range 20 {
			results = append(results, m.startCall(newRead(index)))
		}
		for _, done := range results {
			<-done
		}
	}
	return m, owners
}

func TestPausedCacheDelaysCallsBrieflyUnderCongestion(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m, owners := f.startCongestedMount()
		f.pause(30*time.Second, owners[0])
		request := newFirstRead()
		request.Length = 128 << 10
		serverName, latency := m.measureCall(request)
		require.NotEqual(t, owners[0], serverName)
		require.LessOrEqual(t, latency, congestedRoundTrip+maxFailoverTime)
		var results []<-chan callResult
		for range 50 { // more than a run of calls, all before the timeout
			results = append(results, m.startCall(newLookup()))
		}
		for _, done := range results {
			require.Equal(t, congestedRoundTrip, (<-done).latency, "the cache is not avoided")
		}
		f.requireNoHolds()
	})
}

func TestLargeReadWaitsForTheTimeoutUnderCongestion(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m, owners := f.startCongestedMount()
		f.takeReceived()
		f.pause(150*time.Millisecond, owners[0])
		request := newFirstRead()
		request.Length = 512 << 10
		m.callAndRelease(request)
		require.Equal(t, map[string]int{owners[0]: 1}, f.takeCallCounts())
	})
}

func TestPausedPrimaryLeavesCallsWithTheCaches(t *testing.T) {
	runTest(t, 3, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		findOwners(m, 30)
		f.pausePrimary(8 * time.Second)
		var results []<-chan callResult
		for index := range 50 {
			results = append(results, m.startCall(newRead(index)), m.startCall(newLookup()))
		}
		for _, result := range results {
			require.NotEqual(t, primaryName, (<-result).serverName)
		}
		require.Zero(t, m.getCounters().TimeoutCount.Load())
		require.LessOrEqual(t, len(f.takeReceived()), 110)
		f.requireNoHolds()
	})
}

func (f *fixture) takeControlCount(names ...string) (count int) {
	f.change(func(s *server) { count, s.controlCount = count+s.controlCount, 0 }, names...)
	return count
}

// congestPrimary delays every second request to the primary by half a second.
func (f *fixture) congestPrimary() {
	f.change(func(s *server) { s.alternateDelay = 500 * time.Millisecond }, primaryName)
}

// The caches' validations wait behind the primary's data, while some of the mount's own pings get through.
func TestSlowValidationsSendNoDataToThePrimary(t *testing.T) {
	for _, cacheCount := range []int{2, 8} {
		runTest(t, cacheCount, func(t *testing.T, f *fixture) {
			const readCount = 40
			m := f.startAttachedMount()
			findOwners(m, 100)
			f.congestPrimary()
			for index := range readCount {
				f.change(func(s *server) {
					s.cutOffAt, s.reconnectAt = time.Now(), time.Now().Add(time.Duration(1+index%4*index)*200*time.Millisecond)
				})
				m.callAndRelease(newRead(index))
			}
			counts := f.takeCallCounts()
			require.Zero(t, counts[primaryName])
			require.LessOrEqual(t, m.getCounters().TimeoutCount.Load(), uint64(readCount))
		})
	}
}

func TestHeartbeatsBackOff(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.takeControlCount(append(f.advertised, primaryName)...)
		f.pausePrimary(8 * time.Second)
		m.callAndRelease(newFirstRead())
		require.LessOrEqual(t, f.takeControlCount(), 12)
		require.LessOrEqual(t, f.takeControlCount(primaryName), 3)
	})
}

func TestBusyMountSendsThePrimaryFewRequests(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		const duration = 30 * time.Second
		m, callIndex := f.startAttachedMount(), 0
		f.change(func(s *server) {
			s.changeReply = func(*protocol.Request, *protocol.Reply) {
				if callIndex, s.replyDelay = callIndex+1, 10*roundTrip; callIndex%50 == 0 {
					s.replyDelay = 18 * roundTrip
				}
			}
		})
		f.takeControlCount(primaryName)
		for start := time.Now(); time.Since(start) < duration; {
			m.callAndRelease(newLookup())
		}
		require.Greater(t, m.getCounters().HedgeCount.Load(), uint64(30))
		require.LessOrEqual(t, f.takeControlCount(primaryName), int(duration/time.Second)/2)
		f.requireNoHolds()
	})
}

func TestSlowFillIsNotRepeated(t *testing.T) {
	runTest(t, 3, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		findOwners(m, 30)
		f.change(func(s *server) { s.replyDelay = 5 * time.Second })
		m.callAndRelease(newFirstRead())
		require.Len(t, f.takeReceived(), 1)
	})
}

// Each reply suddenly takes 800 times as long, heartbeats included.
func TestSuddenCongestionSendsNothingToThePrimary(t *testing.T) {
	for _, newRequest := range []func(index int) *protocol.Request{newRead, func(int) *protocol.Request { return newLookup() }} {
		runTest(t, 8, func(t *testing.T, f *fixture) {
			const callCount = 100
			m := f.startAttachedMount()
			findOwners(m, 100)
			f.change(func(s *server) { s.linkDelay = 800 * roundTrip })
			for index := range callCount {
				m.callAndRelease(newRequest(index))
			}
			require.Zero(t, f.takeCallCounts()[primaryName])
			require.LessOrEqual(t, m.getCounters().TimeoutCount.Load(), uint64(callCount/20))
		})
	}
}

func TestIdlePrimaryReplacesSeveralFailedCaches(t *testing.T) {
	for name, startFault := range cacheFaults {
		for _, cacheCount := range []int{2, 4} {
			runTest(t, cacheCount, func(t *testing.T, f *fixture) {
				m := f.startAttachedMount()
				for _, cache := range f.advertised {
					startFault(f, cache)
				}
				for _, done := range []<-chan callResult{m.startCall(newFirstRead()), m.startCall(newLookup())} {
					result := <-done
					require.Equal(t, primaryName, result.serverName, name)
					require.Less(t, result.latency, 5*time.Second, name)
				}
				_, latency := m.measureCall(newFirstRead())
				require.Equal(t, roundTrip, latency, name)
			})
		}
	}
}

func TestReadsWaitWhileSeveralCachesAreSilent(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.congestPrimary()
		f.pause(5 * time.Second)
		first := m.startCall(newFirstRead())
		time.Sleep(2 * time.Second)
		second := m.startCall(newFirstRead())
		require.Equal(t, primaryName, getAnswerer(m.callAndRelease(newLookup())))
		require.NotEqual(t, primaryName, (<-first).serverName)
		require.NotEqual(t, primaryName, (<-second).serverName)

		f.pause(time.Minute)
		serverName, latency := m.measureCall(newFirstRead())
		require.Equal(t, primaryName, serverName)
		require.Less(t, latency, 15*time.Second)
	})
}

func TestThirdCacheReplacesTwoThatAreSilent(t *testing.T) {
	runTest(t, 3, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		for range 40 {
			m.callAndRelease(newLookup())
		}
		f.congestPrimary()
		f.pause(time.Minute, listKeys(f.takeCallCounts())...)
		serverName, latency := m.measureCall(newFirstRead())
		require.NotEqual(t, primaryName, serverName)
		require.Less(t, latency, 4*time.Second)
	})
}

func TestCongestedCachesShrinkTheReadWindow(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		initialSize := m.GetReadWindow()
		f.change(func(s *server) { s.linkDelay = 900 * roundTrip })
		request := newFirstRead()
		request.Length = initialSize
		m.callAndRelease(request)
		require.Less(t, m.GetReadWindow(), initialSize)
	})
}

func TestSlowCallIsHedged(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		result := m.startCall(newOpen())
		slowCache := f.takeReceived()[0].server
		f.change(func(s *server) { s.replyDelay = 15 * roundTrip }, slowCache)
		hedged := <-result
		require.NotEqual(t, slowCache, hedged.serverName)
		require.Equal(t, 3*roundTrip, hedged.latency)
		f.requireNoHolds()
	})
}

func TestHedgesAreBounded(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		const callCount = 2000
		m := f.startAttachedMount()
		f.change(func(s *server) {
			callIndex := 0
			s.changeReply = func(*protocol.Request, *protocol.Reply) {
				if callIndex, s.replyDelay = callIndex+1, 0; callIndex%8 == 0 {
					s.replyDelay = 15 * roundTrip
				}
			}
		})
		for range callCount {
			m.callAndRelease(newLookup())
		}
		require.InDelta(t, callCount/20, len(f.takeReceived())-callCount, 10)
		f.requireNoHolds()
	})
}

// A later call in the slot of a lost one would make the primary forget the holds that the cancellation is for.
func TestHoldsOfLostRepliesAreCanceled(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) { s.dropsReplies = true })
		result := m.startCall(newOpen())
		lostCache := f.takeReceived()[0].server
		time.Sleep(roundTrip)
		f.change(func(s *server) { s.dropsReplies = false })
		f.kill(lostCache)
		<-result
		for range 300 {
			m.callAndRelease(newLookup())
		}
		require.Zero(t, m.getCounters().DeclineCount.Load())
		f.requireNoHolds()
	})
}

func TestDeclinedCallGoesToThePrimary(t *testing.T) {
	for _, errno := range []unix.Errno{0, unix.ENOTCONN} {
		runTest(t, 1, func(t *testing.T, f *fixture) {
			m := f.startAttachedMount()
			f.change(func(s *server) { // after the validation has granted the holds
				s.changeReply = func(_ *protocol.Request, reply *protocol.Reply) {
					*reply = protocol.Reply{Tag: reply.Tag, Status: protocol.StatusDeclined, Errno: errno}
				}
			})
			serverName, latency := m.measureCall(newOpen())
			require.Equal(t, primaryName, serverName)
			require.Equal(t, 2*roundTrip, latency)
			f.requireNoHolds()
		})
	}
}

func TestCallThatALiveCacheLosesGoesToThePrimary(t *testing.T) {
	runTest(t, 2, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) { s.dropsReplies = true })
		serverName, latency := m.measureCall(newOpen())
		require.Equal(t, primaryName, serverName)
		require.Less(t, latency, 23*time.Second)
		f.requireNoHolds()
	})
}

// The new connection has none of the holds that the cache's reply names.
func TestReplyForAnEndedMainConnectionIsIgnored(t *testing.T) {
	runTest(t, 1, func(t *testing.T, f *fixture) {
		m := f.startAttachedMount()
		f.change(func(s *server) { s.replyDelay = 15 * roundTrip })
		result := m.startCall(newOpen())
		time.Sleep(roundTrip)
		f.pause(30*roundTrip, primaryName)
		f.closeConnections(primaryName)
		require.Equal(t, primaryName, (<-result).serverName)
		m.warmUp(newLookup)
		require.Equal(t, "cache0", getAnswerer(m.callAndRelease(newLookup())))
		f.requireNoHolds()
	})
}

func TestCallsTimeOutInAnOutageOfThePrimaryUnlessTheMountIsHard(t *testing.T) {
	for _, isHard := range []bool{false, true} {
		runTest(t, 2, func(t *testing.T, f *fixture) {
			const outageTime = 2 * time.Minute
			m, start := f.startAttachedMount(), time.Now()
			m.SetHard(isHard)
			f.pausePrimary(outageTime)
			reply, err := m.Call(newOpen())
			if isHard {
				require.NoError(t, err)
				m.Release(reply.GrantedFile, reply.Granted)
			} else {
				require.ErrorIs(t, err, unix.ETIMEDOUT)
				require.Less(t, time.Since(start), 26*time.Second, "the caches' heartbeats count as progress")
			}
			time.Sleep(outageTime)
			m.warmUp(newLookup)
			require.NotEqual(t, primaryName, getAnswerer(m.callAndRelease(newLookup())))
			f.requireNoHolds()
		})
	}
}
