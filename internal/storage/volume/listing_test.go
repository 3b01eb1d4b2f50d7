package volume

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// openDirectory is a directory that one session has opened.
type openDirectory struct {
	t      testing.TB
	call   func(protocol.Request) *protocol.Reply
	node   protocol.Node
	handle *protocol.Handle
}

// createDirectory fills a new directory behind the volume's back, with hard links for speed.
func (v *testVolume) createDirectory(name string, entryCount int) {
	path := filepath.Join(v.options.ExportDirectory, name)
	require.NoError(v.t, os.Mkdir(path, 0o755))
	for index := range entryCount {
		entry := filepath.Join(path, fmt.Sprintf("frame-%07d.exr", index))
		if index%50000 == 0 {
			require.NoError(v.t, os.WriteFile(entry, nil, 0o644))
		} else {
			require.NoError(v.t, os.Link(filepath.Join(path, fmt.Sprintf("frame-%07d.exr", index-index%50000)), entry))
		}
	}
}

func (v *testVolume) openDirectory(path string) *openDirectory {
	call := v.connectAs(protocol.Credentials{})
	reply := call(protocol.Request{Op: protocol.OpOpen, OpenFlags: unix.O_DIRECTORY, Target: protocol.Location{Path: path}})
	require.NoError(v.t, reply.GetError())
	return &openDirectory{v.t, call, reply.GetLastEntry().Node, reply.Handle}
}

func (d *openDirectory) read(offset, length uint64) []protocol.DirectoryEntry {
	reply := d.call(protocol.Request{Op: protocol.OpReadDirectory, Target: protocol.Location{Base: d.node}, Handle: d.handle, Offset: offset, Length: length})
	if reply.Errno != 0 {
		d.t.Errorf("readdir at offset %d: %v", offset, reply.Errno)
	}
	return reply.Listing
}

// readBatches yields each reply from offset on.
func (d *openDirectory) readBatches(offset, length uint64) func(func([]protocol.DirectoryEntry) bool) {
	return func(yield func([]protocol.DirectoryEntry) bool) {
		for batch := d.read(offset, length); len(batch) > 0 && yield(batch); {
			batch = d.read(batch[len(batch)-1].NextOffset, length)
		}
	}
}

func (d *openDirectory) readAll(offset, length uint64) []protocol.DirectoryEntry {
	return slices.Concat(slices.Collect(d.readBatches(offset, length))...)
}

func (d *openDirectory) unlink(name string) {
	assert.NoError(d.t, d.call(protocol.Request{Op: protocol.OpUnlink, Target: protocol.Location{Base: d.node, Path: name}}).GetError())
}

// removeAll starts again after each batch, like os.RemoveAll.
func (d *openDirectory) removeAll(length uint64) {
	for batch := d.read(0, length); len(batch) > 2; batch = d.read(0, length) {
		for _, entry := range batch[2:] {
			d.unlink(entry.Name)
		}
	}
}

// changeRandomName makes a mutation, which may fail, of names that start with "changing".
func (d *openDirectory) changeRandomName(other *openDirectory) {
	draw := func(d *openDirectory) protocol.Location {
		index := rand.IntN(40)
		return protocol.Location{Base: d.node, Path: fmt.Sprint("changing", strings.Repeat("-", index*6), index)}
	}
	destination := draw([]*openDirectory{d, other}[rand.IntN(2)])
	requests := []protocol.Request{
		{Op: protocol.OpCreate, OpenFlags: unix.O_CREAT, Mode: 0o644},
		{Op: protocol.OpMakeNode, Mode: unix.S_IFDIR | 0o755},
		{Op: protocol.OpMakeNode, Mode: unix.S_IFLNK, Data: []byte("target")},
		{Op: protocol.OpLink, Destination: &destination},
		{Op: protocol.OpRename, Destination: &destination},
		{Op: protocol.OpRename, Destination: &destination, Mode: unix.RENAME_EXCHANGE},
		{Op: protocol.OpUnlink},
		{Op: protocol.OpRemoveDirectory},
	}
	request := requests[rand.IntN(len(requests))]
	request.Target = draw(d)
	d.call(request)
}

func listNames(entries []protocol.DirectoryEntry) (names []string) {
	for _, entry := range entries {
		names = append(names, entry.Name)
	}
	return names
}

