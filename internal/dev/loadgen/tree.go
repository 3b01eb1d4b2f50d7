package loadgen

import (
	"encoding/binary"
	"errors"
	"os"
	"path"
	"path/filepath"
	"strconv"

	"golang.org/x/sync/errgroup"
)

const filesPerDirectory = 1000

// Tree is a set of files at depth 8 whose sizes and contents follow from their
// indexes, so that any answer can be checked without storing anything. Under
// Zipf traffic a lower index is more popular, which makes one directory hot.
type Tree struct {
	Name      string // of the top directory
	FileCount int
	// The first DataFileCount files start with DataSize bytes of data, a multiple
	// of 16. All other bytes are holes, so that millions of files fit on a small disk.
	DataFileCount, DataSize int
}

// NewWorkingSet returns the tree that the mixes read: 16 KiB from each file.
func NewWorkingSet(fileCount int) *Tree {
	return &Tree{Name: "working-set", FileCount: fileCount, DataFileCount: 10_000, DataSize: 16 << 10}
}

// GetPath returns a file's path relative to the volume's root.
func (t *Tree) GetPath(index int) string {
	return t.Name + "/show/sequence/shot/assets/published/" + strconv.Itoa(index/filesPerDirectory) + "/" + strconv.Itoa(index)
}

// outputDirectoryCount directories are for the mutations of a PolledFleet.
const outputDirectoryCount = 256

func (t *Tree) getOutputPath(clientIndex int) string {
	return t.Name + "-output/" + strconv.Itoa(clientIndex%outputDirectoryCount)
}

// CreateOutputDirectories adds to Create what a PolledFleet needs.
func (t *Tree) CreateOutputDirectories(exportDirectory string) (err error) {
	for index := 0; err == nil && index < outputDirectoryCount; index++ {
		err = createWritableDirectory(filepath.Join(exportDirectory, t.getOutputPath(index)))
	}
	return err
}

func createWritableDirectory(path string) error {
	return errors.Join(os.MkdirAll(path, 0o755), os.Chmod(path, 0o777))
}

// getSize differs for every file, so that attributes identify the file.
func (t *Tree) getSize(index int) uint64 { return uint64(t.DataSize + index) }

// getWord returns the eight bytes of a file at offset.
func (t *Tree) getWord(index, offset int) uint64 {
	if index >= t.DataFileCount {
		return 0
	}
	return uint64(index+1)<<32 | uint64(offset)
}

func (t *Tree) generateData(index int) (data []byte) {
	for offset := 0; offset < t.DataSize; offset += 8 {
		data = binary.LittleEndian.AppendUint64(data, t.getWord(index, offset))
	}
	return data
}

// isData reports whether data is the first DataSize bytes of a file. It does not allocate.
func (t *Tree) isData(index int, data []byte) bool {
	if len(data) != t.DataSize {
		return false
	}
	order, expected, difference := binary.LittleEndian, t.getWord(index, 0), uint64(0)
	for step := t.getWord(index, 8) - expected; len(data) >= 16; data, expected = data[16:], expected+2*step {
		difference |= (order.Uint64(data) ^ expected) | (order.Uint64(data[8:]) ^ (expected + step))
	}
	return difference == 0
}

// Create writes the tree directly into exportDirectory, whose server must not be running.
func (t *Tree) Create(exportDirectory string) error {
	var group errgroup.Group
	group.SetLimit(8)
	for first := 0; first < t.FileCount; first += filesPerDirectory {
		group.Go(func() error {
			directory := filepath.Join(exportDirectory, path.Dir(t.GetPath(first)))
			err := createWritableDirectory(directory) // any user may unlink
			for index := first; err == nil && index < min(first+filesPerDirectory, t.FileCount); index++ {
				err = t.createFile(exportDirectory, index)
			}
			return err
		})
	}
	return group.Wait()
}

func (t *Tree) createFile(exportDirectory string, index int) error {
	file, err := os.Create(filepath.Join(exportDirectory, t.GetPath(index)))
	if err != nil {
		return err
	}
	if index < t.DataFileCount {
		_, err = file.Write(t.generateData(index))
	}
	return errors.Join(err, file.Truncate(int64(t.getSize(index))), file.Close())
}
