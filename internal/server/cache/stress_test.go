package cache

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// versionedFile has its version in each 8 bytes.
type versionedFile struct {
	path            string
	returnedVersion atomic.Uint64 // of the latest write that has returned
}

const versionedFileSize = 3 * blockSize

func makeVersionedContent(version uint64) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint64(nil, version), versionedFileSize/8)
}

func (m *testMount) writeVersions(ctx context.Context, files []*versionedFile) {
	for sleep(ctx, rand.N(10*time.Millisecond)) {
		file := files[rand.N(len(files))]
		open := makePathRequest(protocol.OpOpen, file.path)
		open.OpenFlags = unix.O_WRONLY
		write := makeFileRequest(protocol.OpWrite, m.mutate(open), 0, 0)
		write.Data = makeVersionedContent(file.returnedVersion.Load() + 1)
		m.mutate(write)
		file.returnedVersion.Add(1)
	}
}

func (m *testMount) readVersions(ctx context.Context, files []*versionedFile) error {
	var reads []protocol.Request
	for _, file := range files {
		reads = append(reads, m.makeRead(file.path, 0, 0))
	}
	for ctx.Err() == nil {
		index := rand.N(len(files))
		read, minVersion := reads[index], files[index].returnedVersion.Load()
		read.Offset = 8 * rand.Uint64N(versionedFileSize/8)
		read.Length = 8 + 8*rand.Uint64N((versionedFileSize-read.Offset)/8)
		reply := m.callCache(read)
		if reply.Status == protocol.StatusDeclined {
			m.attachAgain()
			continue
		}
		if uint64(len(reply.Data)) != read.Length {
			return fmt.Errorf("a read of %d bytes gave %d, and error %w", read.Length, len(reply.Data), reply.GetError())
		}
		if version := binary.LittleEndian.Uint64(reply.Data); version < minVersion || !bytes.Equal(reply.Data[8:], reply.Data[:read.Length-8]) {
			return fmt.Errorf("a read of %s after version %d starts with version %d, or has several", files[index].path, minVersion, version)
		}
	}
	return nil
}

func TestConcurrentReadsAreAtomicAndCurrent(t *testing.T) {
	f := startFixture(t, func(options *Options) { options.MemoryLimit = store.MinSize })
	f.isDirect = true
	var files []*versionedFile // half as large again as the memory
	for index := range 16 {
		files = append(files, &versionedFile{path: fmt.Sprint("file", index)})
		f.writeFile(files[index].path, makeVersionedContent(0))
	}
	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer stop()
	writer := f.startMount("root-host")
	for range 8 {
		reader := f.startMount("host")
		group.Go(func() { assert.NoError(t, reader.readVersions(ctx, files)) })
	}
	group.Go(func() { writer.writeVersions(ctx, files) })
	for round := range uint64(10) {
		f.waitUntil("the cache has further hits", func() bool { return t.Failed() || f.readStatistics().HitCount > 100*(round+1) })
		if round%2 == 0 {
			f.evictAllEntries()
			continue
		}
		for _, v := range f.cache.listVolumes() {
			v.cancel(errIdle)
		}
	}
}
