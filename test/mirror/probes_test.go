package mirror_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/test/workload"
)

const (
	probeInterval = 10 * time.Millisecond
	// The writer alternates between counterCount files. On a deposed primary its last
	// write never ends, and blocks the reads of that file, but not those of the other.
	counterCount = 2
)

// counterProbe overwrites counters on one mount and reads them on all. Its readers
// never mutate, so unlike a history's workers they keep asking a deposed primary.
// Each call's latency counts from its scheduled start.
type counterProbe struct {
	callMu    sync.RWMutex // held in shared mode by a call; guards latencies
	latencies *histogram.Histogram
	cancel    context.CancelFunc
	group     sync.WaitGroup
}

func (p *pair) startCounterProbe() *counterProbe {
	ctx, cancel := context.WithCancel(p.t.Context())
	c := &counterProbe{cancel: cancel, latencies: new(histogram.Histogram)}
	p.t.Cleanup(c.stop)
	var acknowledged [counterCount]atomic.Uint64
	for index := range counterCount {
		require.NoError(p.t, os.WriteFile(p.getPath(1, fmt.Sprint("probe", index)), make([]byte, 8), 0o644))
	}
	c.repeatCall(ctx, p, 1, []int{0, 1}, func(file *os.File, index int) error {
		_, err := file.WriteAt(binary.BigEndian.AppendUint64(nil, acknowledged[index].Load()+1), 0)
		acknowledged[index].Add(1)
		return err
	})
	for reader := range mountCount * counterCount {
		c.repeatCall(ctx, p, reader/counterCount, []int{reader % counterCount}, func(file *os.File, index int) error {
			minimum, data := acknowledged[index].Load(), make([]byte, 8)
			_, err := file.ReadAt(data, 0)
			if value := binary.BigEndian.Uint64(data); err == nil && value < minimum {
				return fmt.Errorf("stale read: value %d after the write of %d had returned", value, minimum)
			}
			return err
		})
	}
	return c
}

// repeatCall makes one call at a time, on each of counters in turn. A slow one stands for all that were due meanwhile.
func (c *counterProbe) repeatCall(ctx context.Context, p *pair, client int, counters []int, call func(file *os.File, index int) error) {
	files := map[int]*os.File{}
	for _, index := range counters {
		files[index] = workload.MustGet(os.OpenFile(p.getPath(client, fmt.Sprint("probe", index)), os.O_RDWR, 0))
	}
	c.group.Go(func() {
		for _, file := range files {
			defer file.Close()
		}
		for due, callCount := time.Now(), 0; ctx.Err() == nil; time.Sleep(time.Until(due)) {
			index := counters[callCount%len(counters)]
			callCount++
			c.callMu.RLock()
			err := call(files[index], index)
			for end := time.Now(); due.Before(end); due = due.Add(probeInterval) {
				c.latencies.Record(end.Sub(due))
			}
			if c.callMu.RUnlock(); !assert.NoError(p.t, err, "probe on client %d", client) {
				return
			}
		}
	})
}

// takeLatencies waits for the running calls, and returns all since its previous call.
func (c *counterProbe) takeLatencies() (latencies *histogram.Histogram) {
	c.callMu.Lock()
	defer c.callMu.Unlock()
	latencies, c.latencies = c.latencies, new(histogram.Histogram)
	return latencies
}

func (c *counterProbe) stop() {
	c.cancel()
	c.group.Wait()
}

const listedFileCount = 300

// heldState is what programs keep across failovers: locks of each family, an
// unlinked file, a shared mapping with a dirty page, and a directory stream.
type heldState struct {
	*pair
	locked     [3]*os.File // on client 0
	unlinked   *workload.UnlinkedFile
	mapping    *workload.Mapper // on client 2
	storeCount uint64

	directory *os.File
	listed    map[string]bool
	// rest is the listing after offset, which an earlier primary issued.
	offset int64
	rest   []string
}

var lockFunctions = [3]func(fd uintptr) error{
	func(fd uintptr) error { return unix.Flock(int(fd), unix.LOCK_EX|unix.LOCK_NB) },
	func(fd uintptr) error { return unix.FcntlFlock(fd, unix.F_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) },
	func(fd uintptr) error {
		return unix.FcntlFlock(fd, unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK})
	},
}

