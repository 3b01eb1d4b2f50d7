package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A loop answers the first two carriers and starts a task for the third. It leaves the others to a goroutine.
func TestCarriedHoldsAreReleasedOnce(t *testing.T) {
	f := startSingleLoop(t)
	holder, _ := f.connectTLS()
	observer := f.connectPipe()
	require.NotZero(t, protocol.Features(holder.requireSuccess(protocol.Request{Op: protocol.OpReassert, Flags: protocol.FlagComplete}).Count)&protocol.FeatureReleases)
	large, forged := makePathRequest(protocol.OpLookup, "show"), makePathRequest(protocol.OpLookup, "show")
	large.Caller.Groups, forged.Target.Base.ID.Inode = slices.Repeat([]uint32{artistGID}, 4096), 1
	for _, carrier := range []protocol.Request{
		{Op: protocol.OpPing}, makePathRequest(protocol.OpLookup, "show"), asRoot(makeChmod("show/shot/other", 0o600)), large, forged,
	} {
		holder.requireSuccess(makePathRequest(protocol.OpOpen, filePath))
		file := holder.requireSuccess(makePathRequest(protocol.OpOpen, filePath)).GrantedFile
		carrier.Holds = []protocol.Hold{{File: file, Kind: protocol.HoldRead, Count: 1}}
		for _, holderCount := range []int{1, 0} {
			holder.makeCall(carrier)
			holder.lastTag--
			holder.makeCall(carrier) // a duplicate
			holder.requireSuccess(protocol.Request{Op: protocol.OpPing})
			require.Len(t, observer.main.link.Account.FindOthers(file, protocol.HoldRead), holderCount, carrier.Op)
		}
	}
}
