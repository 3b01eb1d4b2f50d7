package workload

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"
)

// jobVariable, if set in the environment, makes the test binary run as a job.
const jobVariable = "NELFS_TEST_JOB"

// The files that jobs share.
const (
	lockName    = "lock"
	counterName = "counter"
	logName     = "log"
)

// jobResult is what a job's calls were acknowledged to have done.
type jobResult struct {
	Iterations, Increments int
	Outputs                []fileVersion // by iteration
}

// fileVersion is what a build tool compares to tell whether a file has changed.
type fileVersion struct {
	Inode      uint64
	ModifyTime int64
}

func getFileVersion(path string) fileVersion {
	var stat unix.Stat_t
	MustSucceed(unix.Stat(path, &stat))
	return fileVersion{stat.Ino, stat.Mtim.Nano()}
}

// job is a process that uses files as build tools do. Every call has exactly one
// right result, which a lost or repeated call changes. It makes raw system
// calls, because package os would repeat interrupted and short ones.
type job struct {
	name string
	// directory and otherDirectory are the same directory on two mounts.
	directory, otherDirectory string
	log                       int // a descriptor of logName
	// Both are unlinked. The first is held throughout, the second for one iteration.
	permanentFile, temporaryFile *UnlinkedFile
	jobResult
}

// runJobProcess panics at the first wrong result. After SIGTERM it prints a jobResult.
func runJobProcess(name, directory, otherDirectory string) {
	ctx, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	j := &job{name: name, directory: directory, otherDirectory: otherDirectory}
	j.log = MustGet(unix.Open(j.getPath(logName), unix.O_WRONLY|unix.O_APPEND, 0))
	j.permanentFile, j.temporaryFile = j.createUnlinkedFile(), j.createUnlinkedFile()
	MustSucceed(unix.Mkdir(j.getPath(name), 0o755))
	for ; ctx.Err() == nil; j.Iterations++ {
		j.incrementCounterIfUnlocked()
		writeOnce(j.log, formatLogRecord(name, j.Iterations))
		j.publishOutput()
		j.useUnlinkedFiles()
	}
	MustSucceed(unix.Close(j.log))
	MustSucceed(json.NewEncoder(os.Stdout).Encode(j.jobResult))
}

func (j *job) getPath(elements ...string) string {
	return filepath.Join(j.directory, filepath.Join(elements...))
}

// incrementCounterIfUnlocked replaces the counter under an O_EXCL lock file.
func (j *job) incrementCounterIfUnlocked() {
	lock, err := unix.Open(j.getPath(lockName), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o644)
	if err == unix.EEXIST {
		MustGet(strconv.Atoi(ReadFile(j.getPath(counterName)))) // It is never missing or partial.
		return
	}
	MustSucceed(err)
	value := MustGet(strconv.Atoi(ReadFile(j.getPath(counterName))))
	CreateFile(j.getPath("counter.new"), strconv.Itoa(value+1))
	MustSucceed(unix.Rename(j.getPath("counter.new"), j.getPath(counterName)))
	MustSucceed(unix.Unlink(j.getPath(lockName)))
	MustSucceed(unix.Close(lock))
	j.Increments++
}

// publishOutput leaves exactly one file, NAME/ITERATION, that holds ITERATION.
func (j *job) publishOutput() {
	iteration := strconv.Itoa(j.Iterations)
	scratch := j.getPath(j.name, "scratch")
	MustSucceed(unix.Mkdir(scratch, 0o755))
	CreateFile(scratch+"/output", iteration)
	j.Outputs = append(j.Outputs, getFileVersion(scratch+"/output"))
	CreateFile(scratch+"/other", "other")
	MustSucceed(unix.Link(scratch+"/output", scratch+"/link"))
	MustSucceed(unix.Renameat2(unix.AT_FDCWD, scratch+"/link", unix.AT_FDCWD, scratch+"/other", unix.RENAME_EXCHANGE))
	MustSucceed(unix.Rename(scratch+"/other", j.getPath(j.name, iteration)))
	MustSucceed(unix.Unlink(scratch + "/link"))
	MustSucceed(unix.Unlink(scratch + "/output"))
	MustSucceed(unix.Rmdir(scratch))
}

func (j *job) useUnlinkedFiles() {
	size := 1000
	if rand.N(16) == 0 {
		size = 2500_000 // three FUSE requests
	}
	j.permanentFile.AppendAndVerify([]byte{byte(j.Iterations)})
	j.temporaryFile.AppendAndVerify(bytes.Repeat([]byte{byte(j.Iterations) | 1}, size))
	MustSucceed(unix.Close(j.temporaryFile.Descriptor))
	j.temporaryFile = j.createUnlinkedFile()
}

// UnlinkedFile is an open file without a name, and its expected content.
type UnlinkedFile struct {
	Descriptor int
	content    []byte
}

func (j *job) createUnlinkedFile() *UnlinkedFile {
	return CreateUnlinkedFile(j.directory, j.otherDirectory, j.name+".unlinked")
}

// CreateUnlinkedFile opens a file on one mount and unlinks it through another.
func CreateUnlinkedFile(directory, otherDirectory, name string) *UnlinkedFile {
	file := &UnlinkedFile{content: []byte(name)}
	file.Descriptor = MustGet(unix.Open(filepath.Join(directory, name), unix.O_RDWR|unix.O_CREAT|unix.O_EXCL|unix.O_APPEND|unix.O_CLOEXEC, 0o600))
	writeOnce(file.Descriptor, file.content)
	MustSucceed(unix.Unlink(filepath.Join(otherDirectory, name)))
	return file
}

// AppendAndVerify panics unless the file then has exactly the bytes that were written.
func (f *UnlinkedFile) AppendAndVerify(data []byte) {
	writeOnce(f.Descriptor, data)
	f.content = append(f.content, data...)
	var stat unix.Stat_t
	MustSucceed(unix.Fstat(f.Descriptor, &stat))
	content := make([]byte, len(f.content)+1)
	content = content[:MustGet(unix.Pread(f.Descriptor, content, 0))]
	if stat.Nlink != 0 || stat.Size != int64(len(f.content)) || !bytes.Equal(content, f.content) {
		panic(fmt.Sprintf("the unlinked file has st_nlink %d, st_size %d and %d readable bytes; expected the %d bytes written",
			stat.Nlink, stat.Size, len(content), len(f.content)))
	}
}

// formatLogRecord returns a line of up to three pages that starts with name.
func formatLogRecord(name string, iteration int) []byte {
	word := fmt.Appendf(nil, "%s %d ", name, iteration)
	return append(bytes.Repeat(word, 1+iteration*iteration%1000), '\n')
}

// CreateFile panics if path exists.
func CreateFile(path, content string) {
	descriptor := MustGet(unix.Open(path, unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o644))
	writeOnce(descriptor, []byte(content))
	MustSucceed(unix.Close(descriptor))
}

// ReadFile returns the content of a small file.
func ReadFile(path string) string {
	descriptor := MustGet(unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0))
	content := make([]byte, 64)
	length := MustGet(unix.Read(descriptor, content))
	MustSucceed(unix.Close(descriptor))
	return string(content[:length])
}

func writeOnce(descriptor int, data []byte) {
	if length := MustGet(unix.Write(descriptor, data)); length != len(data) {
		panic(fmt.Sprintf("wrote %d of %d bytes", length, len(data)))
	}
}

// MustSucceed panics on an error. The stack trace identifies the call.
func MustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// MustGet is MustSucceed for a call with a result.
func MustGet[T any](value T, err error) T {
	MustSucceed(err)
	return value
}
