package identity

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	samplePasswd = "ann:x:1001:101:Ann:/home/ann:/bin/sh\nanna:x:1002:102::/:\nalias:x:1002:103::/:\n"
	sampleGroup  = "render:x:202:ann,anna\nempty:x:203:\nsecret:x:201:removed,anna\ntools:x:204:alias\n"
)

var renderMember = protocol.Credentials{UID: 1001, GID: 101, Groups: []uint32{202}}

type testDatabase struct {
	*Resolver
	passwdFile, groupFile string
}

func writeFile(t testing.TB, path, text string) {
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func createDatabase(t testing.TB, passwd, group string) testDatabase {
	directory := t.TempDir()
	database := testDatabase{passwdFile: filepath.Join(directory, "passwd"), groupFile: filepath.Join(directory, "group")}
	writeFile(t, database.passwdFile, passwd)
	writeFile(t, database.groupFile, group)
	var err error
	database.Resolver, err = NewServerResolver(database.passwdFile, database.groupFile)
	require.NoError(t, err)
	return database
}

func captureLog(t *testing.T) *bytes.Buffer {
	output, previous := &bytes.Buffer{}, slog.Default()
	slog.SetDefault(slog.New(slog.NewTextHandler(output, nil)))
	t.Cleanup(func() { slog.SetDefault(previous) })
	return output
}

func TestResolveKeepsOnlyGrantedIDs(t *testing.T) {
	type credentials = protocol.Credentials
	database := createDatabase(t, samplePasswd, sampleGroup)
	for _, claimed := range []credentials{
		renderMember, {UID: 1001, GID: 202}, {UID: 1002, GID: 103, Groups: []uint32{204, 102, 201, 201, 202}}, {GID: 7, Groups: []uint32{8}},
	} {
		user, err := database.Resolve(claimed)
		require.NoError(t, err)
		require.Equal(t, User{Granted: claimed}, user)
		require.Zero(t, testing.AllocsPerRun(10, func() { _, _ = database.Resolve(claimed) }))
	}
	for _, test := range []struct{ claimed, granted credentials }{
		{credentials{UID: 1001, GID: 101, Groups: []uint32{0, 202, 201, 203}}, renderMember},
		{credentials{UID: 1001, GID: 0, Groups: []uint32{202}}, renderMember},
	} {
		user, err := database.Resolve(test.claimed)
		require.NoError(t, err)
		require.Equal(t, User{Granted: test.granted, Claimed: &test.claimed}, user)
		user, err = NewClientResolver().Resolve(test.claimed)
		require.NoError(t, err)
		require.Equal(t, User{Granted: test.claimed}, user)
	}
	for _, resolver := range []*Resolver{database.Resolver, NewClientResolver()} {
		for _, claimed := range []credentials{{UID: invalidID}, {GID: invalidID}} {
			_, err := resolver.Resolve(claimed)
			require.ErrorIs(t, err, unix.EACCES)
		}
	}
}

func TestUnknownUserIsRefusedAndLoggedOnce(t *testing.T) {
	database, log := createDatabase(t, samplePasswd, sampleGroup), captureLog(t)
	for range 3 {
		_, err := database.Resolve(protocol.Credentials{UID: 7})
		require.ErrorIs(t, err, unix.EACCES)
	}
	require.Equal(t, 1, strings.Count(log.String(), "uid=7"))
}

func TestEditorConventionsGiveTheSameAccounts(t *testing.T) {
	expected, problems := parseAccounts(table{text: strings.TrimSuffix(samplePasswd, "\n")}, table{text: sampleGroup})
	require.Empty(t, problems)
	for name, convert := range map[string]func(string) string{
		"CRLF":            strings.NewReplacer("\n", "\r\n").Replace,
		"trailing spaces": strings.NewReplacer("\n", " \t\n").Replace,
		"blank lines":     strings.NewReplacer("\n", "\n\n \n").Replace,
		"comments":        strings.NewReplacer("\n", "\n # all:x:0:ann\n").Replace,
		"spaced members":  strings.NewReplacer(",", " , ").Replace,
		"byte order mark": func(text string) string { return "\ufeff" + text },
	} {
		actual, problems := parseAccounts(table{text: convert(samplePasswd)}, table{text: convert(sampleGroup)})
		require.Empty(t, problems, name)
		require.Equal(t, expected, actual, name)
	}
}

func TestUnusableLineAffectsOnlyItself(t *testing.T) {
	expected, _ := parseAccounts(table{text: samplePasswd}, table{text: sampleGroup})
	for _, test := range []struct{ passwdLine, groupLine, message string }{
		{"+::::::\n", "", "passwd:4: a NIS entry"},
		{"+eve:x:7:7:::\n", "", "passwd:4: a NIS entry"},
		{"eve:x:-2:-2::/:\n", "", `passwd:4: uid "-2" is not a number`},
		{"ann:x:1001:staff::/:\n", "", `passwd:4: gid "staff" is not a number`},
		{"eve:x:7\n", "", "passwd:4: 3 colon-separated fields"},
		{"eve:x:7:20", "", "passwd:4: no newline at the end"},
		{"", "+:::\n", "group:5: a NIS entry"},
		{"", "fx:x:205:ann", "group:5: no newline at the end"},
		{"", "fx:x:205:ann:anna\n", "group:5: more than 4"},
		{"", "fx:x:4294967295:ann\n", `group:5: gid "4294967295" is not a number`},
		{"", "fx:x:205:ann\x00\x00\n", "group:5: NUL byte"},
	} {
		log := captureLog(t)
		database := createDatabase(t, samplePasswd+test.passwdLine, sampleGroup+test.groupLine)
		require.NoError(t, os.Chmod(database.groupFile, 0o644))
		problems := database.ListProblems()
		require.Len(t, problems, 1, test.message)
		require.Contains(t, problems[0].Detail, test.message)
		require.Equal(t, expected, database.source.(*fileSource).getSnapshot().accounts, test.message)
		require.Equal(t, 1, strings.Count(log.String(), "\n"))
	}
	_, problems := parseAccounts(table{text: strings.Repeat("+\n", 1000)}, table{})
	require.Len(t, problems, maxReportedLineCount+1)
}

func TestLinesThatGlibcAcceptsAreUsable(t *testing.T) {
	accounts, problems := parseAccounts(table{text: "a:x:1:1:A:/home/a\nb:x:2:2:Dept: FX:/:/bin/sh\nc:x:3:3\nd:x:4:4:\xe9"}, table{text: "e:x:5\nf:x:6:a\nf:x:6:b\ng:x:7:"})
	require.Empty(t, problems)
	require.Equal(t, map[uint32]*account{
		1: {primaryGID: 1, groups: []uint32{1, 6}}, 2: {primaryGID: 2, groups: []uint32{2, 6}},
		3: {primaryGID: 3, groups: []uint32{3}}, 4: {primaryGID: 4, groups: []uint32{4}},
	}, accounts)
}

func TestMissingFileRefusesUsersUntilRestored(t *testing.T) {
	database, log := createDatabase(t, samplePasswd, sampleGroup), captureLog(t)
	require.NoError(t, os.Remove(database.groupFile))
	for range 3 {
		_, err := database.Resolve(renderMember)
		errno, _ := errors.AsType[unix.Errno](err)
		require.Equal(t, unix.EACCES, errno)
		require.ErrorContains(t, err, "group: no such file")
	}
	require.Equal(t, 1, strings.Count(log.String(), "\n"))
	require.True(t, database.ListProblems()[0].AffectsAll)
	_, err := NewServerResolver(database.passwdFile, database.groupFile)
	require.ErrorContains(t, err, "group: no such file")
	writeFile(t, database.groupFile, sampleGroup)
	_, err = database.Resolve(renderMember)
	require.NoError(t, err)
}

func TestNoPrefixOfFilesGrantsMore(t *testing.T) {
	complete, _ := parseAccounts(table{text: samplePasswd}, table{text: sampleGroup})
	for passwdLength := range len(samplePasswd) + 1 {
		for groupLength := range len(sampleGroup) + 1 {
			accounts, _ := parseAccounts(table{text: samplePasswd[:passwdLength]}, table{text: sampleGroup[:groupLength]})
			for uid, account := range accounts {
				require.Subset(t, complete[uid].groups, account.groups, "lengths %d and %d", passwdLength, groupLength)
			}
		}
	}
}

func TestSameSizeRewriteAppliesToNextCall(t *testing.T) {
	database := createDatabase(t, samplePasswd, sampleGroup)
	file, err := os.OpenFile(database.groupFile, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	for round := range 100 {
		isMember := round%2 == 1
		_, err := file.WriteAt([]byte("render:x:202:"+map[bool]string{true: "ann", false: "bob"}[isMember]), 0)
		require.NoError(t, err)
		require.NoError(t, unix.UtimesNano(database.groupFile, []unix.Timespec{{Sec: 1}, {Sec: 1}}))
		user, err := database.Resolve(renderMember)
		require.NoError(t, err)
		require.Equal(t, isMember, user.Claimed == nil)
		// On kernels with coarse timestamps the next write is visible only because of this.
		var now unix.Timespec
		require.NoError(t, unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now))
		changed := statVersion(int(file.Fd()), []byte{0}).changed
		require.Greater(t, now.Nano(), changed.Sec*1e9+int64(changed.Nsec))
	}
}

// The writer does what shadow-utils does: it holds the file open for writing
// with O_NONBLOCK, and renames a new file over it.
func TestReplacingFilesDoesNotRefuseOtherUsers(t *testing.T) {
	database := createDatabase(t, samplePasswd, sampleGroup)
	var stopped atomic.Bool
	defer stopped.Store(true)
	var readers errgroup.Group
	for range 4 {
		readers.Go(func() error {
			for !stopped.Load() {
				if user, err := database.Resolve(renderMember); err != nil || user.Claimed != nil {
					return fmt.Errorf("Resolve returned %+v, %w", user, err)
				}
			}
			return nil
		})
	}
	for round := range 200 {
		for path, text := range map[string]string{
			database.passwdFile: fmt.Sprintf("%snew%d:x:5000:5000::/:\n", samplePasswd, round),
			database.groupFile:  fmt.Sprintf("%snew:x:5000:new%d\n", sampleGroup, round),
		} {
			file, err := os.OpenFile(path, os.O_RDWR|unix.O_NONBLOCK, 0)
			require.NoError(t, err)
			writeFile(t, path+"+", text)
			require.NoError(t, os.Rename(path+"+", path))
			require.NoError(t, file.Close())
		}
	}
	stopped.Store(true)
	require.NoError(t, readers.Wait())
}

func BenchmarkResolve(b *testing.B) {
	const userCount, groupCount = 10000, 1000
	var passwd, members, group strings.Builder
	for _, uid := range listIDs(10000, userCount) {
		fmt.Fprintf(&passwd, "user%d:x:%d:100::/:\n", uid, uid)
		fmt.Fprintf(&members, "user%d,", uid)
	}
	groups := listIDs(20000, groupCount)
	for _, gid := range groups {
		fmt.Fprintf(&group, "group%d:x:%d:%s\n", gid, gid, members.String())
	}
	database := createDatabase(b, passwd.String(), group.String())
	b.Run("unchanged", func(b *testing.B) {
		b.ReportAllocs()
		for index := uint32(0); b.Loop(); index++ {
			user, err := database.Resolve(protocol.Credentials{UID: 10000 + index*7919%userCount, GID: 100, Groups: groups})
			if err != nil || user.Claimed != nil {
				b.Fatal(user, err)
			}
		}
	})
	b.Run("reload", func(b *testing.B) {
		for b.Loop() {
			require.NoError(b, os.Chmod(database.groupFile, 0o600))
			_, err := database.Resolve(protocol.Credentials{UID: 10000, GID: 100})
			require.NoError(b, err)
		}
	})
}

// mapFirstMember returns the name "ann" in a shared mapping of a file that has sampleGroup.
func mapFirstMember(t *testing.T, groupFile string) []byte {
	file, err := os.OpenFile(groupFile, os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(sampleGroup), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping[strings.Index(sampleGroup, "ann,"):][:len("ann")]
}

func TestStoreToMappedGroupFileAppliesToNextCall(t *testing.T) {
	database := createDatabase(t, samplePasswd, sampleGroup)
	member := mapFirstMember(t, database.groupFile)
	for _, name := range []string{"bob", "ann", "bob", "ann"} {
		copy(member, name)
		require.Equal(t, name == "ann", isMember(database.Resolver), "the group file lists %s", name)
	}
}

// This asserts a known issue. When it fails, update the bug in journal/bugs.
func TestStoreToGroupFileOnTmpfsIsMissed(t *testing.T) {
	descriptor, err := unix.MemfdCreate("group", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	database := createDatabase(t, samplePasswd, sampleGroup)
	require.NoError(t, errors.Join(os.Remove(database.groupFile), os.Symlink(fmt.Sprint("/proc/self/fd/", descriptor), database.groupFile)))
	writeFile(t, database.groupFile, sampleGroup)
	member := mapFirstMember(t, database.groupFile)
	copy(member, "ann")
	require.True(t, isMember(database.Resolver))
	copy(member, "bob")
	require.True(t, isMember(database.Resolver))
}
