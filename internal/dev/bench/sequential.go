package bench

import (
	"errors"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/bare"
)

// The cases in this file generate and compare their data outside the timed phases, because
// a pause between calls would hide write-behind and read-ahead work.

// transfer describes a measurement whose operation is 1 MiB, whatever the size of its calls.
type transfer struct {
	size, callSize int
	isWrite        bool
}

// getRoofline returns the least time for 1 MiB: the local directory's for a write,
// and for a read that of bare TLS exchanges of the call's size on one connection.
func (t transfer) getRoofline(localRate float64) (time.Duration, error) {
	if t.isWrite {
		return time.Duration(float64(time.Second) / localRate), nil
	}
	replySize := min(t.callSize, mebibyte)
	exchangeTime, err := bare.MeasureLoopback(replySize, 200)
	return exchangeTime * time.Duration(mebibyte/replySize), err
}

func runSequential(w *workspace) error {
	name, data := w.generateName(), w.generateData(w.SequentialMiB*mebibyte)
	if err := w.timeWrites("-write", name, data, mebibyte); err != nil {
		return err
	}
	return w.timeReads("-read", name, data, mebibyte)
}

func runLargeFile(w *workspace) error {
	name, data := w.generateName(), w.generateData(w.SequentialMiB*mebibyte)
	if err := w.timeWrites("-write-16m", name, data, 16*mebibyte); err != nil {
		return err
	}
	return errors.Join(w.timeReads("-read-64k", name, data, 64<<10), w.timeReads("-read-16m", name, data, 16*mebibyte), w.timeFirstScan(name, data))
}

// timeTransfer includes the open and the close in the rate. The latencies are of single calls.
func (w *workspace) timeTransfer(suffix, name string, flags int, kind transfer, use func(measured *measurement, descriptor int) error) error {
	measured, start := w.addMeasurement(suffix), time.Now()
	defer func() { measured.transfer, measured.elapsed = kind, time.Since(start) }()
	return w.useFile(name, flags, func(descriptor int) error { return use(measured, descriptor) })
}

func (w *workspace) timeBlocks(measured *measurement, blocks []byte, blockSize int, use func(block []byte) error) error {
	for block := range slices.Chunk(blocks, blockSize) {
		if err := errors.Join(measured.timeOperation(func() error { return use(block) }), w.ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (w *workspace) timeWrites(suffix, name string, data []byte, callSize int) error {
	err := w.timeTransfer(suffix, name, createFlags, transfer{len(data), callSize, true}, func(measured *measurement, descriptor int) error {
		err := w.timeBlocks(measured, data, callSize, func(block []byte) error { return transferAll(w.calls.write, descriptor, block) })
		return errors.Join(err, w.calls.fsync(descriptor))
	})
	return errors.Join(err, w.checkSize(name, len(data)))
}

func (w *workspace) timeReads(suffix, name string, expected []byte, callSize int) error {
	buffer := slices.Repeat([]byte{0xff}, len(expected)) // takes its page faults before the timed reads
	err := w.timeTransfer(suffix, name, unix.O_RDONLY, transfer{len(expected), callSize, false}, func(measured *measurement, descriptor int) error {
		return w.timeBlocks(measured, buffer, callSize, func(block []byte) error { return transferAll(w.calls.read, descriptor, block) })
	})
	if err != nil {
		return err
	}
	return compareData(buffer, expected)
}

// timeFirstScan loads one byte of each page of a new mapping.
func (w *workspace) timeFirstScan(name string, expected []byte) error {
	var mapping []byte
	loaded := make([]byte, 0, len(expected)/os.Getpagesize())
	err := w.timeTransfer("-map", name, unix.O_RDONLY, transfer{len(expected), mebibyte, false}, func(measured *measurement, descriptor int) (err error) {
		mapping, err = unix.Mmap(descriptor, 0, len(expected), unix.PROT_READ, unix.MAP_PRIVATE)
		if err != nil {
			return os.NewSyscallError("mmap", err)
		}
		return w.timeBlocks(measured, mapping, mebibyte, func(block []byte) error {
			for page := range slices.Chunk(block, os.Getpagesize()) {
				loaded = append(loaded, page[0])
			}
			return nil
		})
	})
	if mapping == nil {
		return err
	}
	return errors.Join(err, compareData(mapping, expected), unix.Munmap(mapping))
}
