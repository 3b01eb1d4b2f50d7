package history

import (
	"fmt"
	"hash/maphash"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// fileID identifies a file of the model by the call that created it. Zero is
// no file.
type fileID int32

type file struct {
	id         fileID
	inode      uint64 // st_ino; 0 until a call has observed it
	modifyTime int64  // 0 until a call has observed it after the last change
	changeTime int64  // likewise
	mode       uint32
	owner      User
	linkCount  uint64
	data       string
	isProgram  bool
}

// workerState is what the kernel holds for one process.
type workerState struct {
	nextStep     int32  // keeps the worker's calls, and their phases, in order
	descriptor   fileID // the open file
	hasLostWrite bool   // through descriptor
	isWritable   bool   // descriptor
	hasLock      bool   // on descriptor
	appendEnd    int    // in blocks, of the last append under the lock
	program      fileID // what the worker's child process runs
	// The remaining fields are zero between calls.
	resolved fileID        // the file that the call's lookup found
	access   programAccess // that the call wants to resolved
	failed   bool          // an earlier phase ended the call
	// isExtending means that the call has extended descriptor from priorBlockCount; see listCachedContents.
	isExtending     bool
	priorBlockCount int
	writeEnd        int // in blocks, of the call's data
}

// state is one partition at one instant. Equal file systems have equal
// representations, which lets the search recognise a state that it has visited.
type state struct {
	entries [pathCount]fileID
	workers []workerState
	files   []file // those with a name or a holder, sorted by id
}

func (s *state) clone() *state {
	return &state{s.entries, slices.Clone(s.workers), slices.Clone(s.files)}
}

func (s *state) equal(other *state) bool {
	return s.entries == other.entries && slices.Equal(s.workers, other.workers) && slices.Equal(s.files, other.files)
}

var hashSeed = maphash.MakeSeed()

func (s *state) hash() uint64 {
	sum := maphash.Comparable(hashSeed, s.entries)
	for _, worker := range s.workers {
		sum = sum*31 + maphash.Comparable(hashSeed, worker)
	}
	for _, file := range s.files {
		sum = sum*31 + maphash.Comparable(hashSeed, file)
	}
	return sum
}

func (s *state) searchFile(id fileID) (int, bool) {
	return slices.BinarySearchFunc(s.files, id, func(f file, id fileID) int { return int(f.id - id) })
}

// getFile returns nil for id 0. The pointer is valid until addFile.
func (s *state) getFile(id fileID) *file {
	if index, found := s.searchFile(id); found {
		return &s.files[index]
	}
	return nil
}

func (s *state) addFile(created file) {
	index, _ := s.searchFile(created.id)
	s.files = slices.Insert(s.files, index, created)
}

// setEntry makes path name the file id, or nothing, and adjusts link counts.
func (s *state) setEntry(path Path, id fileID) {
	if previous := s.getFile(s.entries[path]); previous != nil {
		previous.linkCount--
		previous.changeTime = 0
	}
	if next := s.getFile(id); next != nil {
		next.linkCount++
		next.changeTime = 0
	}
	s.entries[path] = id
	if parent, isName := path.getParent(); isName {
		s.getFile(s.entries[parent]).modifyTime = 0
	}
}

// retireWorker forgets what no other worker can observe. Otherwise each killed
// worker's unknown outcomes would multiply the states until the history ends.
func (s *state) retireWorker(worker *workerState) {
	worker.hasLostWrite, worker.appendEnd = false, 0
	if open := s.getFile(worker.descriptor); open != nil && !worker.hasLock && !open.isProgram {
		worker.descriptor, worker.isWritable = 0, false
	}
}

func (s *state) removeUnreachableFiles() {
	s.files = slices.DeleteFunc(s.files, func(f file) bool {
		return f.linkCount == 0 && !slices.ContainsFunc(s.workers, func(w workerState) bool {
			return w.descriptor == f.id || w.resolved == f.id
		})
	})
}

func (s *state) describe(workerNames []string) string {
	var text strings.Builder
	for _, file := range s.files {
		var holders []string
		for path, id := range s.entries {
			if id == file.id {
				holders = append(holders, Path(path).String())
			}
		}
		for index, worker := range s.workers {
			if worker.descriptor == file.id || worker.resolved == file.id {
				holders = append(holders, workerNames[index])
			}
		}
		fmt.Fprintf(&text, "  %v: %v, %q\n", holders, file.getAttributes(), file.data)
	}
	return text.String()
}

// hasType is false for a nil file.
func (f *file) hasType(fileType uint32) bool {
	return f != nil && f.mode&unix.S_IFMT == fileType
}

// permits reports whether user has all of the R_OK, W_OK and X_OK bits in mask.
func (f *file) permits(user User, mask uint32) bool {
	granted := f.mode
	switch {
	case user.UID == 0:
		return true
	case user.UID == f.owner.UID:
		granted >>= 6
	case user.GID == f.owner.GID:
		granted >>= 3
	}
	return granted&mask == mask
}

func (f *file) getAttributes() Attributes {
	attributes := Attributes{Inode: f.inode, Mode: f.mode, Owner: f.owner, ModifyTime: f.modifyTime, ChangeTime: f.changeTime}
	if !f.hasType(unix.S_IFDIR) {
		attributes.Links = f.linkCount
	}
	if f.hasType(unix.S_IFREG) {
		attributes.Size = int64(len(f.data)) * blockSize
	}
	return attributes
}

// resize truncates the file or pads it with holes.
func (f *file) resize(blockCount int) {
	f.data = (f.data + strings.Repeat(string(holeBlock), max(0, blockCount-len(f.data))))[:blockCount]
	f.modifyTime, f.changeTime = 0, 0
}
