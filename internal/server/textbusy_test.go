package server

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// slowPageKernel answers a drain at once. Its DropPages takes dropDuration, which delays the end of a reassertion.
type slowPageKernel struct{ dropDuration time.Duration }

func (k slowPageKernel) EvictFiles([]protocol.FileID) {}
func (k slowPageKernel) DropPages([]protocol.FileID)  { time.Sleep(k.dropDuration) }
func (k slowPageKernel) DrainReleases()               {}

// The release of a closed program is lost with its connection, whose holds count until the reassertion ends.
func TestTextBusyCheckWaitsForReassertion(t *testing.T) {
	target := protocol.Location{Path: "file"}
	execution := protocol.Request{Op: protocol.OpOpen, Flags: protocol.FlagExecute, Target: target}
	writing := protocol.Request{Op: protocol.OpOpen, OpenFlags: unix.O_WRONLY, Target: target}
	truncation := protocol.Request{Op: protocol.OpSetAttributes, Target: target, Change: &protocol.AttributeChange{Mask: protocol.ChangeSize}}
	for name, c := range map[string]struct {
		held, conflicting protocol.Request
		released          protocol.HoldSet
		dropDuration      time.Duration
		expected          unix.Errno
	}{
		"execution after close": {writing, execution, protocol.HoldWrite, time.Second, 0},
		"open after exit":       {execution, writing, protocol.HoldExecute, time.Second, 0},
		"truncation after exit": {execution, truncation, protocol.HoldExecute, time.Second, 0},
		"file is still open":    {writing, execution, 0, time.Second, unix.ETXTBSY},
		"reassertion times out": {writing, execution, protocol.HoldWrite, time.Minute, unix.ETXTBSY},
	} {
		t.Run(name, func(t *testing.T) {
			runWithServer(t, func(t *testing.T, s *Server) {
				holder, other := startMount(t, s, "holder"), startMount(t, s, "other")
				defer time.Sleep(c.dropDuration)
				defer holder.Close()
				defer other.Close()
				holder.SetKernel(slowPageKernel{c.dropDuration})
				require.Zero(t, other.call(protocol.Request{
					Op: protocol.OpSetAttributes, Target: target, Change: &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: 0o755},
				}))
				lookup, err := other.Call(&protocol.Request{Op: protocol.OpOpen, Target: target})
				require.NoError(t, err)
				require.Zero(t, holder.call(c.held))
				holder.Suspend()
				holder.Release(lookup.GetLastEntry().Node.ID, c.released)
				holder.DropInheritedPages([]protocol.FileID{{Inode: 1}}, false)
				holder.Resume()
				synctest.Wait()
				start := time.Now()
				require.Equal(t, c.expected, other.call(c.conflicting))
				require.LessOrEqual(t, time.Since(start), min(c.dropDuration, recall.AnswerTimeout))
			})
		})
	}
}
