package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// startSlowRead sends a read with flags, whose reply needs a minute to pass relay. finish ends the throttling, and waits for it.
func (m *trunkedMount) startSlowRead(relay *replyRelay, flags protocol.Flags) (finish func()) {
	require.Zero(m.t, m.callFile(m.file, protocol.Request{Op: protocol.OpWrite, Offset: protocol.MaxDataSize, Data: []byte("x")}))
	relay.isThrottled.Store(true)
	done := m.startCall(protocol.Request{Op: protocol.OpRead, Flags: flags, Mode: protocol.ReadPart, Length: protocol.MaxDataSize})
	return func() {
		relay.isThrottled.Store(false)
		<-done
	}
}

func TestSlowReplyOnMainConnectionPostponesTimeouts(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		defer m.startSlowRead(&m.main, exclusiveRead.Flags)()
		expectedCredit := m.GetTimeouts().GetProgress().Credit + 3*time.Second
		require.Eventually(t, func() bool { return m.GetTimeouts().GetProgress().Credit > expectedCredit }, 24*time.Second, 10*time.Millisecond)
		require.EqualValues(t, 1, m.main.dialCount.Load())
	})
}

func TestSlowReplyOnSecondaryConnectionIsNotLost(t *testing.T) {
	runWithSecondary(t, nil, func(m *trunkedMount) {
		main := m.getMainConnection()
		defer m.startSlowRead(&m.secondary, 0)()
		for range 11 { // more reports than a secondary connection may lack heartbeats for
			lastReport := main.lastReport.Load()
			require.Eventually(t, func() bool { return main.lastReport.Load() != lastReport || main.ctx.Err() != nil }, time.Minute, 10*time.Millisecond)
		}
		require.NoError(t, main.ctx.Err(), "the client has closed its main connection")
	})
}
