// Package protocol defines the messages that clients and servers exchange.
// docs/design/protocol.md describes the conversation; this package has no I/O.
package protocol

import "time"

// A client speaks Version. A server serves every version from MinVersion to
// Version, so servers are upgraded before workstations.
const (
	Version    = 2
	MinVersion = 2
)

// IsSupportedVersion reports whether a server serves clients of that version.
func IsSupportedVersion(version uint32) bool { return MinVersion <= version && version <= Version }

// Limits on lengths and counts. A decoder refuses anything larger.
const (
	MaxDataSize     = 1 << 20 // bytes in Request.Data or Reply.Data
	MaxWriteSize    = 1 << 31 // bytes in one staged write
	MaxFrameSize    = MaxDataSize + 768<<10
	MaxPathSize     = 4096
	MaxNameSize     = 255 // an attribute, volume or mount name
	MaxGroupCount   = 65536
	MaxHoldsPerCall = 8192

	// SlotCount is the number of mutations that a session may have in flight.
	SlotCount = 64
	// MaxCallCount is the number of calls, lock waits aside, that the server
	// accepts on one connection before it stops reading.
	MaxCallCount = 256
	// MaxLockWaitCount is the number of lock waits on one connection.
	MaxLockWaitCount = 4096
)

// PageLease is how long a client may keep pages after sending a call that the
// server answered. A server waits somewhat longer for a silent client.
const PageLease = 3 * time.Second
