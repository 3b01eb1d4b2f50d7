package scale_test

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

const logRecordSize = 100

// sharedLog is one file that real mounts append to.
type sharedLog struct {
	t       *testing.T
	cluster *testcluster.Cluster
	name    string
	files   []*os.File
}

func newSharedLog(t *testing.T, cluster *testcluster.Cluster) *sharedLog {
	l := &sharedLog{t: t, cluster: cluster, name: fmt.Sprint("/log", time.Now().UnixNano())}
	require.NoError(t, os.WriteFile(cluster.GetMountPath(0, 0)+l.name, nil, 0o644))
	return l
}

// openOnMounts opens the log on count mounts, from the index first on.
func (l *sharedLog) openOnMounts(first, count, flags int) []*os.File {
	for client := first; client < first+count; client++ {
		l.files = append(l.files, workload.MustGet(os.OpenFile(l.cluster.GetMountPath(client, 0)+l.name, flags, 0)))
	}
	return l.files[len(l.files)-count:]
}

func (l *sharedLog) closeFiles() {
	for _, file := range l.files {
		require.NoError(l.t, file.Close())
	}
}

func getMeasurementDuration() time.Duration { return selectSize(200*time.Millisecond, 3*time.Second) }

// measureRate repeats call in each of concurrency goroutines, and returns the calls/s of all and the count of each.
func measureRate(t *testing.T, concurrency int, call func(index int, sequence uint32) error) (rate float64, counts []uint32) {
	start, counts := time.Now(), make([]uint32, concurrency)
	var group sync.WaitGroup
	for index := range counts {
		group.Go(func() {
			for time.Since(start) < getMeasurementDuration() && assert.NoError(t, call(index, counts[index])) {
				counts[index]++
			}
		})
	}
	group.Wait()
	duration := time.Since(start)
	for _, count := range counts {
		rate += float64(count) / duration.Seconds()
	}
	return rate, counts
}

func encodeLogRecord(writer, sequence uint32) []byte {
	identity := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, writer), sequence)
	return slices.Repeat(identity, logRecordSize)[:logRecordSize]
}

// measureAppends returns appends/s, and checks the records.
func (l *sharedLog) measureAppends(writers []*os.File) float64 {
	path := l.cluster.GetMountPath(0, 0) + l.name
	priorSize := workload.MustGet(os.Stat(path)).Size()
	rate, counts := measureRate(l.t, len(writers), func(index int, sequence uint32) error {
		_, err := writers[index].Write(encodeLogRecord(uint32(index), sequence))
		return err
	})
	checkLogRecords(l.t, workload.MustGet(os.ReadFile(path))[priorSize:], counts)
	return rate
}

// checkLogRecords requires counts[index] records of each writer: each once, whole and in order.
func checkLogRecords(t *testing.T, data []byte, counts []uint32) {
	foundCounts := make([]uint32, len(counts))
	for record := range slices.Chunk(data, logRecordSize) {
		writer := binary.LittleEndian.Uint32(record)
		require.Equal(t, encodeLogRecord(writer, foundCounts[writer]), record)
		foundCounts[writer]++
	}
	require.Equal(t, counts, foundCounts)
}

// checkCopiedSize checks that copy_file_range reaches the log's last record.
func (l *sharedLog) checkCopiedSize(client int, reader *os.File) {
	output := workload.MustGet(os.CreateTemp(l.cluster.GetMountPath(client, 0), "copy"))
	defer output.Close()
	offset := workload.MustGet(os.Stat(l.cluster.GetExportPath(0)+l.name)).Size() - logRecordSize
	require.Equal(l.t, logRecordSize, workload.MustGet(unix.CopyFileRange(int(reader.Fd()), &offset, int(output.Fd()), nil, 2*logRecordSize, 0)))
}

