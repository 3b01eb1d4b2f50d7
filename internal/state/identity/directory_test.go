package identity

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/bootclock"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const lookupLatency = 2 * time.Second

// fakeDirectory answers with its content at the start of a lookup.
type fakeDirectory struct {
	isMember, isHung atomic.Bool
	lookupCount      atomic.Int32
}

func (d *fakeDirectory) fetchAccount(ctx context.Context, _ uint32) (*account, error) {
	d.lookupCount.Add(1)
	if d.isHung.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	found := &account{primaryGID: 101, groups: []uint32{101}}
	if d.isMember.Load() {
		found.groups = append(found.groups, 202)
	}
	time.Sleep(lookupLatency)
	return found, nil
}

func runDirectoryTest(t *testing.T, test func(t *testing.T, directory *fakeDirectory, resolver *Resolver)) {
	synctest.Test(t, func(t *testing.T) {
		directory := &fakeDirectory{}
		directory.isMember.Store(true)
		test(t, directory, &Resolver{source: newDirectorySource(directory.fetchAccount)})
		time.Sleep(lookupTimeout) // Background lookups end.
	})
}

func isMember(resolver *Resolver) bool {
	user, err := resolver.Resolve(renderMember)
	return err == nil && user.Claimed == nil
}

func TestLeaseRunsOutDuringSuspend(t *testing.T) {
	runDirectoryTest(t, func(t *testing.T, directory *fakeDirectory, resolver *Resolver) {
		require.True(t, isMember(resolver))
		directory.isMember.Store(false)
		bootclock.SimulateSuspend(DirectoryLease)
		require.False(t, isMember(resolver))
	})
}

func TestAccountVersionEndsWithTheLease(t *testing.T) {
	runDirectoryTest(t, func(t *testing.T, directory *fakeDirectory, resolver *Resolver) {
		getVersion := func() uint64 { return new(resolver.TakeSnapshot()).GetAccountVersion(renderMember.UID) }
		exported, err := resolver.ExportAccount(renderMember.UID)
		require.NoError(t, err)
		require.Equal(t, exported.Version, getVersion())
		directory.isMember.Store(false)
		bootclock.SimulateSuspend(DirectoryLease)
		require.Zero(t, getVersion(), "an expired account passes a validation")
		require.False(t, isMember(resolver))
		require.NotContains(t, []uint64{0, exported.Version}, getVersion())
	})
}

func TestActiveUserNeverWaitsForRenewal(t *testing.T) {
	runDirectoryTest(t, func(t *testing.T, directory *fakeDirectory, resolver *Resolver) {
		for range 100 {
			go isMember(resolver)
		}
		require.True(t, isMember(resolver))
		require.EqualValues(t, 1, directory.lookupCount.Load())
		require.Zero(t, testing.AllocsPerRun(10, func() { isMember(resolver) }))
		for range 100 {
			time.Sleep(time.Second)
			started := time.Now()
			require.True(t, isMember(resolver))
			require.Zero(t, time.Since(started))
		}
		require.EqualValues(t, 1+100*time.Second/renewalAge, directory.lookupCount.Load())
	})
}

func TestLeaseRunsFromStartOfLookup(t *testing.T) {
	runDirectoryTest(t, func(t *testing.T, directory *fakeDirectory, resolver *Resolver) {
		started := time.Now()
		require.True(t, isMember(resolver))
		directory.isHung.Store(true)
		for time.Since(started) < DirectoryLease {
			require.True(t, isMember(resolver), "a short outage refused the user")
			time.Sleep(time.Second)
		}
		_, err := resolver.Resolve(renderMember)
		require.ErrorIs(t, err, unix.EACCES)
		require.LessOrEqual(t, time.Since(started), DirectoryLease+lookupTimeout)
		directory.isHung.Store(false)
		time.Sleep(retryInterval)
		require.True(t, isMember(resolver))
	})
}

func TestRefreshDiscardsRunningLookup(t *testing.T) {
	for _, uid := range []uint32{0, renderMember.UID} {
		runDirectoryTest(t, func(t *testing.T, directory *fakeDirectory, resolver *Resolver) {
			go isMember(resolver)
			time.Sleep(lookupLatency / 2)
			directory.isMember.Store(false)
			require.Equal(t, uid == 0, mustRefresh(t, resolver, protocol.Credentials{UID: uid, Groups: renderMember.Groups}))
			require.False(t, isMember(resolver))
			time.Sleep(lookupLatency)
			require.False(t, isMember(resolver))
			require.True(t, mustRefresh(t, resolver, protocol.Credentials{UID: renderMember.UID}), "the user still exists")
		})
	}
}

