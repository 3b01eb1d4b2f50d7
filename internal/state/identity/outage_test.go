package identity

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const unlistedUID = 1999999999

func replaceNSSwitch(t *testing.T, text string) {
	original := nsswitchPath
	t.Cleanup(func() { nsswitchPath = original })
	nsswitchPath = filepath.Join(t.TempDir(), "nsswitch.conf")
	require.NoError(t, os.WriteFile(nsswitchPath, []byte(text), 0o644))
}

// replaceGetent makes script the only command in PATH.
func replaceGetent(t *testing.T, script string) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(directory+"/getent", []byte("#!/bin/sh\n"+script), 0o755))
	t.Setenv("PATH", directory)
}

func refreshUnlistedUser(t *testing.T) (isGranted bool, _ error) {
	resolver, err := NewDirectoryResolver(nil)
	require.NoError(t, err)
	return resolver.Refresh(protocol.Credentials{UID: unlistedUID})
}

func TestRefreshOfUserNeedsADirectoryModule(t *testing.T) {
	const (
		unavailable = `case "$1" in *files) echo root:x:0:0;; *) exit 2;; esac`
		listsRoot   = `[ "$4" = 0 ] || exit 2; echo root:x:0:0`
		// With nss_min_uid, nslcd answers NOTFOUND for uid 0 during an outage too.
		unavailableAboveMinimumUID = `case "$1 $4" in *"files 65534") echo nobody:x:65534:65534;; *) exit 2;; esac`
	)
	for _, test := range []struct {
		nsswitch, getent string
		isConfirmed      bool
	}{
		{"passwd: files [SUCCESS=return NOTFOUND=continue] ldap\n", unavailable, false},
		{"passwd: files ldap\n", unavailableAboveMinimumUID, false},
		{"passwd: compat\npasswd_compat: ldap\n", unavailable, false},
		{"passwd: compat\n", unavailable, true},
		{"passwd: files\npasswd_compat: ldap\n", unavailable, true},
		{"passwd: files ldap\n", "exit 2", true},
		{"passwd: files ldap\n", listsRoot, true},
		{"#passwd: ldap\npasswd: files [SUCCESS=merge] systemd # ldap\ngroup: ldap\n", unavailable, true},
	} {
		replaceNSSwitch(t, test.nsswitch)
		replaceGetent(t, test.getent)
		isGranted, err := refreshUnlistedUser(t)
		require.False(t, isGranted)
		assert.Equal(t, test.isConfirmed, err == nil, "%+v: %v", test, err)
	}
}

func TestRefreshOfUserAsksAgainAfterAnOutage(t *testing.T) {
	replaceNSSwitch(t, "passwd: files ldap\n")
	replaceGetent(t, `case "$1" in
		*files) : >"$0.reachable"; exit 2;;
		--service=*) exit 2;;
		passwd) [ -e "$0.reachable" ] || exit 2; echo "ann:x:$3:100::/:";;
		esac`)
	isGranted, err := refreshUnlistedUser(t)
	require.NoError(t, err)
	require.True(t, isGranted)
}

func TestRefreshOfUserFailsIfAnotherUserCannotBeRenewed(t *testing.T) {
	failure := errors.New("offline")
	var otherErr error
	resolver := &Resolver{nameService: &NameService{"unused"}, source: newDirectorySource(func(_ context.Context, uid uint32) (*account, error) {
		if uid == unlistedUID {
			return nil, ErrNotFound
		}
		return &account{primaryGID: 100, groups: []uint32{100}}, otherErr
	})}
	require.True(t, mustRefresh(t, resolver, protocol.Credentials{UID: 5001}))
	for _, otherErr = range []error{nil, ErrNotFound} {
		require.False(t, mustRefresh(t, resolver, protocol.Credentials{UID: unlistedUID}))
	}
	otherErr = failure
	_, err := resolver.Refresh(protocol.Credentials{UID: unlistedUID})
	require.ErrorIs(t, err, failure)
}

func TestRefreshOfMembershipNeedsADirectoryModule(t *testing.T) {
	const unavailableModules = `case "$1" in *files) echo root:x:0:0; exit;; esac` + "\n"
	replaceNSSwitch(t, "passwd: files ldap\n")
	for name, localFiles := range map[string]string{
		"local group": `[ "$1" = group ] || exit 2; echo render:x:6000:`,
		"local user":  `case "$1" in passwd) echo "ann:x:$3:100::/:";; initgroups) echo ann;; *) exit 2;; esac`,
	} {
		for _, modules := range []string{"", unavailableModules} {
			replaceGetent(t, modules+localFiles)
			resolver, err := NewDirectoryResolver(nil)
			require.NoError(t, err)
			isGranted, err := resolver.Refresh(protocol.Credentials{UID: unlistedUID, Groups: []uint32{6000}})
			require.False(t, isGranted)
			assert.Equal(t, modules == "", err == nil, "%s: %v", name, err)
		}
	}
}
