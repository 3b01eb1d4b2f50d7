package client

import (
	"bytes"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestPageReadThatOutlivesLeaseIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var readCount byte
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			if request.Op != protocol.OpRead {
				return nil
			}
			readCount++
			if readCount == 1 {
				time.Sleep(protocol.PageLease) // pings wait too
			}
			return &protocol.Reply{Granted: protocol.HoldPages, GrantedFile: protocol.FileID{Inode: 1}, Data: []byte{readCount}}
		})
		reply, err := c.Call(&protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache})
		require.NoError(t, err)
		require.Equal(t, []byte{2}, reply.Data)
	})
}

// readPagesSlowly makes a page read whose replies take delays and have versions, which are also their data. It returns the requests' lengths.
func readPagesSlowly(t *testing.T, delays []time.Duration, versions []byte) (reply *protocol.Reply, lengths []uint64, err error) {
	synctest.Test(t, func(t *testing.T) {
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			index := len(lengths)
			lengths = append(lengths, request.Length)
			time.Sleep(delays[index])
			return &protocol.Reply{
				Granted: protocol.HoldPages, GrantedFile: protocol.FileID{Inode: 1},
				Offset: uint64(versions[index]), Data: []byte{versions[index]}[:request.Length],
			}
		})
		reply, err = c.Call(&protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache, Length: 1})
	})
	return reply, lengths, err
}

func TestLatePageReadIsConfirmedWithoutItsData(t *testing.T) {
	reply, lengths, err := readPagesSlowly(t, []time.Duration{protocol.PageLease, protocol.PageLease, 0}, []byte{1, 1, 1})
	require.NoError(t, err)
	require.Equal(t, []byte{1}, reply.Data)
	require.Equal(t, []uint64{1, 0, 0}, lengths)
}

func TestLatePageReadOfChangedFileIsFetchedAgain(t *testing.T) {
	reply, lengths, err := readPagesSlowly(t, []time.Duration{protocol.PageLease, 0, 0}, []byte{1, 3, 3})
	require.NoError(t, err)
	require.Equal(t, []byte{3}, reply.Data)
	require.Equal(t, []uint64{1, 0, 1}, lengths)
}

func TestPageReadFailsIfEveryReplyIsLate(t *testing.T) {
	const replyCount = 12
	delays := append(slices.Repeat([]time.Duration{pageLeaseTime + time.Millisecond}, replyCount), 0)
	_, lengths, err := readPagesSlowly(t, delays, bytes.Repeat([]byte{1}, len(delays)))
	require.ErrorIs(t, err, unix.ETIMEDOUT)
	require.Len(t, lengths, replyCount)
}

func TestAbandonedPageReadKeepsNoHold(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tags := make(chan uint64, 1)
		c := startClient(t, func(request *protocol.Request) *protocol.Reply {
			tags <- request.Tag
			return nil
		})
		_, err := c.Call(&protocol.Request{Op: protocol.OpRead, Flags: protocol.FlagPageCache, Target: protocol.Location{Base: mappedFile}})
		require.ErrorIs(t, err, unix.ETIMEDOUT)
		c.acceptMainFrame(c.connection, &protocol.Reply{Tag: <-tags, Granted: protocol.HoldPages, GrantedFile: mappedFile.ID})
		c.mu.Lock()
		defer c.mu.Unlock()
		require.Empty(t, c.holds.ListPageFiles())
		require.Equal(t, []protocol.Hold{{File: mappedFile.ID, Kind: protocol.HoldPages, Count: 1}}, c.holds.TakeRequests(true)[0].Holds)
	})
}
