package server

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A mutation of "file" runs for 40 s, so its client has reported a failure when the other client calls.
func TestOverdueMutationBlocksCallsThatCouldMissIt(t *testing.T) {
	for name, testCase := range map[string]struct {
		request          protocol.Request
		blocksOtherFiles bool
		expectedSize     uint64
	}{
		"write":      {request: protocol.Request{Op: protocol.OpWrite, Data: []byte("late")}, expectedSize: 4},
		"truncation": {request: protocol.Request{Op: protocol.OpSetAttributes, Change: &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 9}}, expectedSize: 9},
		"chmod":      {request: protocol.Request{Op: protocol.OpSetAttributes, Change: &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o600}}, blocksOtherFiles: true},
	} {
		t.Run(name, func(t *testing.T) {
			var isArmed atomic.Bool
			onStep := func(name string) error {
				if name == "intent-logged" && isArmed.Swap(false) {
					time.Sleep(40 * time.Second)
				}
				return nil
			}
			runWithSteps(t, onStep, func(t *testing.T, s *Server) {
				writer, other := startMount(t, s, "writer"), startMount(t, s, "other")
				defer writer.Close()
				defer other.Close()
				file, request := writer.openFile("file"), testCase.request
				other.openFile("other")
				request.Target.Base, request.Handle = file.GetLastEntry().Node, file.Handle
				if testCase.blocksOtherFiles { // only a change of data takes a handle
					request.Handle = nil
				}
				isArmed.Store(true)
				_, err := writer.Call(&request)
				require.ErrorIs(t, err, unix.ETIMEDOUT)

				start := time.Now()
				assert.Zero(t, other.call(protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: "other"}}))
				assert.Equal(t, testCase.blocksOtherFiles, time.Since(start) > time.Second)
				reply, err := other.Call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: "file"}})
				require.NoError(t, err)
				require.Equal(t, testCase.expectedSize, reply.GetLastEntry().Attributes.Size)
			})
		})
	}
}
