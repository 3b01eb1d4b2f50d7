package readdir

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/internal/dev/loopimage"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/tree"
)

// fixture is a tree whose root has names.
type fixture struct {
	*Lister
	t     *testing.T
	path  string
	names []string
}

func newFixture(t *testing.T, fileSystem string, nameCount int) *fixture {
	directory := t.TempDir()
	image := loopimage.Image{Path: filepath.Join(directory, "image"), Mountpoint: filepath.Join(directory, "disk"), FileSystem: fileSystem}
	require.NoError(t, image.Format(512<<20))
	require.NoError(t, image.Mount())
	t.Cleanup(func() { require.NoError(t, image.Unmount()) })
	f := &fixture{t: t, path: filepath.Join(image.Mountpoint, "export")}
	require.NoError(t, os.Mkdir(f.path, 0o755))
	source := filepath.Join(image.Mountpoint, "file")
	require.NoError(t, os.WriteFile(source, nil, 0o644))
	for index := range nameCount {
		f.names = append(f.names, fmt.Sprintf("%0200d", index))
		require.NoError(t, os.Link(source, filepath.Join(f.path, f.names[index])))
	}
	opened, err := tree.Open(f.path)
	require.NoError(t, err)
	t.Cleanup(opened.Close)
	f.Lister = NewLister(opened, nil, new(progress.Tracker), [16]byte{}, 64<<20)
	return f
}

// listNames returns the sorted names of a whole listing. receive is that of ScanDirectory.
func (f *fixture) listNames(receive func(<-chan struct{})) (names []string) {
	directory, err := f.tree.OpenFile(f.tree.Root, unix.O_RDONLY)
	require.NoError(f.t, errors.Join(err, directory.Stat()))
	defer directory.Close()
	for request := (&Request{Offset: firstNameOffset, Size: 4096}); request.Offset < endOffset; {
		entries, err := f.ReadEntries(directory, request)
		if errors.Is(err, ErrNeedsScan) {
			require.NoError(f.t, f.ScanDirectory(directory.ID, request, receive))
			continue
		}
		require.NoError(f.t, err)
		for _, entry := range entries {
			names, request = append(names, entry.Name), &Request{Offset: entry.NextOffset, Size: request.Size}
		}
	}
	return slices.Sorted(slices.Values(names))
}

func TestScanInRangesFindsEachNameOnceAndIsProgress(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := newFixture(t, fileSystem, maxRangeCount*minRangeSize/200)
			f.progress.AddCall()
			f.progress.ReadProgressTime(time.Second)
			require.Zero(t, f.progress.ReadProgressTime(2*time.Second))
			require.Equal(t, f.names, f.listNames(nil))
			require.Equal(t, 2*time.Second, f.progress.ReadProgressTime(3*time.Second))
			require.Equal(t, 1, f.ReadStatistics().ScanCount)
		})
	}
}

func TestNameThatChangesDuringAScanIsLookedUp(t *testing.T) {
	f := newFixture(t, "ext4", 100)
	listing := f.add(f.tree.Root)
	scan, _ := listing.beginScan(&Request{nameOffset: firstNameOffset}, 0, 4)
	var scanned []listedName
	require.NoError(t, f.scanRanges(f.tree.Root, 0, func(names []listedName) {
		for _, listed := range names {
			listed.name = strings.Clone(listed.name)
			scanned = append(scanned, listed)
		}
	}))
	require.NoError(t, os.Rename(filepath.Join(f.path, f.names[0]), filepath.Join(f.path, "renamed")))
	f.ExpireName(f.tree.Root, f.names[0])
	f.ExpireName(f.tree.Root, "renamed")
	f.Sweep()
	for _, listed := range scanned {
		scan.window.put(listed)
	}
	listing.endScan(0, true)
	require.Equal(t, append(f.names[1:], "renamed"), f.listNames(nil))
	require.Zero(t, f.ReadStatistics().ScanCount)
}

func TestConcurrentListingsWaitForOneScan(t *testing.T) {
	const listerCount = 8
	f := newFixture(t, "ext4", 2000)
	for range maxLargeScanCount {
		<-largeScanTokens
	}
	var waiters, listers sync.WaitGroup
	waiters.Add(listerCount)
	for range listerCount {
		listers.Go(func() {
			assert.Equal(t, f.names, f.listNames(func(done <-chan struct{}) {
				waiters.Done()
				<-done
			}))
		})
	}
	waiters.Wait()
	for range maxLargeScanCount {
		largeScanTokens <- struct{}{}
	}
	listers.Wait()
	require.Equal(t, 1, f.ReadStatistics().ScanCount)
}

func TestWindowEqualsAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w, expected := newWindow(firstNameOffset, endOffset, rapid.Uint64Range(1, 5).Draw(t, "segmentCount")), map[string]listedName{}
		makeName := func(index uint64) listedName { // pairs of names collide
			return listedName{offset: firstNameOffset + index/2*0x9e3779b97f4a7c15>>2, inode: index, name: fmt.Sprint(index)}
		}
		listFrom := func(offset uint64) (names []listedName) {
			w.listNames(offset, func(listed listedName) bool {
				names = append(names, listed)
				return true
			})
			return names
		}
		for range 6 {
			first := rapid.Uint64Range(0, maxSegmentNameCount).Draw(t, "first")
			for index := range rapid.SampledFrom([]uint64{1, 30, 3 * maxSegmentNameCount / 2}).Draw(t, "count") {
				listed := makeName(first + index)
				if w.put(listed); w.contains(listed.offset) {
					expected[listed.name] = listed
				}
			}
			removedCount := rapid.IntRange(0, len(expected)).Draw(t, "removedCount")
			for _, listed := range listFrom(w.getLow())[:removedCount] {
				w.remove(listed)
				delete(expected, listed.name)
			}
			if w.cursor = makeName(first).offset; rapid.Bool().Draw(t, "shrinks") && w.contains(w.cursor) {
				w.shrink(w.size / 2)
				require.True(t, w.contains(w.cursor))
			}
			maps.DeleteFunc(expected, func(_ string, listed listedName) bool { return !w.contains(listed.offset) })
			names, size := listFrom(w.getLow()), int64(0)
			for _, listed := range names {
				size += getNameSize(len(listed.name))
			}
			require.True(t, slices.Equal(slices.SortedFunc(maps.Values(expected), compareListedNames), names))
			require.Equal(t, size, w.size)
			if len(expected) == 0 {
				w = newWindow(firstNameOffset, endOffset, 1)
			}
		}
	})
}
