package cache

import (
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/membuffer"
	"nelmark.example/nelfs/internal/sys/monotime"
)

// The entries take at most a quarter of the memory, which leaves the rest to the page cache of the server's
// own volumes. They shrink while less than an eighth of the machine's memory is available.
const (
	limitDivisor, reserveDivisor = 4, 8
	sweepInterval                = 5 * time.Second
)

func readMachineMemorySize() int64 {
	var info unix.Sysinfo_t
	_ = unix.Sysinfo(&info) // fails only for an invalid address
	return int64(info.Totalram) * int64(info.Unit)
}

func readDefaultMemoryLimit() int64 {
	return int64(min(uint64(readMachineMemorySize()), membuffer.ReadMemoryLimit())) / limitDivisor
}

// computeSizeLimit returns the size at which entries that now take usedSize would leave the reserve available.
func computeSizeLimit(usedSize, availableSize, machineSize int64) int64 {
	return usedSize + availableSize - machineSize/reserveDivisor
}

func (s *Server) updateSizeLimit() {
	s.store.SetSizeLimit(computeSizeLimit(s.store.GetSize(), int64(membuffer.ReadAvailableSize()), readMachineMemorySize()))
}

func (s *Server) manageMemory() {
	for hadEntries := false; sleep(s.ctx, monotime.UntilNextTick(sweepInterval)); {
		usedSize := s.store.GetSize()
		if usedSize > 0 || hadEntries {
			s.updateSizeLimit()
			s.store.Sweep(monotime.Now())
		}
		hadEntries = usedSize > 0
	}
}