func describeEntries(entries []protocol.DirectoryEntry) (descriptions []string) {
	for _, entry := range entries {
		descriptions = append(descriptions, fmt.Sprint(entry.Name, " ", entry.Inode, " ", entry.Type))
	}
	return slices.Sorted(slices.Values(descriptions))
}

// requireBackingEntries compares a listing with the backing file system's.
func (v *testVolume) requireBackingEntries(d *openDirectory, length uint64) {
	file, err := v.tree.OpenFile(d.node.ID, unix.O_RDONLY)
	require.NoError(v.t, err)
	defer file.Close()
	var expected []protocol.DirectoryEntry
	for offset := uint64(0); ; offset = expected[len(expected)-1].NextOffset {
		batch, err := file.ReadDirectory(offset, 4096)
		require.NoError(v.t, err)
		if len(batch) == 0 {
			break
		}
		expected = append(expected, batch...)
	}
	entries := d.readAll(0, length)
	require.Equal(v.t, []string{".", ".."}, listNames(entries[:2]))
	require.Equal(v.t, describeEntries(expected), describeEntries(entries))
}

// runListingCases runs test on a directory that needs no state, one that is cached whole, and one that exceeds the cache.
func runListingCases(t *testing.T, test func(t *testing.T, v *testVolume, entryCount int)) {
	for name, sizes := range map[string][2]int{"small": {30, 0}, "cached": {1000, 0}, "windows": {1000, 20 << 10}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := openTestVolume(t, func(options *Options) { options.ListingCapacity = int64(sizes[1]) })
			v.createDirectory("first", sizes[0])
			v.createDirectory("second", sizes[0])
			test(t, v, sizes[0])
		})
	}
}

func TestEveryOffsetResumesTheListing(t *testing.T) {
	runListingCases(t, func(t *testing.T, v *testVolume, entryCount int) {
		first, second := v.openDirectory("first"), v.openDirectory("second")
		for _, length := range []uint64{0, 100, 4096, protocol.MaxDataSize} {
			v.requireBackingEntries(first, length)
		}
		entries := first.readAll(0, 4096)
		require.Len(t, entries, entryCount+2)
		for _, index := range rand.Perm(len(entries)) {
			// An offset depends on nothing but the name, so it is valid in a copy of the directory.
			batch := second.read(entries[index].NextOffset, 200)
			require.Equal(t, index == len(entries)-1, len(batch) == 0)
			require.Equal(t, listNames(entries[index+1:][:len(batch)]), listNames(batch))
		}
		if entryCount < 100 {
			require.Zero(t, v.listings.ReadStatistics().DirectoryCount)
		}
	})
}

func TestListingShowsEachMutation(t *testing.T) {
	runListingCases(t, func(_ *testing.T, v *testVolume, _ int) {
		directories := []*openDirectory{v.openDirectory("first"), v.openDirectory("second")}
		for step := range 40 {
			for range 4 {
				directories[step%2].changeRandomName(directories[1-step%2])
			}
			v.requireBackingEntries(directories[rand.IntN(2)], 4096)
		}
		move := protocol.Request{Op: protocol.OpRename, Target: protocol.Location{Path: "first"}, Destination: &protocol.Location{Path: "second/moved"}}
		require.NoError(v.t, directories[0].call(move).GetError())
		v.requireBackingEntries(directories[0], 4096)
	})
}

func TestUnchangedNamesAreListedOnceAmongChanges(t *testing.T) {
	runListingCases(t, func(t *testing.T, v *testVolume, entryCount int) {
		var isDone atomic.Bool
		var writers, readers sync.WaitGroup
		for range 4 {
			first, second := v.openDirectory("first"), v.openDirectory("second")
			writers.Go(func() {
				for !isDone.Load() {
					first.changeRandomName(second)
					v.listings.Sweep()
				}
			})
			reader := v.openDirectory("first")
			readers.Go(func() {
				for range 5 {
					names := listNames(reader.readAll(0, 1024))
					assert.Len(t, slices.Compact(slices.Sorted(slices.Values(names))), len(names), "a name was repeated")
					assert.Len(t, slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "frame") }), entryCount)
				}
			})
		}
		readers.Wait()
		isDone.Store(true)
		writers.Wait()
		v.requireBackingEntries(v.openDirectory("first"), 4096)
	})
}