// measureIdleRoundTrip returns the mean time of one fstat on all readers at once, each after idleTime without a call.
func measureIdleRoundTrip(t *testing.T, readers []*os.File, idleTime time.Duration) time.Duration {
	var total time.Duration
	_, counts := measureRate(t, 1, func(int, uint32) error {
		time.Sleep(idleTime)
		var group errgroup.Group
		start := time.Now()
		for _, reader := range readers[1:] {
			group.Go(func() error { return unix.Fstat(int(reader.Fd()), new(unix.Stat_t)) })
		}
		err := errors.Join(unix.Fstat(int(readers[0].Fd()), new(unix.Stat_t)), group.Wait())
		total += time.Since(start)
		return err
	})
	return total / time.Duration(max(1, counts[0]))
}

// The limit is one flush and one round trip to each reader for each append. A round
// trip is faster while its processes poll than after they have slept through a flush.
func TestSharedLogWithIdleReaders(t *testing.T) {
	readerCounts := selectSize([]int{2}, []int{1, 4, 16})
	cluster := startCluster(t, testcluster.Options{Clients: 1 + slices.Max(readerCounts)})
	for _, readerCount := range readerCounts {
		log := newSharedLog(t, cluster)
		flushRate := log.measureAppends(log.openOnMounts(0, 1, os.O_WRONLY|os.O_APPEND|unix.O_DSYNC))
		writers, readers := log.openOnMounts(0, 1, os.O_WRONLY|os.O_APPEND), log.openOnMounts(1, readerCount, os.O_RDONLY)
		roundTripRate, _ := measureRate(t, readerCount, func(index int, _ uint32) error {
			return unix.Fstat(int(readers[index].Fd()), new(unix.Stat_t))
		})
		busyTime, idleTime := float64(readerCount)/roundTripRate, measureIdleRoundTrip(t, readers, time.Duration(float64(time.Second)/flushRate)).Seconds()
		rate := log.measureAppends(writers)
		t.Logf("%d idle readers: %.0f appends/s, %.0f flushed appends/s without them; %.0f%% of the limit with a busy round trip (%.0f µs), %.0f%% with an idle one (%.0f µs)",
			readerCount, rate, flushRate, 100*rate*(1/flushRate+busyTime), 1e6*busyTime, 100*rate*(1/flushRate+idleTime), 1e6*idleTime)
		log.checkCopiedSize(readerCount, readers[readerCount-1])
		log.closeFiles()
	}
}

func readNodeCPUTimes(t *testing.T, cluster *testcluster.Cluster, mountCount int) (serverTime, mountTime time.Duration) {
	h := harness{t: t}
	for client := range mountCount {
		mountTime += h.readCPUTime(cluster.GetPID(fmt.Sprint("client", client)))
	}
	return h.readCPUTime(cluster.GetPID(serverNode)), mountTime
}

func TestSharedLogWithManyWriters(t *testing.T) {
	writerCount := selectSize(6, 100)
	cluster := startCluster(t, testcluster.Options{Clients: writerCount + 1})
	var privateLogs []*os.File
	for client := range writerCount {
		privateLog := newSharedLog(t, cluster)
		defer privateLog.closeFiles()
		privateLogs = append(privateLogs, privateLog.openOnMounts(client, 1, os.O_WRONLY|os.O_APPEND|unix.O_DSYNC)...)
	}
	limit, _ := measureRate(t, writerCount, func(index int, sequence uint32) error {
		_, err := privateLogs[index].Write(encodeLogRecord(uint32(index), sequence))
		return err
	})
	t.Logf("the limit, with a file for each of %d writers: %.0f flushed appends/s", writerCount, limit)
	for _, load := range []struct {
		name                    string
		accessMode, readerCount int
	}{{"O_WRONLY", os.O_WRONLY, 0}, {"O_WRONLY", os.O_WRONLY, 1}, {"O_RDWR", os.O_RDWR, 0}} {
		log := newSharedLog(t, cluster)
		readers := log.openOnMounts(writerCount, load.readerCount, os.O_RDONLY)
		writers := log.openOnMounts(0, writerCount, load.accessMode|os.O_APPEND)
		serverTime, mountTime := readNodeCPUTimes(t, cluster, writerCount)
		rate := log.measureAppends(writers)
		serverEnd, mountEnd := readNodeCPUTimes(t, cluster, writerCount)
		appendCount := time.Duration(rate * getMeasurementDuration().Seconds())
		t.Logf("%d writers with %s, %d idle readers: %.0f appends/s, %.0f%% of the limit; CPU for each: server %v, mounts %v",
			writerCount, load.name, load.readerCount, rate, 100*rate/limit, (serverEnd-serverTime)/max(1, appendCount), (mountEnd-mountTime)/max(1, appendCount))
		for _, reader := range readers {
			log.checkCopiedSize(writerCount, reader)
		}
		log.closeFiles()
	}
}

