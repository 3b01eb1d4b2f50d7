package record

import (
	"encoding/hex"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

var testFile = protocol.FileID{Inode: 12, Generation: 34}

// storedUses has each kind of record as the code wrote it that had a lock family or a type of its own for each.
var storedUses = map[string]Use{
	"00000000000000010c2239030100feffffffffffffffff01feffffffffffffffff01000000000000000000000000": {UseExecution, testFile, 57, false},
	"00000000000000010c2239030000feffffffffffffffff01feffffffffffffffff01000000000000000000000000": {UseExecution, testFile, 57, true},
	"00000000000000010c2239040100fcffffffffffffffff01fcffffffffffffffff01000000000000000000000000": {UseWriting, testFile, 57, false},
	"00000000000000010c2239040000fcffffffffffffffff01fcffffffffffffffff01000000000000000000000000": {UseWriting, testFile, 57, true},
	"00000000000000010c2239050100faffffffffffffffff01faffffffffffffffff01000000000000000000000000": {UseStaleSize, testFile, 57, false},
	"00000000000000010c2239050000faffffffffffffffff01faffffffffffffffff01000000000000000000000000": {UseStaleSize, testFile, 57, true},
	"00000000000000010c2239060100faffffffffffffffff01faffffffffffffffff01000000000000000000000000": {UseStaleLocation, testFile, 57, false},
	"00000000000000010c2239060000faffffffffffffffff01faffffffffffffffff01000000000000000000000000": {UseStaleLocation, testFile, 57, true},
	"0000000000000000010c223900000000000000000000":                                                 {UsePages, testFile, 57, false},
	"0000000000000000010c220000000000000000000000":                                                 {UsePages, testFile, 0, true},
	"0000000000000000010c220200000000000000000000":                                                 {UseLostPages, testFile, 0, false},
	"0000000000000000010c220400000000000000000000":                                                 {UseLostPages, testFile, 0, true},
}

func TestUsesKeepTheirStoredForm(t *testing.T) {
	for stored, use := range storedUses {
		data := codec.Append(nil, &Record{Use: &use})
		require.Equal(t, stored, hex.EncodeToString(data))
		decoded, err := Decode(1, data)
		require.NoError(t, err)
		require.Equal(t, &Record{Use: &use}, decoded)
	}
}

func TestCheckpointSeparatesLocksFromUses(t *testing.T) {
	lock := filelock.Held{File: testFile, Session: 57, Lock: protocol.Lock{Family: protocol.FlockLock, Type: protocol.WriteLock}}
	original := FileStates{Locks: []filelock.Held{lock}, Uses: slices.Collect(maps.Values(storedUses))}
	var decoded FileStates
	require.NoError(t, codec.Decode(codec.Append(nil, &original), &decoded))
	require.Equal(t, original.Locks, decoded.Locks)
	require.ElementsMatch(t, original.Uses, decoded.Uses)
}