func TestOffsetsSurviveRemovalsAndEviction(t *testing.T) {
	runListingCases(t, func(t *testing.T, v *testVolume, _ int) {
		d := v.openDirectory("first")
		entries := d.readAll(0, 4096)
		middle := len(entries) / 2
		for _, entry := range entries[middle-5 : middle+5] {
			d.unlink(entry.Name)
		}
		require.Equal(t, listNames(entries[middle+5:]), listNames(d.readAll(entries[middle].NextOffset, 4096)))

		v.listings.ForgetDirectory(d.node.ID)
		require.Equal(t, listNames(entries[middle+5:]), listNames(v.openDirectory("first").readAll(entries[middle].NextOffset, 4096)))
	})
}

func TestRemovalWhileListingScansOnce(t *testing.T) {
	v := openTestVolume(t)
	v.createDirectory("first", 1000)
	d := v.openDirectory("first")
	d.removeAll(1024)
	require.Equal(t, 1, v.listings.ReadStatistics().ScanCount)
	require.NoError(t, d.call(protocol.Request{Op: protocol.OpRemoveDirectory, Target: protocol.Location{Path: "first"}}).GetError())
	require.Zero(t, v.listings.ReadStatistics().DirectoryCount)
}

// Eight listings need four times the capacity. Eviction of whole listings would scan for each of 1,600 replies.
func TestConcurrentListingsShareTheCache(t *testing.T) { synctest.Test(t, checkCacheSharing) }

func checkCacheSharing(t *testing.T) {
	const directoryCount, entryCount = 8, 5000
	const cachedNameSize = 40 + len("frame-0000000.exr")
	const capacity = int64(directoryCount * entryCount * cachedNameSize / 4)
	v := openTestVolume(t, func(options *Options) { options.ListingCapacity = capacity })
	var directories [directoryCount]*openDirectory
	var offsets [directoryCount]uint64
	for index := range directories {
		v.createDirectory(fmt.Sprint(index), entryCount)
		directories[index] = v.openDirectory(fmt.Sprint(index))
	}
	listedCount := 0
	for slices.Min(offsets[:]) < math.MaxInt64 {
		for index, d := range directories {
			if batch := d.read(offsets[index], 1200); len(batch) > 0 {
				offsets[index], listedCount = batch[len(batch)-1].NextOffset, listedCount+len(batch)
			}
			require.LessOrEqual(t, v.listings.ReadStatistics().Size, capacity)
		}
	}
	require.Equal(t, directoryCount*(entryCount+2), listedCount)
	scanCount := v.listings.ReadStatistics().ScanCount
	require.Less(t, scanCount, 12*directoryCount)
	t.Logf("%d scans", scanCount)
}

func BenchmarkListing(b *testing.B) {
	for _, entryCount := range []int{3, 20, 100, 1000, 100_000, 1_000_000} {
		b.Run(fmt.Sprint(entryCount), func(b *testing.B) {
			v := openTestVolume(b)
			v.createDirectory("first", entryCount)
			d, start := v.openDirectory("first"), readCPUTime()
			for b.Loop() {
				v.listings.ForgetDirectory(d.node.ID)
				listedCount := 0
				for batch := range d.readBatches(0, 32<<10) {
					listedCount += len(batch)
				}
				if listedCount != entryCount+2 {
					b.Fatalf("listed %d entries", listedCount)
				}
			}
			b.ReportMetric(float64(readCPUTime()-start)/float64(b.N), "cpu-ns/op")
		})
	}
}

func BenchmarkRemovalWhileListing(b *testing.B) {
	for _, entryCount := range []int{100_000, 1_000_000} {
		b.Run(fmt.Sprint(entryCount), func(b *testing.B) {
			v := openTestVolume(b)
			for round := 0; b.Loop(); round++ {
				v.createDirectory(fmt.Sprint(round), entryCount)
				d, start := v.openDirectory(fmt.Sprint(round)), readCPUTime()
				d.removeAll(32 << 10)
				b.ReportMetric(float64(readCPUTime()-start)/float64(entryCount), "cpu-ns/name")
			}
		})
	}
}
