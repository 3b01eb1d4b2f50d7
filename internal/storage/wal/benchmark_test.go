package wal_test

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/wal"
)

// BenchmarkRawFlush is the roofline of BenchmarkCommit with one caller: a 4 KiB
// overwrite made durable in each possible way. Set TMPDIR to choose the disk.
func BenchmarkRawFlush(b *testing.B) {
	const size = 16 << 20
	block, err := unix.Mmap(-1, 0, blockSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(b, err)
	for name, flags := range map[string]int{"buffered": 0, "direct": unix.O_DIRECT, "direct-dsync": unix.O_DIRECT | unix.O_DSYNC} {
		b.Run(name, func(b *testing.B) {
			path := filepath.Join(b.TempDir(), "file")
			require.NoError(b, os.WriteFile(path, make([]byte, size), 0o600))
			descriptor, err := unix.Open(path, unix.O_RDWR|flags, 0)
			require.NoError(b, err)
			require.NoError(b, unix.Fsync(descriptor))
			for offset := int64(0); b.Loop(); offset += blockSize {
				_, err := unix.Pwrite(descriptor, block, offset%size)
				if err == nil && flags&unix.O_DSYNC == 0 {
					err = unix.Fdatasync(descriptor)
				}
				require.NoError(b, err)
			}
			require.NoError(b, unix.Close(descriptor))
		})
	}
}

func BenchmarkCommit(b *testing.B) {
	for _, load := range []struct{ callerCount, recordSize int }{{1, 200}, {64, 200}, {1024, 200}, {16, 1 << 20}} {
		b.Run(fmt.Sprintf("callers=%d/size=%d", load.callerCount, load.recordSize), func(b *testing.B) {
			log := createLog(b, wal.Options{Directory: b.TempDir()})
			record := makeRecord(0, load.recordSize)
			var startedCount atomic.Int64
			var group sync.WaitGroup
			b.SetBytes(int64(len(record)))
			b.ResetTimer()
			for range load.callerCount {
				group.Go(func() {
					for startedCount.Add(1) <= int64(b.N) {
						_, err := commitRecord(log, record)
						assert.NoError(b, err)
					}
				})
			}
			group.Wait()
			b.StopTimer()
			require.NoError(b, log.Close())
		})
	}
}

func BenchmarkOpenAndCheckpoint(b *testing.B) {
	snapshot := makeRecord(0, 25<<20)
	options := wal.Options{Directory: b.TempDir(), Snapshot: func() ([]byte, error) { return snapshot, nil }}
	log := createLog(b, options)
	require.NoError(b, log.Checkpoint())
	require.NoError(b, log.Close())
	for b.Loop() {
		log, _ := mustOpenLog(b, options)
		require.NoError(b, log.Checkpoint())
		require.NoError(b, log.Close())
	}
}
