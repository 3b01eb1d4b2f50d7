package treewatch

import (
	"maps"
	"sync"
	"time"
)

// Report is the latest change that another process made in a tree, or else Error.
type Report struct {
	Time      time.Time
	Directory string // relative to the export directory
	PID       int32  // zero outside the server's PID namespace
	Command   string // empty if the process had already exited
	Error     string // why changes cannot be noticed
}

// Reports has each volume's latest Report. It outlives the Watches, which end
// whenever a volume is reopened. The zero value is empty.
type Reports struct {
	mu       sync.Mutex
	byVolume map[string]Report
}

// Store replaces the Report of the named volume.
func (r *Reports) Store(volume string, report Report) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.byVolume == nil {
		r.byVolume = map[string]Report{}
	}
	r.byVolume[volume] = report
}

// List returns the Reports by volume name.
func (r *Reports) List() map[string]Report {
	r.mu.Lock()
	defer r.mu.Unlock()
	return maps.Clone(r.byVolume)
}
