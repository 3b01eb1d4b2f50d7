package identity

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func mustRefresh(t *testing.T, resolver *Resolver, claimed protocol.Credentials) (isGranted bool) {
	isGranted, err := resolver.Refresh(claimed)
	require.NoError(t, err)
	return isGranted
}

func TestRefreshFailsWithUnreadableFiles(t *testing.T) {
	passwd, group := filepath.Join(t.TempDir(), "passwd"), filepath.Join(t.TempDir(), "group")
	require.NoError(t, os.WriteFile(passwd, []byte("ann:x:5001:5001::/:/bin/sh\n"), 0o644))
	require.NoError(t, os.WriteFile(group, nil, 0o644))
	resolver, err := NewServerResolver(passwd, group)
	require.NoError(t, err)
	require.False(t, mustRefresh(t, resolver, protocol.Credentials{UID: 5002}))
	require.NoError(t, os.Remove(group))
	_, err = resolver.Refresh(protocol.Credentials{UID: 5001})
	require.ErrorContains(t, err, "cannot tell")
}

func TestRefreshFailsDuringADirectoryOutage(t *testing.T) {
	for script, isKnown := range map[string]bool{
		`exit 1`: false,
		`exit 2`: false, // as glibc does without nslcd
		`[ "$1" = group ] || exit 2; echo render:x:6000:`: true,
	} {
		resolver, err := NewDirectoryResolver(NameService{"sh", "-c", script, "getent"})
		require.NoError(t, err)
		isGranted, err := resolver.Refresh(protocol.Credentials{UID: 5001, Groups: []uint32{6000}})
		require.False(t, isGranted)
		require.Equal(t, isKnown, err == nil, "%s: %v", script, err)
	}
}

// This asserts a known issue. When it fails, update the bug in journal/bugs.
func TestRefreshOfUserConfirmsDuringADirectoryOutage(t *testing.T) {
	resolver, err := NewDirectoryResolver(NameService{"sh", "-c", "exit 2", "getent"}) // as a wrapper of getent does without nslcd
	require.NoError(t, err)
	require.False(t, mustRefresh(t, resolver, protocol.Credentials{UID: 5001}))
}
