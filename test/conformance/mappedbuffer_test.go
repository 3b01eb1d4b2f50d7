package conformance

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/uring"
	"nelmark.example/nelfs/test/testcluster"
)

// The source is on volume 1 and the target on volume 0. Each read has its own range, and the earlier entries remain in the ring.
func TestAsynchronousReadIntoMappingSurvivesDropOfItsPages(t *testing.T) {
	const smallSize, splitSize, targetSize = 3 * pageSize, 2<<20 + pageSize, 8 << 20
	cluster := testcluster.Start(t, testcluster.Options{Servers: 2})
	content, expected := makeRandomData(targetSize), make([]byte, targetSize)
	writeFile(t, cluster.GetMountPath(0, 1)+"/source", content, 0o644)
	writeFile(t, cluster.GetMountPath(0, 0)+"/target", string(expected), 0o644)
	source := open(t, cluster.GetMountPath(0, 1)+"/source", unix.O_RDONLY)
	remoteTarget := open(t, cluster.GetMountPath(1, 0)+"/target", unix.O_RDONLY)
	mapping := mapFile(t, open(t, cluster.GetMountPath(0, 0)+"/target", unix.O_RDWR), targetSize, unix.MAP_SHARED)
	r, offset := newRing(t, 8, 0), 0
	readWithRing := func(flags uint8) func([]byte) int {
		return func(buffer []byte) int { return r.run(makeEntry(ringRead, flags, source, buffer, uint64(offset)))[0] }
	}
	readWithVector := func(buffer []byte) int {
		vector := makeBuffer(t, 32)
		_, err := binary.Encode(vector, binary.NativeEndian, []uint64{getAddress(buffer), 100, getAddress(buffer[100:]), uint64(len(buffer) - 100)})
		require.NoError(t, err)
		return r.run(makeEntry(ringReadVector, 0, source, vector[:2], uint64(offset)))[0]
	}
	readWithAIO := func(buffer []byte) int { return runAIO(t, aioRead, source, buffer, uint64(offset), 0) }
	for _, read := range []struct {
		name string
		size int
		run  func(buffer []byte) int
	}{
		{"io_uring", smallSize, readWithRing(0)},
		{"io_uring worker", smallSize, readWithRing(entryAsync)},
		{"split io_uring", splitSize, readWithRing(0)},
		{"split io_uring vector", splitSize, readWithVector},
		{"AIO", smallSize, readWithAIO},
		{"split AIO", splitSize, readWithAIO},
	} {
		buffer := mapping[offset:][:read.size]
		clear(buffer)
		cluster.PauseNode("server1")
		resumed := make(chan struct{})
		time.AfterFunc(200*time.Millisecond, func() { // by when the read has usually pinned buffer
			defer close(resumed)
			assert.NoError(t, getError(unix.Pread(remoteTarget, make([]byte, 1), 0)))
			cluster.ResumeNode("server1")
		})
		count := read.run(buffer)
		<-resumed
		require.Equal(t, read.size, count, read.name)
		assert.True(t, string(buffer) == content[offset:][:read.size], "%s: the buffer differs from the source", read.name)
		copy(expected[offset:], content[offset:][:read.size])
		buffer[0]++
		expected[offset]++
		offset += read.size
	}
	require.NoError(t, unix.Msync(mapping, unix.MS_SYNC))
	requireFile(t, cluster.GetMountPath(1, 0)+"/target", string(expected))
}

// The ring has a completed read of another file, with the descriptor, offset and size of the pending one.
func TestRingReadLeavesBufferOfCompletedEntryUnchanged(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1})
	root, localPath := cluster.GetMountPath(0, 0), t.TempDir()+"/source"
	localContent, content := makeRandomData(pageSize), makeRandomData(pageSize)
	writeFile(t, localPath, localContent, 0o644)
	writeFile(t, root+"/source", content, 0o644)
	writeFile(t, root+"/target", makeZeros(3*pageSize), 0o644)
	mapping := mapFile(t, open(t, root+"/target", unix.O_RDWR), 3*pageSize, unix.MAP_SHARED)
	r, source, vector := newRing(t, 8, 0), open(t, localPath, unix.O_RDONLY), makeBuffer(t, 16)
	require.Equal(t, []int{pageSize}, r.run(makeEntry(ringRead, 0, source, mapping[:pageSize], 0)))
	require.NoError(t, unix.Dup3(open(t, root+"/source", unix.O_RDONLY), source, unix.O_CLOEXEC))
	require.NoError(t, getError(binary.Encode(vector, binary.NativeEndian, [2]uint64{getAddress(mapping[pageSize:]), pageSize})))
	require.Equal(t, []int{pageSize}, r.run(uring.Entry{Opcode: ringReadVector, FD: int32(source), Address: getAddress(vector), Length: 1}))
	require.Equal(t, []int{pageSize}, r.run(makeEntry(ringRead, 0, source, mapping[2*pageSize:], 0)))
	requireMemory(t, mapping, localContent+content+content)
}

func TestRingReadLeavesBufferOfEntryOutOfTurnUnchanged(t *testing.T) {
	const submissionTail, indexArray, getEvents = 11, 16, 1
	root := testcluster.Start(t, testcluster.Options{Clients: 1}).GetMountPath(0, 0)
	writeFile(t, root+"/source", makeRandomData(pageSize), 0o644)
	writeFile(t, root+"/target", makeZeros(pageSize), 0o644)
	mapping := mapFile(t, open(t, root+"/target", unix.O_RDWR), pageSize, unix.MAP_SHARED)
	r, source := newRing(t, 8, 0), open(t, root+"/source", unix.O_RDONLY)
	require.Equal(t, []int{pageSize}, r.run(makeEntry(ringRead, 0, source, mapping, 0)))
	store(t, mapping, "edited")
	r.entries[1] = makeEntry(ringRead, 0, source, makeBuffer(t, pageSize), 0)
	for count := range uintptr(len(r.entries) + 2) { // each uses entry 1, and no completion is removed
		tail := r.getWord(submissionTail, 0)
		r.getWord(indexArray, tail.Load()%uint32(len(r.entries))).Store(1)
		tail.Add(1)
		for errno := unix.EINTR; errno == unix.EINTR; {
			_, _, errno = unix.Syscall6(unix.SYS_IO_URING_ENTER, r.fd, 1, count+1, getEvents, 0, 0)
		}
	}
	requireMemory(t, mapping, "edited")
}
