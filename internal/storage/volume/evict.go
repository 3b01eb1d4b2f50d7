package volume

import (
	"errors"
	"time"

	"nelmark.example/nelfs/internal/state/recall"
	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// reconnectTimeout exceeds the longest pause between a live client's dials.
const reconnectTimeout = 3 * time.Second

// ErrClientAlive is the refusal to evict a client that answers.
var ErrClientAlive = errors.New("the client is alive")

// Evict ends a session before its lease does, with the same effects: its locks
// and unlinked files go, and a client that returns gets a new session. Unless
// isForced, the client must first fail to answer.
func (v *Volume) Evict(evicted *session.Session, isForced bool, administrator string) error {
	if !isForced && v.isAlive(evicted) {
		return ErrClientAlive
	}
	evicted.End() // refuses reconnections too
	evicted.Disconnect()
	// Writers stop waiting for this client's pages once the session is gone.
	if client := v.recalls.GetClient(evicted.ID); client != nil {
		client.WaitForPageLease()
	}
	v.recalls.WaitForUnknownPages()
	if err := v.runInspection(func() error { return v.EndSession(evicted) }); err != nil {
		return err
	}
	v.monitor.evictionCount.Add(1)
	v.options.Logger.Warn("session evicted by an administrator", "host", evicted.Host, "mount", evicted.MountName, "is_forced", isForced, "by", administrator)
	return nil
}

// isAlive gives a client that already counts as silent the time to reconnect too.
func (v *Volume) isAlive(probed *session.Session) bool {
	reconnected := time.After(reconnectTimeout)
	probe := v.recalls.Start(recall.Releases, protocol.FileID{}, probed.ID)
	unanswered := probe.Wait(time.Now().Add(recall.AnswerTimeout))
	if len(unanswered) > 0 {
		<-reconnected
		unanswered = probe.Wait(time.Now().Add(recall.AnswerTimeout))
	}
	return len(unanswered) == 0 && v.recalls.GetClient(probed.ID) != nil
}
