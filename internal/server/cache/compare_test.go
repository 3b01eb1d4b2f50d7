package cache

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func chooseOne[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// createRandomTree returns the paths of all files that it has created below directory.
func (f *fixture) createRandomTree(random *rand.Rand, directory string, depth int) (paths []string) {
	for index := range 6 {
		name := filepath.Join(directory, fmt.Sprint("n", index))
		path := filepath.Join(f.export, name)
		paths = append(paths, name)
		switch {
		case index < 2 && depth > 0:
			require.NoError(f.t, os.Mkdir(path, 0o755))
			paths = append(paths, f.createRandomTree(random, name, depth-1)...)
		case index == 4:
			require.NoError(f.t, os.Symlink(chooseOne(random, "n0", "n2", "../n1", "/absolute", "absent", "n4", "n0/n4", "./n1//n0/", "../n4", "..", ".", "n0/../n2", "../../n0/n2"), path))
			continue
		case index == 5 && random.IntN(2) == 0:
			require.NoError(f.t, unix.Mkfifo(path, 0o644))
		default:
			f.writeFile(name, makeContent(chooseOne(random, 0, 1, 5000, blockSize, blockSize+1, protocol.MaxDataSize+blockSize/2), byte(len(paths))))
		}
		require.NoError(f.t, os.Chown(path, chooseOne(random, 0, 1000, 1001, 1002), chooseOne(random, 0, 1000, 2000, 2001, 2002)))
		require.NoError(f.t, unix.Chmod(path, random.Uint32N(0o10000)|random.Uint32N(0o1000)|random.Uint32N(0o1000)))
		if random.IntN(3) == 0 {
			acl := binary.LittleEndian.AppendUint32(nil, 2)
			for _, entry := range [][2]uint32{{0x01, 0}, {0x02, 1000 + random.Uint32N(3)}, {0x04, 0}, {0x08, 2000 + random.Uint32N(3)}, {0x10, 0}, {0x20, 0}} {
				acl = binary.LittleEndian.AppendUint32(acl, entry[0]|(random.Uint32N(8)|random.Uint32N(8))<<16)
				acl = binary.LittleEndian.AppendUint32(acl, entry[1])
			}
			require.NoError(f.t, unix.Setxattr(path, record.AccessACLName, acl, 0))
		}
	}
	return paths
}

// chooseCaller may claim groups that the user database does not grant.
func chooseCaller(random *rand.Rand) protocol.Credentials {
	uid := chooseOne[uint32](random, 0, 1000, 1000, 1001, 1001, 1002, 1002, 4242)
	caller := protocol.Credentials{UID: uid, GID: chooseOne(random, uid, uid, uid, artistGID)}
	for gid := range uint32(3) {
		if random.IntN(2) == 0 {
			caller.Groups = append(caller.Groups, artistGID+gid)
		}
	}
	if uid == 0 && random.IntN(2) == 0 {
		caller.MissingCapabilities = random.Uint32() & protocol.FileCapabilities
	}
	return caller
}

func (m *testMount) choosePathRequest(random *rand.Rand, paths []string) protocol.Request {
	path := chooseOne(random, paths...) + chooseOne(random, "", "", "", "", "", "", "/absent", "/absent/more", "/n2", "/n4", "/n4/n2", "/", "/..", "/"+strings.Repeat("x", 256))
	request := makePathRequest(chooseOne(random, protocol.OpLookup, protocol.OpAccess, protocol.OpOpen, protocol.OpOpen, protocol.OpReadLink), path)
	request.Caller, request.Flags = chooseCaller(random), chooseOne(random, 0, protocol.FlagFollow)
	request.SetSymlinkLimit(chooseOne(random, 0, 1, protocol.MaxFollowCount, 1000))
	if request.Op == protocol.OpAccess {
		request.Mode = chooseOne[uint32](random, unix.F_OK, unix.R_OK, unix.X_OK, unix.R_OK|unix.X_OK, 8)
	}
	if request.Op == protocol.OpOpen {
		request.OpenFlags = chooseOne[uint32](random, 0, 0, 0, 0, unix.O_DIRECTORY, unix.O_NONBLOCK|unix.O_NOFOLLOW, unix.O_TRUNC, unix.O_CREAT)
	}
	if found := m.callPrimary(protocol.Request{Op: protocol.OpLookup, Caller: request.Caller, Target: request.Target}).Entries; len(found) > 0 && random.IntN(3) == 0 {
		count := 1 + random.IntN(len(found))
		request.Target = protocol.Location{Base: found[count-1].Node, Path: strings.Join(strings.Split(path, "/")[count:], "/")}
	}
	return request
}

func chooseFileRequest(random *rand.Rand, opened *protocol.Reply) protocol.Request {
	if opened.GetLastEntry().Attributes.IsDirectory() == (random.IntN(10) != 0) {
		return makeFileRequest(protocol.OpReadDirectory, opened, chooseOne[uint64](random, 0, 0, 2), chooseOne[uint64](random, 8, 64, 4096, protocol.MaxDataSize+1))
	}
	offset := chooseOne[uint64](random, 0, 0, 1, 4096, blockSize-1, blockSize, 2*protocol.MaxDataSize, 1<<63-2, 1<<64-1)
	request := makeFileRequest(protocol.OpRead, opened, offset, chooseOne[uint64](random, 0, 1, 4096, minBulkSize, blockSize+2, protocol.MaxDataSize, protocol.MaxDataSize+1))
	request.Mode, request.Flags = chooseOne(random, 0, protocol.ReadPart, protocol.ReadAhead, 99), chooseOne(random, 0, protocol.FlagPageCache, protocol.FlagPageCache|protocol.FlagComplete)
	return request
}

func TestRepliesEqualThoseOfThePrimary(t *testing.T) {
	for seed, host := range []string{"host", "root-host", "root-host"} {
		f, random := startFixture(t), rand.New(rand.NewPCG(uint64(seed), 0))
		f.usesPipes = seed == 2
		paths := f.createRandomTree(random, "", 3)
		for _, path := range append(paths, "") { // no read changes these atimes
			times := []unix.Timespec{{Sec: time.Now().Unix() + 3600}, {Nsec: unix.UTIME_OMIT}}
			require.NoError(t, unix.UtimesNanoAt(unix.AT_FDCWD, filepath.Join(f.export, path), times, unix.AT_SYMLINK_NOFOLLOW))
		}
		time.Sleep(50 * time.Millisecond) // several ticks of the clock, after which each file has a page version
		m := f.startMount(host)
		var requests []protocol.Request
		for len(requests) < 1500 {
			request := m.choosePathRequest(random, paths)
			requests = append(requests, request)
			if opened := m.callPrimary(request); opened.Handle != nil {
				for range 3 {
					requests = append(requests, chooseFileRequest(random, opened))
				}
			}
		}
		pageRead := m.makeRead(filePath, 0, 1)
		pageRead.Flags = protocol.FlagPageCache
		m.callPrimary(pageRead) // a session's first page comes from the primary
		hitCounts, forwardCount := map[protocol.Op]int{}, 0
		for _, request := range requests {
			reply, isHit := m.tryHit(request)
			m.requireCurrent(request, reply)
			if isHit {
				hitCounts[request.Op]++
			} else {
				forwardCount++
			}
			// A cache checks access only to directories and regular files, and reads only at offsets that cannot overflow.
			isPlain := len(reply.Entries) == 0 && request.Offset < 1<<62 || len(reply.Entries) > 0 && request.Op != protocol.OpAccess
			if isAnswerable := reply.Errno == 0 || reply.Errno == unix.ENOENT || reply.Status == protocol.StatusSymlink; isAnswerable && isPlain && request.Mode != 99 {
				require.True(t, isHit, "request %+v, reply %+v", request, reply)
			}
		}
		t.Logf("seed %d: hits %v, %d forwards", seed, hitCounts, forwardCount)
		require.Len(t, hitCounts, 6)
		require.Greater(t, forwardCount, 100)
	}
}
