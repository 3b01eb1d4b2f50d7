package volume

import (
	"errors"
	"time"

	"nelmark.example/nelfs/internal/session"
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
	v.holds.GetAccount(evicted.ID).WaitForPageLease()
	v.holds.WaitForUnknownPages()
	if err := v.runInspection(func() error { return v.EndSession(evicted) }); err != nil {
		return err
	}
	v.monitor.evictionCount.Add(1)
	v.options.Logger.Warn("session evicted by an administrator", "host", evicted.Host, "mount", evicted.MountName, "is_forced", isForced, "by", administrator)
	return nil
}

func (v *Volume) isAlive(probed *session.Session) bool {
	reconnected, account := time.After(reconnectTimeout), v.holds.GetAccount(probed.ID)
	if account.IsResponsive() {
		return true
	}
	<-reconnected
	latest := v.holds.GetAccount(probed.ID)
	return latest != account && latest.IsResponsive()
}
