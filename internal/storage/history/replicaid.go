package history

import (
	"crypto/rand"
	"encoding/binary"
)

// MakeRandomID returns a number other than zero.
func MakeRandomID() uint64 {
	var id [8]byte
	_, _ = rand.Read(id[:])
	return binary.BigEndian.Uint64(id[:]) | 1<<63
}

// shortSaltFlag is set in each replica ID that release 1c02a8f has made, whose salt had 32 bits.
const shortSaltFlag = 1 << 63

// MakeReplicaID returns a number whose upper half is not zero, and that lacks shortSaltFlag.
func MakeReplicaID() uint64 { return MakeRandomID() >> 1 }

// GetSalt returns the salt of the file IDs that a replica issues.
func GetSalt(replicaID uint64) uint64 {
	if replicaID&shortSaltFlag != 0 {
		return uint64(uint32(replicaID))
	}
	return replicaID
}
