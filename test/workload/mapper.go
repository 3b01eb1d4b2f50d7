package workload

import (
	"encoding/gob"
	"errors"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mapperVariable has the path that a child of StartMapper maps.
const mapperVariable = "NELFS_TEST_MAPPED_FILE"

// Mapper is a process with a shared, writable mapping of a whole file. A test that has
// proxies needs it: a page fault or munmap can hold the address space's lock while it
// waits for the server, and so stop the proxies that carry its request.
type Mapper struct {
	t        *testing.T
	process  *Process
	input    io.Closer
	requests *gob.Encoder
	replies  *gob.Decoder
}

// StartMapper maps path in a new process, which keeps no descriptor of it.
func StartMapper(t *testing.T, path string) *Mapper {
	command := exec.Command(os.Args[0])
	command.Env = append(os.Environ(), mapperVariable+"="+path)
	input, output := MustGet(command.StdinPipe()), MustGet(command.StdoutPipe())
	m := &Mapper{t: t, process: StartProcess(t, command), input: input, requests: gob.NewEncoder(input), replies: gob.NewDecoder(output)}
	m.readReply() // which follows the mmap
	return m
}

// Load returns the content of the mapping.
func (m *Mapper) Load() []byte { return m.sendRequest(nil) }

// Store copies data, which must not be empty, to the start of the mapping.
func (m *Mapper) Store(data []byte) { m.sendRequest(data) }

func (m *Mapper) sendRequest(stored []byte) []byte {
	_ = m.requests.Encode(stored) // if the process has exited, readReply fails too
	return m.readReply()
}

func (m *Mapper) readReply() (loaded []byte) {
	if m.replies.Decode(&loaded) != nil {
		m.Close()
		m.t.Fatal("the mapping's process exited early")
	}
	return loaded
}

// Close unmaps the file, and requires that the process succeeds.
func (m *Mapper) Close() {
	_ = m.input.Close() // Wait has closed it if the process has exited
	<-m.process.Exited
	require.NoError(m.t, m.process.Err, "the mapping's process:\n%s", &m.process.stderr)
}

func runMapper(path string) {
	file := MustGet(os.OpenFile(path, os.O_RDWR, 0))
	mapping := MustGet(unix.Mmap(int(file.Fd()), 0, int(MustGet(file.Stat()).Size()), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED))
	MustSucceed(file.Close())
	requests, replies := gob.NewDecoder(os.Stdin), gob.NewEncoder(os.Stdout)
	MustSucceed(replies.Encode([]byte{}))
	for {
		var stored, loaded []byte
		err := requests.Decode(&stored)
		if errors.Is(err, io.EOF) {
			break
		}
		MustSucceed(err)
		if len(stored) > 0 {
			MustSucceed(CopyInKernel(mapping, stored))
		} else {
			loaded = make([]byte, len(mapping))
			MustSucceed(CopyInKernel(loaded, mapping))
		}
		MustSucceed(replies.Encode(loaded))
	}
	MustSucceed(unix.Munmap(mapping))
}