// Mounts that share a few CPUs use more of them than the server. These clients have no kernel, and acknowledge each refresh at once.
func TestSharedLogWithGeneratedWriters(t *testing.T) {
	writerCount := selectSize(6, 100)
	cluster := startCluster(t, testcluster.Options{Clients: testcluster.NoClients})
	var sessions []*client.Client
	for index := range writerCount {
		dial := cluster.NewDialer(fmt.Sprint("host", index/sessionsPerHost), 0)
		session := client.New(client.Options{Volume: "vol0", MountName: fmt.Sprint("mount", index), Logger: slog.New(slog.DiscardHandler), Dial: dial})
		defer session.Close()
		sessions = append(sessions, session)
	}
	for _, accessMode := range []uint32{unix.O_WRONLY, unix.O_RDWR} {
		name := fmt.Sprint("log", accessMode)
		var opens []*protocol.Reply
		for _, session := range sessions {
			reply := workload.MustGet(session.Call(&protocol.Request{
				Op: protocol.OpCreate, Target: protocol.Location{Path: name}, OpenFlags: accessMode | unix.O_CREAT | unix.O_APPEND, Mode: 0o644,
			}))
			require.NoError(t, reply.GetError())
			opens = append(opens, reply)
		}
		rate, counts := measureRate(t, writerCount, func(index int, sequence uint32) error {
			reply, err := sessions[index].NewWriter().Write(&protocol.Request{
				Op: protocol.OpWrite, Flags: protocol.FlagAppend | protocol.FlagDeferrable, Data: encodeLogRecord(uint32(index), sequence),
				Target: protocol.Location{Base: opens[index].GetLastEntry().Node}, Handle: opens[index].Handle,
			})
			if err != nil {
				return err
			}
			return reply.GetError()
		})
		checkLogRecords(t, workload.MustGet(os.ReadFile(cluster.GetExportPath(0)+"/"+name)), counts)
		t.Logf("%d generated writers, readable: %t: %.0f appends/s", writerCount, accessMode == unix.O_RDWR, rate)
	}
}

func TestSharedLogWithSlowReader(t *testing.T) {
	const replyInterval = 100 * time.Millisecond
	cluster := startCluster(t, testcluster.Options{Proxy: true})
	log := newSharedLog(t, cluster)
	defer log.closeFiles()
	writers := log.openOnMounts(0, 1, os.O_WRONLY|os.O_APPEND)
	aloneRate := log.measureAppends(writers)
	reader := log.openOnMounts(1, 1, os.O_RDONLY)[0]
	t.Logf("no reader: %.0f appends/s; a fast reader: %.0f", aloneRate, log.measureAppends(writers))

	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	defer group.Wait()
	defer cancel()
	group.Go(func() {
		for proxy := cluster.GetProxy(1, 0); ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
			proxy.SetBlocked(false, true)
			time.Sleep(replyInterval)
			proxy.SetBlocked(false, false)
		}
	})
	for round := range 3 {
		t.Logf("a reader that gets frames every %v, round %d: %.0f appends/s", replyInterval, round+1, log.measureAppends(writers))
	}
	log.checkCopiedSize(1, reader)
}
