// Package memdisk is an in-memory disk for tests of code that uses package wal.
// It tracks which sectors are durable, so that a test can see what a power loss
// at any instant would leave.
package memdisk

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/storage/wal"
)

// SectorSize is the unit that a power loss keeps or drops as a whole.
const SectorSize = 512

// CrashMode says what a power loss does to writes that were not synced.
type CrashMode int

// The crash modes.
const (
	DropUnsynced CrashMode = iota
	KeepUnsynced
	// TearUnsynced keeps a random subset of the sectors, regardless of the order
	// in which they were written.
	TearUnsynced
)

// CrashModes lists every CrashMode.
var CrashModes = []CrashMode{DropUnsynced, KeepUnsynced, TearUnsynced}

func (m CrashMode) String() string {
	return [...]string{"drop", "keep", "tear"}[m]
}

// Operation names a method of a file that changes the disk.
type Operation string

// The operations that Disk.Intercept sees.
const (
	Write Operation = "write"
	Sync  Operation = "sync"
)

// Disk is a set of sparse files. The zero value is an empty disk. It is safe
// for concurrent use.
type Disk struct {
	// Intercept, if set, runs before each write and sync, without any lock. An
	// error fails the operation, which then has no effect.
	Intercept func(operation Operation, path string) error

	mutex sync.Mutex // guards files and their contents
	files map[string]*file
}

type sector = [SectorSize]byte

// contents is a sparse file. Sectors are immutable, and shared between copies.
type contents struct {
	sectors map[int64]*sector // a missing sector is zero
	size    int64
}

type sectorWrite struct {
	index int64
	data  *sector // nil for zeros
}

func (c *contents) applyWrite(write sectorWrite) {
	if write.data == nil {
		delete(c.sectors, write.index)
	} else {
		c.sectors[write.index] = write.data
	}
	c.size = max(c.size, (write.index+1)*SectorSize)
}

func (c *contents) clone() contents {
	return contents{maps.Clone(c.sectors), c.size}
}

type file struct {
	disk             *Disk
	path             string
	visible, durable contents // visible is durable with unsynced applied
	unsynced         []sectorWrite
}

// OpenFile is a value for wal.Options.OpenFile. It creates a missing file.
func (d *Disk) OpenFile(path string) (wal.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.files[path] == nil {
		d.addFile(path, contents{sectors: map[int64]*sector{}})
	}
	return d.files[path], nil
}

func (d *Disk) addFile(path string, durable contents) {
	if d.files == nil {
		d.files = map[string]*file{}
	}
	d.files[path] = &file{disk: d, path: path, visible: durable.clone(), durable: durable}
}

// Crash returns the disk that a power loss at this instant would leave, and
// does not change d. Only TearUnsynced uses random.
func (d *Disk) Crash(mode CrashMode, random *rand.Rand) *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	keptShare := 0.0
	if mode == TearUnsynced {
		keptShare = random.Float64()
	}
	result := &Disk{}
	for _, path := range slices.Sorted(maps.Keys(d.files)) {
		surviving := d.files[path].durable.clone()
		for _, write := range d.files[path].unsynced {
			if mode == KeepUnsynced || mode == TearUnsynced && random.Float64() < keptShare {
				surviving.applyWrite(write)
			}
		}
		result.addFile(path, surviving)
	}
	return result
}

// Clone returns the disk that the death of the process at this instant would
// leave: unsynced writes are visible, and a later Crash can still lose them.
func (d *Disk) Clone() *Disk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	result := &Disk{files: map[string]*file{}}
	for path, f := range d.files {
		result.files[path] = &file{result, path, f.visible.clone(), f.durable.clone(), slices.Clone(f.unsynced)}
	}
	return result
}

func (f *file) intercept(operation Operation) error {
	if f.disk.Intercept == nil {
		return nil
	}
	return f.disk.Intercept(operation, f.path)
}

// ReadAt requires whole sectors.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	clear(data)
	for count := 0; count < len(data); count += SectorSize {
		if offset+int64(count) >= f.visible.size {
			return count, io.EOF
		}
		if stored := f.visible.sectors[(offset+int64(count))/SectorSize]; stored != nil {
			copy(data[count:], stored[:])
		}
	}
	return len(data), nil
}

// WriteAt requires whole sectors.
func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.intercept(Write); err != nil {
		return 0, err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for count := 0; count < len(data); count += SectorSize {
		write := sectorWrite{index: (offset + int64(count)) / SectorSize}
		if source := (*sector)(data[count:]); *source != (sector{}) {
			write.data = new(*source)
		}
		f.visible.applyWrite(write)
		f.unsynced = append(f.unsynced, write)
	}
	return len(data), nil
}

func (f *file) Sync() error {
	if err := f.intercept(Sync); err != nil {
		return err
	}
	f.disk.mutex.Lock()
	defer f.disk.mutex.Unlock()
	for _, write := range f.unsynced {
		f.durable.applyWrite(write)
	}
	f.unsynced = nil
	return nil
}

func (f *file) Close() error { return nil }
