package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/recalls"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// cachingKernel takes a second to drop its pages.
type cachingKernel struct {
	recalls.NoKernel
	hasPages     atomic.Bool
	refreshCount atomic.Int32
}

func (k *cachingKernel) DropPages([]protocol.FileID) {
	time.Sleep(time.Second)
	k.hasPages.Store(false)
}
func (k *cachingKernel) RefreshFiles([]protocol.FileID)           { k.refreshCount.Add(1) }
func (k *cachingKernel) NoteRecalledSize(protocol.FileID, uint64) {}
func (k *cachingKernel) RefreshAll()                              {}

func newTruncation(size uint64) *protocol.Request {
	return &protocol.Request{
		Op: protocol.OpSetAttributes, Target: protocol.Location{Base: mappedFile}, Change: &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: size},
	}
}

func TestTruncationWithUnknownOutcomeDropsPagesBeforeNextChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernel := new(cachingKernel)
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Op == protocol.OpRead {
				return &protocol.Reply{Granted: protocol.HoldPages, GrantedFile: mappedFile.ID}
			} else if request.Change.Size == 0 { // another client has not answered its recall
				return &protocol.Reply{Errno: unix.ETIMEDOUT}
			}
			assert.False(t, kernel.hasPages.Load(), "the extension preceded the drop")
			return new(protocol.Reply)
		})
		c.SetKernel(kernel)
		kernel.hasPages.Store(true)
		for _, request := range []*protocol.Request{{Op: protocol.OpRead}, newTruncation(0), newTruncation(1)} {
			_, err := c.Call(request)
			require.NoError(t, err)
		}
		require.NotZero(t, kernel.refreshCount.Load())
	})
}

func TestAbandonedTruncationIsRefreshedOnceSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		kernel, tags := new(cachingKernel), make(chan uint64, 1)
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			tags <- request.Tag
			return nil
		})
		c.SetKernel(kernel)
		_, err := c.Call(newTruncation(0))
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		synctest.Wait()
		kernel.refreshCount.Store(0)
		c.acceptMainFrame(c.connection, &protocol.Reply{Tag: <-tags})
		require.NoError(t, c.WaitForOverdueRecalls(mappedFile.ID))
		require.NotZero(t, kernel.refreshCount.Load())
	})
}

func TestReplyShowsRetransmission(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isWithheld atomic.Bool
		c := startClient(t, func(*protocol.Request) *protocol.Reply {
			if isWithheld.Swap(false) {
				return nil
			}
			return new(protocol.Reply)
		})
		time.AfterFunc(time.Second, func() { resetConnection(c) })
		for _, expected := range []bool{false, true} {
			isWithheld.Store(expected)
			reply, err := c.Call(&protocol.Request{Op: protocol.OpCreate})
			require.NoError(t, err)
			require.Equal(t, expected, reply.IsRetransmitted())
		}
	})
}

// locatingKernel needs a call, and a second, to find its directories.
type locatingKernel struct {
	cachingKernel
	client    *Client
	isLocated atomic.Bool
}

func (k *locatingKernel) RefreshAll() {
	_, err := k.client.Call(&protocol.Request{Op: protocol.OpLocate})
	time.Sleep(time.Second)
	k.isLocated.Store(err == nil)
}

func TestDirectoriesAreRefreshedAfterLastAbandonedCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tags := make(chan uint64, 2)
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Op == protocol.OpLocate {
				return new(protocol.Reply)
			}
			tags <- request.Tag
			return nil
		})
		kernel := &locatingKernel{client: c}
		c.SetKernel(kernel)
		kernel.RefreshAll()
		for _, op := range []protocol.Op{protocol.OpRename, protocol.OpUnlink} {
			go func() { _, _ = c.Call(&protocol.Request{Op: op}) }()
			synctest.Wait()
		}
		kernel.isLocated.Store(false)
		for range 2 {
			time.Sleep(CallTimeout + time.Second)
			c.acceptMainFrame(c.connection, &protocol.Reply{Tag: <-tags})
		}
		require.NoError(t, c.WaitForOverdueRecalls(mappedFile.ID))
		require.True(t, kernel.isLocated.Load())
	})
}

func TestWriterFailsAfterAppliedWriteTimesOut(t *testing.T) {
	for name, c := range map[string]struct {
		reply    protocol.Reply
		expected error
	}{
		"applied":              {protocol.Reply{Errno: unix.ETIMEDOUT, Count: 1}, unix.EIO},
		"applied and detached": {protocol.Reply{Status: protocol.StatusRecalling, Count: 1}, unix.EIO},
		"not applied":          {protocol.Reply{Errno: unix.ETIMEDOUT}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				writer := startClient(t, func(request *protocol.Request) *protocol.Reply {
					switch request.Op {
					case protocol.OpWrite:
						return new(c.reply)
					case protocol.OpAwaitRecalls:
						return &protocol.Reply{Errno: unix.ETIMEDOUT}
					}
					return new(protocol.Reply)
				}).NewWriter()
				write := &protocol.Request{Op: protocol.OpWrite, Target: protocol.Location{Base: mappedFile}, Data: []byte("x")}
				reply, err := writer.Write(write)
				require.NoError(t, err)
				require.Equal(t, unix.ETIMEDOUT, reply.Errno)
				require.Equal(t, c.expected, writer.Flush(mappedFile, 0, 0))
				require.Equal(t, c.expected, writer.Sync(mappedFile, 0, 0))
				_, err = writer.Write(write)
				require.Equal(t, c.expected, err)
			})
		})
	}
}

func TestDirectoriesAreRefreshedBeforeReplyThatOvertakesAbandonedRename(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Op == protocol.OpRename {
				return nil
			}
			return new(protocol.Reply)
		})
		kernel := &locatingKernel{client: c}
		c.SetKernel(kernel)
		kernel.RefreshAll()
		kernel.isLocated.Store(false)
		_, err := c.Call(&protocol.Request{Op: protocol.OpRename})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		_, err = c.Call(&protocol.Request{Op: protocol.OpLookup})
		require.NoError(t, err)
		require.NoError(t, c.WaitForOverdueRecalls(mappedFile.ID))
		require.True(t, kernel.isLocated.Load())
	})
}
