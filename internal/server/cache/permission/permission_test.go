package permission

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func newTestTable(t testing.TB, maxClassCount int) *Table {
	table, err := NewTable(maxClassCount)
	require.NoError(t, err)
	t.Cleanup(table.Close)
	return table
}

func requireClass(t testing.TB, table *Table, mode, gid uint32) *Class {
	class, err := table.FindClass(&protocol.Attributes{Mode: mode, GID: gid}, nil)
	require.NoError(t, err)
	return class
}

// randomizePermissions changes the file at path, and returns its class.
func randomizePermissions(t *testing.T, random *rand.Rand, table *Table, path string) *Class {
	require.NoError(t, os.Chown(path, 1000+random.IntN(3), 2000+random.IntN(4)))
	require.NoError(t, unix.Chmod(path, random.Uint32N(0o10000)|random.Uint32N(0o1000)))
	if random.IntN(2) == 0 {
		acl := binary.LittleEndian.AppendUint32(nil, 2)
		for _, entry := range [][2]uint32{{0x01, 0}, {0x02, 1000 + random.Uint32N(3)}, {0x04, 0}, {0x08, 2000 + random.Uint32N(4)}, {0x10, 0}, {0x20, 0}} {
			acl = binary.LittleEndian.AppendUint32(acl, entry[0]|(random.Uint32N(8)|random.Uint32N(8))<<16)
			acl = binary.LittleEndian.AppendUint32(acl, entry[1])
		}
		require.NoError(t, unix.Setxattr(path, record.AccessACLName, acl, 0))
	}
	var status unix.Stat_t
	require.NoError(t, unix.Stat(path, &status))
	acl := make([]byte, 256)
	size, _ := unix.Getxattr(path, record.AccessACLName, acl)
	class, err := table.FindClass(&protocol.Attributes{Mode: status.Mode, UID: status.Uid, GID: status.Gid}, acl[:max(size, 0)])
	require.NoError(t, err)
	return class
}

func TestVerdictsEqualThoseOnTheRealFiles(t *testing.T) {
	table, random := newTestTable(t, DefaultClassCount), rand.New(rand.NewPCG(1, 2))
	checkers := []*Checker{table.NewChecker(identity.NewChecker()), table.NewChecker(new(identity.Checker))}
	root := t.TempDir()
	require.NoError(t, os.Chmod(root, 0o755))
	rootFD, err := unix.Open(root, unix.O_PATH, 0)
	require.NoError(t, err)
	verdictCounts := map[bool]int{}
	for round := range 200 {
		paths := []string{fmt.Sprint(round), fmt.Sprint(round, "/b"), fmt.Sprint(round, "/b/target")}
		require.NoError(t, os.MkdirAll(filepath.Join(root, paths[1+round%2]), 0o755))
		if round%2 == 0 {
			require.NoError(t, os.WriteFile(filepath.Join(root, paths[2]), nil, 0o644))
		}
		var classes []*Class
		for _, path := range paths {
			classes = append(classes, randomizePermissions(t, random, table, filepath.Join(root, path)))
		}
		for range 20 {
			user := identity.User{Granted: protocol.Credentials{UID: 1000 + random.Uint32N(4), GID: 2000 + random.Uint32N(5), Groups: []uint32{2000 + random.Uint32N(5)}}}
			if random.IntN(5) == 0 {
				user.Granted.UID, user.Granted.MissingCapabilities = 0, random.Uint32()&protocol.FileCapabilities
			}
			mask := []uint32{0, unix.R_OK, unix.X_OK, unix.R_OK | unix.X_OK}[random.IntN(4)]
			expected := identity.RunAs(user.Granted, func() error { return unix.Faccessat2(rootFD, paths[2], mask, unix.AT_EACCESS) }) == nil
			verdictCounts[expected]++
			for _, checker := range checkers {
				require.Equal(t, expected, checker.IsPermitted(&user, classes[:2], classes[2], mask), "round %d, user %v, mask %d", round, user, mask)
			}
		}
	}
	require.Greater(t, min(verdictCounts[true], verdictCounts[false]), 500)
}

func TestDroppedGroupDeniesAccess(t *testing.T) {
	table := newTestTable(t, DefaultClassCount)
	checker, directory := table.NewChecker(identity.NewChecker()), requireClass(t, table, unix.S_IFDIR|0o705, 2000)
	user := identity.User{Granted: protocol.Credentials{UID: 1000, GID: 1000}}
	require.True(t, checker.IsPermitted(&user, []*Class{directory}, nil, 0))
	user.Claimed = &protocol.Credentials{UID: 1000, GID: 1000, Groups: []uint32{2000}}
	require.False(t, checker.IsPermitted(&user, []*Class{directory}, nil, 0))
}

func TestRemovedClassPermitsNothing(t *testing.T) {
	table := newTestTable(t, 1)
	checker, user := table.NewChecker(identity.NewChecker()), identity.User{Granted: protocol.Credentials{UID: 1000, GID: 1000}}
	removed, added := requireClass(t, table, unix.S_IFDIR|0o700, 0), requireClass(t, table, unix.S_IFDIR|0o777, 0)
	require.True(t, removed.IsRemoved())
	require.False(t, checker.IsPermitted(&user, []*Class{removed}, nil, 0))
	require.True(t, checker.IsPermitted(&user, []*Class{added}, nil, 0))
}

func TestLargeACLsAreBounded(t *testing.T) {
	table, acl := newTestTable(t, DefaultClassCount), binary.LittleEndian.AppendUint32(nil, 2)
	for index, tag := range slices.Concat([]uint64{0x01}, slices.Repeat([]uint64{0x02}, 8000), []uint64{0x04, 0x10, 0x20}) {
		acl = binary.LittleEndian.AppendUint64(acl, tag|unix.R_OK<<16|uint64(index)<<32)
	}
	maxCount := maxTotalACLSize / len(acl)
	for uid := range uint32(maxCount + 10) {
		_, err := table.FindClass(&protocol.Attributes{Mode: unix.S_IFREG | 0o444, UID: uid}, acl)
		require.NoError(t, err)
	}
	require.Len(t, table.classes, maxCount)
}

func BenchmarkOpenThroughThreeClasses(b *testing.B) {
	table := newTestTable(b, DefaultClassCount)
	checker, user := table.NewChecker(identity.NewChecker()), identity.User{Granted: protocol.Credentials{UID: 1000, GID: 1000}}
	var directories []*Class
	for gid := range uint32(3) {
		directories = append(directories, requireClass(b, table, unix.S_IFDIR|0o755, gid))
	}
	file := requireClass(b, table, unix.S_IFREG|0o644, 0)
	for _, mask := range []uint32{0, unix.R_OK, unix.X_OK} {
		b.Run(fmt.Sprint("mask=", mask), func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				checker.IsPermitted(&user, directories, file, mask)
			}
		})
	}
}