func (p *pair) openLockFile(client, family int) *os.File {
	return workload.MustGet(os.OpenFile(p.getPath(client, fmt.Sprint("lock", family)), os.O_RDWR|os.O_CREATE, 0o644))
}

func (p *pair) acquireState() *heldState {
	h := &heldState{pair: p, listed: map[string]bool{}}
	for family, lock := range lockFunctions {
		h.locked[family] = p.openLockFile(0, family)
		require.NoError(p.t, lock(h.locked[family].Fd()))
	}
	h.unlinked = workload.CreateUnlinkedFile(p.getPath(0, ""), p.getPath(1, ""), "unlinked")

	mapped := workload.MustGet(os.Create(p.getPath(2, "mapped")))
	defer mapped.Close()
	require.NoError(p.t, mapped.Truncate(8))
	h.mapping = workload.StartMapper(p.t, mapped.Name())

	path := p.getPath(2, "listed")
	require.NoError(p.t, os.Mkdir(path, 0o755))
	var group errgroup.Group
	group.SetLimit(16)
	for index := range listedFileCount {
		group.Go(func() error {
			return unix.Mkfifo(filepath.Join(path, fmt.Sprint("entry-with-a-long-name-", index)), 0o644)
		})
	}
	require.NoError(p.t, group.Wait())
	h.directory = workload.MustGet(os.Open(path))
	marked := workload.MustGet(os.Open(path))
	defer marked.Close()
	readNames(marked)
	h.offset = workload.MustGet(marked.Seek(0, io.SeekCurrent))
	h.rest = h.listFromOffset()
	return h
}

// readNames makes one small getdents call.
func readNames(directory *os.File) []string {
	buffer := make([]byte, 512)
	_, _, names := unix.ParseDirent(buffer[:workload.MustGet(unix.Getdents(int(directory.Fd()), buffer))], -1, nil)
	return names
}

func (h *heldState) listFromOffset() []string {
	directory := workload.MustGet(os.Open(h.getPath(1, "listed")))
	defer directory.Close()
	workload.MustGet(directory.Seek(h.offset, io.SeekStart))
	return workload.MustGet(directory.Readdirnames(0))
}

func (h *heldState) advanceListing() (hasMore bool) {
	names := readNames(h.directory)
	for _, name := range names {
		require.False(h.t, h.listed[name], "the directory stream repeated %s", name)
		h.listed[name] = true
	}
	return len(names) > 0
}

// verifyMapping finds the last store on another client, sees a write from there, and stores again.
func (h *heldState) verifyMapping() {
	other := workload.MustGet(os.OpenFile(h.getPath(1, "mapped"), os.O_RDWR, 0))
	defer other.Close()
	value := make([]byte, 8)
	workload.MustGet(other.ReadAt(value, 0))
	require.Equal(h.t, h.storeCount, binary.BigEndian.Uint64(value), "a store to the mapping was lost")
	workload.MustGet(other.WriteAt([]byte("replaced"), 0))
	require.Equal(h.t, "replaced", string(h.mapping.Load()), "the mapping is stale")
	h.storeCount++
	h.mapping.Store(binary.BigEndian.AppendUint64(nil, h.storeCount))
}

func (h *heldState) verify() {
	h.verifyMapping()
	for family, lock := range lockFunctions {
		other := h.openLockFile(1, family)
		require.ErrorIs(h.t, lock(other.Fd()), unix.EAGAIN, "lock %d was lost", family)
		require.NoError(h.t, other.Close())
		workload.MustGet(h.locked[family].WriteString("x")) // it fails without the lock
	}
	h.unlinked.AppendAndVerify([]byte("more"))
	h.advanceListing()
	require.Equal(h.t, h.rest, h.listFromOffset(), "a directory offset changed its meaning")
}

func (h *heldState) release() {
	h.verify()
	for h.advanceListing() {
	}
	require.Len(h.t, h.listed, listedFileCount, "the directory stream missed names")
	require.NoError(h.t, h.directory.Close())
	h.mapping.Close()
	require.NoError(h.t, unix.Close(h.unlinked.Descriptor))
	for family, lock := range lockFunctions {
		require.NoError(h.t, h.locked[family].Close())
		other := h.openLockFile(1, family)
		workload.WaitUntil(h.t, stateTimeout, "the lock is free", func() bool { return lock(other.Fd()) == nil })
		require.NoError(h.t, other.Close())
	}
}
