package permission

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

var revocationCalls = flag.Int("revocation.calls", 60000, "number of racing calls in TestRevocationUnderLoad")

func choose[Value any](isGranted bool, granted, revoked Value) Value {
	if isGranted {
		return granted
	}
	return revoked
}

// listPathCalls returns calls, on both mounts, that need read or write permission on name.
func (f fixture) listPathCalls(name string) (calls []func() error) {
	for client := range 2 {
		path := f.getPath(client, name)
		calls = append(calls,
			func() error { return openAndClose(path, choose(rand.N(2) == 0, unix.O_RDONLY, unix.O_WRONLY)) },
			func() error { return unix.Faccessat2(unix.AT_FDCWD, path, unix.R_OK, unix.AT_EACCESS) },
		)
	}
	path := f.getPath(1, name)
	return append(calls, func() error { return unix.Truncate(path, 5) })
}

// listDescriptorCalls returns calls on descriptors that caller opens now.
func (f fixture) listDescriptorCalls(t *testing.T, caller user, name string) []func() error {
	first, second := openAs(t, caller, f.getPath(0, name), unix.O_RDWR), openAs(t, caller, f.getPath(1, name), unix.O_RDWR)
	return []func() error{
		func() error { return readByte(first) }, func() error { return readByte(second) }, func() error { return writeByte(second) },
	}
}

func (f fixture) createScenarios(t *testing.T) map[string]scenario {
	leaver, removed := newUser(61003, renderGID), newUser(61004)
	for _, added := range []user{member, leaver, removed} {
		require.NoError(t, f.setUser(added))
	}
	f.createFile(t, "parent/", 0o070, 0, renderGID)
	for _, name := range []string{"chmod", "chgrp", "membership", "parent/file"} {
		f.createFile(t, name, 0o060, 0, renderGID)
	}
	f.createFile(t, "chown", 0o600, member.UID, 0)
	f.createFile(t, "user", 0o666, 0, 0)
	f.createFile(t, "acl", 0o600, 0, 0)
	changeACL := func(isGranted bool) error {
		return setACL(f.getPath(0, "acl"), aclUser, choose(isGranted, member.UID, outsider.UID), 6, 0)
	}
	require.NoError(t, changeACL(true))
	return map[string]scenario{
		"chmod": {member, func(isGranted bool) error {
			return unix.Chmod(f.getPath(0, "chmod"), choose[uint32](isGranted, 0o060, 0))
		}, f.listPathCalls("chmod")},
		"chmod of parent": {member, func(isGranted bool) error {
			return unix.Chmod(f.getPath(0, "parent"), choose[uint32](isGranted, 0o070, 0o060))
		}, append(f.listPathCalls("parent/file"), func() error { return unix.Stat(f.getPath(1, "parent/file"), new(unix.Stat_t)) })},
		"chown": {member, func(isGranted bool) error {
			return unix.Chown(f.getPath(0, "chown"), choose(isGranted, int(member.UID), 0), -1)
		}, f.listPathCalls("chown")},
		"chgrp": {member, func(isGranted bool) error {
			return unix.Chown(f.getPath(0, "chgrp"), -1, choose(isGranted, renderGID, 0))
		}, f.listPathCalls("chgrp")},
		"ACL": {member, changeACL, f.listPathCalls("acl")},
		"membership": {leaver, func(isGranted bool) error {
			return f.setUser(choose(isGranted, leaver, newUser(leaver.UID)))
		}, append(f.listPathCalls("membership"), f.listDescriptorCalls(t, leaver, "membership")...)},
		"user": {removed, func(isGranted bool) error {
			if isGranted {
				return f.setUser(removed)
			}
			return f.removeUser(removed.UID)
		}, append(f.listPathCalls("user"), f.listDescriptorCalls(t, removed, "user")...)},
	}
}

func TestRevocationUnderLoad(t *testing.T) {
	startFixture(t, testcluster.Options{}).checkRevocations(t)
}

func TestRevocationUnderLoadThroughCaches(t *testing.T) {
	f := startFixture(t, testcluster.Options{UsesCaches: true})
	f.RequireHitRate(0.1)
	f.checkRevocations(t)
}

// checkRevocations runs all scenarios at once, so each is the others' load.
func (f fixture) checkRevocations(t *testing.T) {
	var callCount atomic.Int64
	var scenarios sync.WaitGroup
	for name, scenario := range f.createScenarios(t) {
		scenarios.Go(func() {
			var result tally
			for result.Rounds == 0 || callCount.Load() < int64(*revocationCalls) {
				previous := result.Calls
				if !assert.NoError(t, scenario.runRound(&result), name) {
					return
				}
				callCount.Add(int64(result.Calls - previous))
			}
			summary := fmt.Sprintf("%s: %+v", name, result)
			t.Log(summary)
			assert.Zero(t, result.LateSuccesses+result.IllegalRounds, summary)
			assert.Positive(t, min(result.Overlapping, result.AfterRevocation), summary)
		})
	}
	scenarios.Wait()
}

func TestCheckerDetectsLateRevocation(t *testing.T) {
	t.Parallel()
	// These servers ignore their user database.
	scenarios := startFixture(t, testcluster.Options{Identity: "client"}).createScenarios(t)
	// This client answers one call after each revocation from a cached verdict.
	cached := scenarios["chmod"]
	var isCached bool
	call := cached.calls[0]
	cached.calls = []func() error{func() error {
		err := call()
		if err == nil {
			isCached = true
		} else if isCached && rand.N(10) == 0 {
			isCached, err = false, nil
		}
		return err
	}}
	for _, faulty := range []scenario{scenarios["membership"], scenarios["user"], cached} {
		var result tally
		for range 5 {
			require.NoError(t, faulty.runRound(&result))
		}
		require.Positive(t, min(result.LateSuccesses, result.IllegalRounds), "%+v", result)
	}
}