func TestNameServiceOutputIsValidated(t *testing.T) {
	fetchAccount := func(passwd, groups string) (*account, error) {
		script := `case $1 in passwd) ` + passwd + `;; initgroups) ` + groups + `;; esac`
		return NameService{"sh", "-c", script, "sh"}.fetchAccount(t.Context(), 1001)
	}
	const passwd = `echo 'ann 7:*:1001:101::/:'`
	found, err := fetchAccount(passwd, `echo "$3   202 9 101"`)
	require.NoError(t, err)
	require.Equal(t, &account{primaryGID: 101, groups: []uint32{9, 101, 202}}, found)
	_, err = fetchAccount("exit 2", "")
	require.ErrorIs(t, err, ErrNotFound)
	_, err = fetchAccount("echo ann", "")
	require.ErrorContains(t, err, "expected at least 4 fields")
	_, err = fetchAccount(passwd, `echo "$3 render"`)
	require.ErrorContains(t, err, `gid "render"`)
	_, err = fetchAccount(passwd, `echo "$3 202"; echo offline >&2; exit 1`)
	require.ErrorContains(t, err, "offline")
}

// A late writer stands for a reader that is late, as on a busy server.
func TestLookupReadsItsOutputUntilItsDeadline(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	_, err := runLookupCommand(ctx, "sh", "-c", "while echo partial; do sleep 0.01; done 2>&- &")
	require.Error(t, err)
	output, err := runLookupCommand(t.Context(), "sh", "-c", "(sleep 1.5; echo entry) &")
	require.NoError(t, err)
	require.Equal(t, "entry\n", output)
}

// getent prints no group, and exits with 0, if the directory becomes unreachable after the user's entry was read.
func TestOneAnswerWithoutGroupsTakesNoGroupAway(t *testing.T) {
	for _, faultyLookup := range []int32{1, 2} { // the first lookup, and a renewal
		synctest.Test(t, func(t *testing.T) {
			directory := &fakeDirectory{}
			resolver := &Resolver{source: newDirectorySource(func(ctx context.Context, uid uint32) (*account, error) {
				directory.isMember.Store(directory.lookupCount.Load()+1 != faultyLookup)
				return directory.fetchAccount(ctx, uid)
			})}
			for range 2 * DirectoryLease / time.Second {
				require.True(t, isMember(resolver), "lookup %d had no groups", faultyLookup)
				time.Sleep(time.Second)
			}
			time.Sleep(lookupTimeout) // Background lookups end.
		})
	}
}

// One lookup for each user fits into lookupTimeout, and two do not.
func TestSlowDirectoryRefusesNoUserWithOnlyAPrimaryGroup(t *testing.T) {
	for userCount, latency := range map[uint32]time.Duration{1: 6 * time.Second, 8 * maxLookupCount: 800 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			source := newDirectorySource(func(ctx context.Context, _ uint32) (*account, error) {
				select {
				case <-time.After(latency):
					return &account{primaryGID: 101, groups: []uint32{101}}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			var group sync.WaitGroup
			for index := range userCount {
				group.Go(func() {
					_, err := source.findAccount(1000 + index)
					assert.NoError(t, err, "user %d of %d", index, userCount)
				})
			}
			group.Wait()
		})
	}
}

// A lookup takes 160 ms, as with two getent processes of 80 ms.
func TestBusyDirectoryRefusesNoUser(t *testing.T) {
	for _, userCount := range []uint32{2000, 7000} { // the second exceeds the rate of renewals
		synctest.Test(t, func(t *testing.T) {
			source := newDirectorySource(func(ctx context.Context, _ uint32) (*account, error) {
				select {
				case <-time.After(160 * time.Millisecond):
					return &account{primaryGID: 101, groups: []uint32{101, 202}}, nil
				case <-ctx.Done():
					return nil, ctx.Err()
				}
			})
			var group sync.WaitGroup
			var failureCount atomic.Int32
			for index := range userCount {
				group.Go(func() {
					for range 12 {
						if _, err := source.findAccount(1000 + index); err != nil {
							failureCount.Add(1)
						}
						time.Sleep(5 * time.Second)
					}
				})
			}
			group.Wait()
			require.Zero(t, failureCount.Load(), "%d users", userCount)
		})
	}
}

func TestHungDirectoryRefusesQueuedUsersWithinTimeout(t *testing.T) {
	runDirectoryTest(t, func(t *testing.T, directory *fakeDirectory, resolver *Resolver) {
		directory.isHung.Store(true)
		var group sync.WaitGroup
		for index := range uint32(10 * maxLookupCount) {
			time.Sleep(10 * time.Millisecond)
			group.Go(func() {
				started := time.Now()
				_, err := resolver.Resolve(protocol.Credentials{UID: 1000 + index})
				assert.ErrorIs(t, err, unix.EACCES)
				assert.LessOrEqual(t, time.Since(started), lookupTimeout)
			})
		}
		group.Wait()
	})
}
