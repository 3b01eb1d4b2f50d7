package tree

import "golang.org/x/sys/unix"

// GrowFile extends the file of fd with allocated blocks, up to maxSize bytes or until the disk is full.
func GrowFile(fd int, maxSize int64) {
	const minStep = 4096
	var status unix.Stat_t
	if unix.Fstat(fd, &status) != nil {
		return
	}
	for size, step := status.Size, maxSize; size < maxSize && step >= minStep; {
		step = min(step, maxSize-size)
		if unix.Fallocate(fd, 0, size, step) == nil {
			size += step
		} else {
			step /= 2
		}
	}
}
