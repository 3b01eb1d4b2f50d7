package acceptor

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// descriptorReserve is how many descriptors connections leave to running calls,
// the logs and the peers. It is at most half of the process's limit.
const descriptorReserve = 8192

// limitLogInterval is the least time between two log lines about the connection limit.
const limitLogInterval = time.Minute

// readDescriptorLimit returns the process's limit, and the reserve within it.
func readDescriptorLimit() (total, reserve int64) {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // fails only for an invalid resource
	return int64(limit.Cur), int64(min(descriptorReserve, limit.Cur/2))
}

func readConnectionLimit() int64 {
	total, reserve := readDescriptorLimit()
	return total - reserve
}

// IsNearLimit reports whether the connections have seven eighths of their descriptors.
func (a *Acceptor) IsNearLimit() bool { return a.socketCount.Load() > readConnectionLimit()/8*7 }

// GetWaitingDescriptorLimit returns the part of the reserve for the mutations of all volumes that wait for a standby without a token.
var GetWaitingDescriptorLimit = sync.OnceValue(func() int64 {
	_, reserve := readDescriptorLimit()
	return reserve / 2
})

// waitForConnectionSlot leaves new connections in the kernel's accept queue while
// they would take descriptors that calls need. nextLog belongs to the caller's loop.
func (a *Acceptor) waitForConnectionSlot(nextLog *time.Time) {
	for a.socketCount.Load() >= readConnectionLimit() && a.ctx.Err() == nil {
		if time.Now().After(*nextLog) {
			*nextLog = time.Now().Add(limitLogInterval)
			a.options.Logger.Error("new connections wait, since the others take all descriptors that calls do not need",
				"connection_count", a.socketCount.Load(), "remedy", "raise the server's LimitNOFILE")
		}
		time.Sleep(acceptRetryPeriod)
	}
}
