package server

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestUnseenNameIsAbsentOnlyForAUserWhoMaySearch(t *testing.T) {
	f := startSingleLoop(t)
	c, _ := f.connectTLS()
	require.NoError(t, os.Mkdir(f.export+"/private/public", 0o755))
	require.NoError(t, os.Mkdir(f.export+"/denied", 0o705))
	require.NoError(t, os.Chown(f.export+"/denied", 0, artistGID))
	for index := range 5 {
		for _, test := range []struct {
			user      protocol.Credentials
			directory string
			expected  unix.Errno
		}{
			{artist, "", unix.ENOENT}, {artist, "show/shot/", unix.ENOENT},
			{protocol.Credentials{}, "private/", unix.ENOENT}, {artist, "private/", unix.EACCES},
			{protocol.Credentials{}, "private/public/", unix.ENOENT}, {artist, "private/public/", unix.EACCES},
			{outsider, "denied/", unix.ENOENT}, {impostor, "denied/", unix.EACCES},
		} {
			request := makePathRequest(protocol.OpLookup, fmt.Sprint(test.directory, "unseen", index, "-", c.lastTag))
			request.Caller = test.user
			first, second := c.makeCall(request), c.makeCall(request)
			require.Equal(t, test.expected, first.Errno, "%+v", test)
			require.Equal(t, second.Entries, first.Entries)
		}
	}
}

func TestSearchedDirectorySparesTheCredentialsOnlyAtItsPath(t *testing.T) {
	f := startFixture(t, "ext4")
	p, mutator := f.newProbe(identity.NewChecker()), f.connectPipe()
	completeMiss := func(name string, change func()) (_ unix.Errno, hasResolvedUser bool) {
		p.warmUp(makePathRequest(protocol.OpLookup, filePath))
		call := volume.NewCall()
		*call.Request = makePathRequest(protocol.OpLookup, "show/shot/"+name)
		for attempt := 0; attempt < 10 && call.SearchedDirectory == (protocol.FileID{}); attempt++ {
			require.Nil(t, p.tryCall(*call.Request))
			call.SearchedDirectory = p.executor.call.SearchedDirectory
		}
		change()
		p.main.prepareCall(call, 0)
		f.volume.Read(call)
		return call.Reply.Errno, call.User != nil
	}
	errno, hasResolvedUser := completeMiss("first", func() {})
	require.Equal(t, unix.ENOENT, errno)
	require.False(t, hasResolvedUser)
	errno, _ = completeMiss("second", func() { require.NoError(t, os.WriteFile(f.export+"/show/shot/second", nil, 0o644)) })
	require.Zero(t, errno)
	errno, _ = completeMiss("third", func() {
		exchange := makeRename("private", "show/shot")
		exchange.Mode = unix.RENAME_EXCHANGE
		mutator.requireSuccess(exchange)
		p.warmUp(asRoot(makePathRequest(protocol.OpLookup, filePath)))
	})
	require.Equal(t, unix.EACCES, errno)
}
