package protocol

import "nelmark.example/nelfs/internal/wire/codec"

// LockType is the state that a Lock requests for its range.
type LockType uint8

// The lock types.
const (
	Unlock LockType = iota
	ReadLock
	WriteLock
)

// LockFamily is the system call that a Lock came from.
type LockFamily uint8

// The lock families.
const (
	PosixLock    LockFamily = iota
	OpenFileLock            // conflicts with PosixLock; no deadlock detection
	FlockLock               // independent of the other two; covers the whole file
)

// Lock is an advisory lock on the bytes from Start to End inclusive.
type Lock struct {
	Family     LockFamily
	Type       LockType
	Owner      uint64 // chosen by the client; unique within its session
	Start, End uint64
	PID        uint32 // reported to other owners; otherwise unused
}

// Code implements codec.Message.
func (l *Lock) Code(c *codec.Codec) {
	codec.Unsigned(c, &l.Family)
	codec.Unsigned(c, &l.Type)
	codec.Unsigned(c, &l.Owner)
	codec.Unsigned(c, &l.Start)
	codec.Unsigned(c, &l.End)
	codec.Unsigned(c, &l.PID)
}
