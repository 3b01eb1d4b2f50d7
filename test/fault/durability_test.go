package fault_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

const (
	chunkSize   = 1500
	createFlags = os.O_WRONLY | os.O_CREATE | os.O_EXCL | os.O_APPEND
)

// writtenFile is a file that a writer appended chunks to.
type writtenFile struct {
	name       string
	content    []byte // every chunk that was passed to write
	syncedSize int    // of content, when a call that promises durability last succeeded
}

func (f *writtenFile) addChunk() []byte {
	chunk := bytes.Repeat([]byte{byte(1 + rand.N(255))}, chunkSize)
	f.content = append(f.content, chunk...)
	return chunk
}

// appendSynchronously creates the file, and writes with O_DSYNC or with RWF_DSYNC.
func (f *writtenFile) appendSynchronously(directory string) error {
	openFlags, writeFlags := createFlags|unix.O_DSYNC, 0
	if rand.N(2) == 0 {
		openFlags, writeFlags = createFlags, unix.RWF_DSYNC
	}
	file, err := os.OpenFile(directory+"/"+f.name, openFlags, 0o644)
	if err != nil {
		return err
	}
	for index := 0; index < 32 && err == nil; index++ {
		if _, err = unix.Pwritev2(int(file.Fd()), [][]byte{f.addChunk()}, -1, writeFlags); err == nil {
			f.syncedSize = len(f.content)
		}
	}
	return errors.Join(err, file.Close())
}

// appendChunks creates the file, and calls fsync after a random quarter of the writes.
func (f *writtenFile) appendChunks(directory string) error {
	file, err := os.OpenFile(directory+"/"+f.name, createFlags, 0o644)
	if err != nil {
		return err
	}
	for index := 0; index < 8 && err == nil; index++ {
		if _, err = file.Write(f.addChunk()); err == nil && rand.N(4) == 0 {
			if err = file.Sync(); err == nil {
				f.syncedSize = len(f.content)
			}
		}
	}
	if err = errors.Join(err, file.Close()); err == nil {
		f.syncedSize = len(f.content)
	}
	return err
}

// The server loses power and the writer's mount dies with it, so nothing can be
// retransmitted. Each file must end at a whole write, at or after its last
// acknowledged fsync or close.
func TestSyncedWritesSurviveLossOfServerAndClient(t *testing.T) {
	requireDurability(t, (*writtenFile).appendChunks)
}

// The same for each acknowledged write with O_DSYNC or RWF_DSYNC.
func TestSynchronousWritesSurviveLossOfServerAndClient(t *testing.T) {
	requireDurability(t, (*writtenFile).appendSynchronously)
}

type fileWriter func(file *writtenFile, directory string) error

func requireDurability(t *testing.T, writeFile fileWriter) {
	t.Parallel()
	for _, fileSystem := range fileSystems {
		t.Run(fileSystem, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{Disk: "image", FileSystem: fileSystem, WriteCache: true})
			syncedCount := 0
			for cycle := range *powerLossCount {
				for _, file := range writeUntilPowerLoss(cluster, cycle, writeFile) {
					content, err := os.ReadFile(cluster.GetMountPath(1, 0) + "/" + file.name)
					if len(file.content) > 0 { // Otherwise its create was not acknowledged.
						require.NoError(t, err)
					}
					require.True(t, len(content) >= file.syncedSize && len(content)%chunkSize == 0 && bytes.HasPrefix(file.content, content),
						"%s has %d bytes; expected the first %d to %d bytes written", file.name, len(content), file.syncedSize, len(file.content))
					syncedCount += min(1, file.syncedSize)
				}
			}
			t.Logf("%d files had synced writes", syncedCount)
			require.Positive(t, syncedCount)
		})
	}
}

// writeUntilPowerLoss returns when the server and client0 have been restarted.
func writeUntilPowerLoss(cluster *testcluster.Cluster, cycle int, writeFile fileWriter) (files []*writtenFile) {
	const writerCount = 4
	var writers sync.WaitGroup
	var filesMutex sync.Mutex
	for writer := range writerCount {
		writers.Go(func() {
			for index, err := 0, error(nil); err == nil; index++ {
				file := &writtenFile{name: fmt.Sprint(cycle, "-", writer, "-", index)}
				err = writeFile(file, cluster.GetMountPath(0, 0))
				filesMutex.Lock()
				files = append(files, file)
				filesMutex.Unlock()
			}
		})
	}
	time.Sleep(50*time.Millisecond + rand.N(200*time.Millisecond))
	cluster.CutPower(server)
	cluster.KillNode("client0")
	writers.Wait()
	cluster.StartNode(server)
	cluster.StartNode("client0")
	return files
}
