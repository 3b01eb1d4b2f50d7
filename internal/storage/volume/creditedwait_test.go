package volume

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// noticeRecorder is a Detacher that always has room.
type noticeRecorder chan *protocol.Reply

func (noticeRecorder) ReserveWait(*fscall.Call) bool { return true }

func (r noticeRecorder) SendNotice(notice *protocol.Reply) { r <- notice }

func TestWaitForAReplayIsCredited(t *testing.T) {
	v := openTestVolume(t, func(options *Options) { options.ReplayTimeout = time.Hour })
	const writer = 1
	file, notices, result := createEmptyFile(t, v), make(noticeRecorder, 1), make(chan error)
	v.state.Marks.ReplayRecord(math.MaxInt64, &record.Record{Mark: &record.Mark{File: file, Session: writer}})
	v.state.Marks.AwaitReplays()
	call := &fscall.Call{Request: &protocol.Request{Op: protocol.OpLookup}, BeforeClientWait: func() {}, Detacher: notices}
	call.BeginWork(v.progress)
	defer call.EndWork()
	go func() { result <- v.view.WaitForReplay(call, file) }()
	notice := <-notices
	v.state.Marks.EndReplay(writer)
	require.NoError(t, <-result)
	require.Equal(t, protocol.StatusWaiting, notice.Status)
	require.EqualValues(t, protocol.CreditedWait, notice.Count)
}
