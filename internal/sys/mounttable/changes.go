package mounttable

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/spin"
)

// ChangeCounter notices each mount, unmount and remount in this process's mount namespace. It is safe for concurrent use.
type ChangeCounter struct {
	mu      spin.Mutex // held from the poll, which consumes the event, until count has it
	watcher *Watcher
	count   uint64
}

// NewChangeCounter returns a ChangeCounter of the table at path, which the caller must close.
func NewChangeCounter(path string) (*ChangeCounter, error) {
	watcher, err := openWatcher(path)
	if err != nil {
		return nil, err
	}
	return &ChangeCounter{watcher: watcher}, nil
}

// Close accepts nil.
func (c *ChangeCounter) Close() {
	if c != nil {
		c.watcher.Close()
	}
}

// ReadCount returns a number that differs from each earlier result if the table has changed since. For nil it is zero.
func (c *ChangeCounter) ReadCount() uint64 {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if readyCount, err := unix.Poll(c.watcher.table[:], 0); readyCount != 0 || err != nil {
		c.count++
	}
	return c.count
}
