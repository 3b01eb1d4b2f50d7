package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

// fileCalls are all the calls that the cases time or check, so that another
// path to the file system can be substituted. The os package is unsuitable: its
// open adds fcntl and epoll_ctl calls.
type fileCalls struct {
	stat     func(directory int, path string, attributes *unix.Stat_t, flags int) error
	open     func(directory int, path string, flags int, mode uint32) (int, error)
	read     func(descriptor int, buffer []byte) (int, error)
	write    func(descriptor int, data []byte) (int, error)
	fsync    func(descriptor int) error
	close    func(descriptor int) error
	rename   func(oldDirectory int, oldPath string, newDirectory int, newPath string) error
	unlink   func(directory int, path string, flags int) error
	getdents func(descriptor int, buffer []byte) (int, error)
}

var systemCalls = fileCalls{
	unix.Fstatat, unix.Openat, unix.Read, unix.Write, unix.Fsync, unix.Close, unix.Renameat, unix.Unlinkat, unix.Getdents,
}

// workspace is the temporary directory of one run of one case. Paths are
// relative to its descriptor, so their depth does not depend on its location.
type workspace struct {
	Options
	ctx           context.Context
	calls         fileCalls
	path          string
	toolDirectory string // on a local disk
	descriptor    int
	source        *rand.ChaCha8
	measurements  []*measurement
	readBuffer    []byte // reused by checkContent: an allocation would double a local read's time
}

func runInWorkspace(ctx context.Context, options Options, calls fileCalls, parent string, seed uint64, run func(*workspace) error) (_ []*measurement, err error) {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	w := &workspace{Options: options, ctx: ctx, calls: calls, source: rand.NewChaCha8(key)}
	if w.path, err = os.MkdirTemp(parent, "nelfs-bench-"); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(w.path)) }()
	if w.toolDirectory, err = os.MkdirTemp("", "nelfs-bench-"); err != nil {
		return nil, err
	}
	defer os.RemoveAll(w.toolDirectory)
	if w.descriptor, err = unix.Open(w.path, unix.O_PATH|unix.O_CLOEXEC, 0); err != nil {
		return nil, fmt.Errorf("open %s: %w", w.path, err)
	}
	defer unix.Close(w.descriptor)
	err = run(w)
	return w.measurements, err
}

// measurement collects the latencies of one kind of operation.
type measurement struct {
	suffix    string // appended to the case's name
	latencies histogram.Histogram
	// elapsed is the divisor of the rate: the sum of the latencies, unless the case sets it.
	elapsed  time.Duration
	serial   OperationCounts // of a job on nelfs
	transfer transfer
}

func (w *workspace) addMeasurement(suffix string) *measurement {
	added := &measurement{suffix: suffix}
	w.measurements = append(w.measurements, added)
	return added
}

func (m *measurement) timeOperation(operation func() error) error {
	start := time.Now()
	err := operation()
	m.addLatency(time.Since(start))
	return err
}

func (m *measurement) addLatency(latency time.Duration) {
	m.latencies.Record(latency)
	m.elapsed += latency
}

func (m *measurement) summarize() Sample {
	summary := m.latencies.Summarize()
	operationCount := cmp.Or(float64(m.transfer.size)/mebibyte, float64(summary.Count))
	return Sample{summary, operationCount / m.elapsed.Seconds(), m.serial, m.transfer}
}

// repeatStep calls step at least once, and until w.Duration has passed.
func (w *workspace) repeatStep(step func() error) error {
	for start := time.Now(); ; {
		if err := errors.Join(step(), w.ctx.Err()); err != nil || time.Since(start) >= w.Duration {
			return err
		}
	}
}

func (w *workspace) generateData(size int) []byte {
	data := make([]byte, size)
	_, _ = w.source.Read(data) // ChaCha8.Read never fails
	return data
}

// newZipf returns a generator of indexes below w.FileCount, for one goroutine.
func (w *workspace) newZipf() *rand.Zipf {
	return rand.NewZipf(rand.New(rand.NewPCG(w.source.Uint64(), 0)), 1.01, 1, uint64(w.FileCount-1))
}

// useFile opens path, calls use and closes the descriptor.
func (w *workspace) useFile(path string, flags int, use func(descriptor int) error) error {
	descriptor, err := w.calls.open(w.descriptor, path, flags|unix.O_CLOEXEC, 0o644)
	if err != nil {
		return &os.PathError{Op: "open", Path: path, Err: err} // timed by failed-open, so not formatted here
	}
	if err := errors.Join(use(descriptor), w.calls.close(descriptor)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

const createFlags = unix.O_WRONLY | unix.O_CREAT | unix.O_EXCL

func (w *workspace) createFile(path string, data []byte) error {
	return w.useFile(path, createFlags, func(descriptor int) error { return transferAll(w.calls.write, descriptor, data) })
}

// transferAll makes one read or write call, which must cover the whole buffer.
func transferAll(transfer func(int, []byte) (int, error), descriptor int, buffer []byte) error {
	count, err := transfer(descriptor, buffer)
	if err == nil && count != len(buffer) {
		return fmt.Errorf("%w: transferred %d bytes, expected %d", errWrongAnswer, count, len(buffer))
	}
	return err
}

var errWrongAnswer = errors.New("wrong answer")

// checkContent makes one open, one read and one close. The read also proves
// that the file ends where expected does.
func (w *workspace) checkContent(path string, expected []byte) error {
	w.readBuffer = slices.Grow(w.readBuffer, len(expected)+1)
	buffer := w.readBuffer[:len(expected)+1]
	return w.useFile(path, unix.O_RDONLY, func(descriptor int) error {
		count, err := w.calls.read(descriptor, buffer)
		if err != nil {
			return err
		}
		return compareData(buffer[:count], expected)
	})
}

func compareData(actual, expected []byte) error {
	if !bytes.Equal(actual, expected) {
		return fmt.Errorf("%w: the %d bytes read differ from the %d bytes written", errWrongAnswer, len(actual), len(expected))
	}
	return nil
}

func (w *workspace) checkSize(path string, expectedSize int) error {
	var attributes unix.Stat_t
	if err := w.calls.stat(w.descriptor, path, &attributes, 0); err != nil {
		return fmt.Errorf("stat %s: %w", path, err)
	}
	if attributes.Mode&unix.S_IFMT != unix.S_IFREG || attributes.Size != int64(expectedSize) {
		return fmt.Errorf("%w: stat %s gave mode %#o and size %d, expected a regular file of size %d",
			errWrongAnswer, path, attributes.Mode, attributes.Size, expectedSize)
	}
	return nil
}

func (w *workspace) checkAbsent(path string) error {
	if err := w.useFile(path, unix.O_RDONLY, func(int) error { return nil }); !errors.Is(err, unix.ENOENT) {
		return errors.Join(fmt.Errorf("%w: open %s did not fail with ENOENT", errWrongAnswer, path), err)
	}
	return nil
}
