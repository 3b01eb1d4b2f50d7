package deferral

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
)

// An fsync submits all dirty pages of its file at once, and a write of the log queues behind them: 8 MiB delay it
// by 40 ms on a disk of 200 MiB/s. So payloads are first written back in pieces, of which two are in flight. Their size
// follows from the disk's rate and latency, as a TCP window does. See journal/unlogged-payloads.md.

const (
	// targetQueueTime is how much longer than one piece's latency the pieces in flight may occupy the disk.
	targetQueueTime = 2 * time.Millisecond
	minPieceSize    = 256 << 10
	maxPieceSize    = 4 << 20
)

// filePiece is a range of a file's dirty pages.
type filePiece struct {
	file *tree.File
	tree.Extent
}

func (p filePiece) syncRange(flags int) error {
	return unix.SyncFileRange(p.file.FD, int64(p.Start), int64(p.End-p.Start), flags)
}

// writebackPacer is for one goroutine at a time. Its zero value is ready to use.
type writebackPacer struct{ pieceSize uint64 }

// writeBack returns once the disk has got dirty, which makes nothing durable. It leaves small amounts to the fsync.
func (w *writebackPacer) writeBack(dirty []filePiece) error {
	pieceSize, totalSize := max(w.pieceSize, minPieceSize), uint64(0)
	var pieces []filePiece
	for _, whole := range dirty {
		totalSize += whole.End - whole.Start
		for start := whole.Start; start < whole.End; start += pieceSize {
			pieces = append(pieces, filePiece{whole.file, tree.Extent{Start: start, End: min(start+pieceSize, whole.End)}})
		}
	}
	if totalSize <= 2*minPieceSize {
		return nil
	}
	var latency time.Duration // of the first piece, which queues behind no other
	startTime, startedCount, inFlightSize := time.Now(), 0, uint64(0)
	for index, oldest := range pieces {
		for ; startedCount < len(pieces) && inFlightSize < 2*pieceSize; startedCount++ {
			next := pieces[startedCount]
			if err := next.syncRange(unix.SYNC_FILE_RANGE_WRITE); err != nil {
				return err
			}
			inFlightSize += next.End - next.Start
		}
		if err := oldest.syncRange(unix.SYNC_FILE_RANGE_WAIT_BEFORE); err != nil {
			return err
		}
		if inFlightSize -= oldest.End - oldest.Start; index == 0 {
			latency = time.Since(startTime)
		}
	}
	w.pieceSize = computePieceSize(totalSize, time.Since(startTime), latency)
	return nil
}

// computePieceSize returns half of what the disk writes in latency plus targetQueueTime, if it has written size bytes in duration.
func computePieceSize(size uint64, duration, latency time.Duration) uint64 {
	const alignment = 64 << 10
	window := float64(size) * float64(latency+targetQueueTime) / float64(max(duration, 1))
	return uint64(min(max(window/2, minPieceSize), maxPieceSize)) / alignment * alignment
}
