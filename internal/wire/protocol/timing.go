package protocol

import (
	"time"

	"nelmark.example/nelfs/internal/wire/codec"
)

// Timing divides the time from a request's arrival to its reply. A server sends it for a request with IsTimed.
type Timing struct {
	// Server is the time in which the server computed, or the request waited in its queues.
	Server time.Duration
	// Disk is the time in which the call slept for the disk, the log, the standby, or another call on its files.
	Disk time.Duration
	// Wait is the time in which it waited for a client: for a recall, a lock, or the parts of its own large write.
	Wait time.Duration
}

// GetTotal returns the sum of the parts.
func (t Timing) GetTotal() time.Duration { return t.Server + t.Disk + t.Wait }

// Code implements codec.Message.
func (t *Timing) Code(c *codec.Codec) {
	codec.Signed(c, &t.Server)
	codec.Signed(c, &t.Disk)
	codec.Signed(c, &t.Wait)
}
