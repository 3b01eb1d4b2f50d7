package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"nelmark.example/nelfs/internal/storage/treecopy"
)

const (
	// A comparison whose attachment ends waits reattachTimeout for the next, and then starts again.
	maxVerifyAttemptCount = 3
	reattachTimeout       = 30 * time.Second
	reattachPollInterval  = 20 * time.Millisecond
)

var errNotFollowing = errors.New("the standby is not following its primary; wait for it to catch up")

// Verify compares every file with the primary's, while the volume is in use.
func (f *Follower) Verify(ctx context.Context) (Report, error) {
	for attempt := 1; ; attempt++ {
		attached := f.beginVerification()
		if attached == nil {
			return Report{}, errNotFollowing
		}
		report, err := f.compareTrees(ctx, attached)
		f.verifications.Done()
		if err == nil || attempt == maxVerifyAttemptCount || !f.waitForNextAttachment(ctx, attached) {
			return report, err
		}
	}
}

// Settle is volume.Standby.Settle, while the standby follows a primary.
func (f *Follower) Settle() error {
	if f.beginVerification() == nil {
		return errNotFollowing
	}
	defer f.verifications.Done()
	return f.standby.Settle()
}

// beginVerification returns the current attachment, or nil. The caller must then end one of f.verifications.
func (f *Follower) beginVerification() *remote {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.primary != nil {
		f.verifications.Add(1)
	}
	return f.primary
}

func (f *Follower) compareTrees(ctx context.Context, attached *remote) (Report, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(attached.ctx, cancel)()
	primary := &remote{ctx, newChannel(&f.options), attached.token} // the log must not wait behind these calls
	defer primary.channel.close()
	return treecopy.Compare(ctx, primary, f.standby.GetTree(), f.options.BytesPerSecond, func() error {
		return cmp.Or(callRemote(primary, "Flush", true, new(bool)), f.standby.Settle())
	})
}

// waitForNextAttachment follows a failed comparison. It reports whether previous has ended, and been replaced.
func (f *Follower) waitForNextAttachment(ctx context.Context, previous *remote) bool {
	for start := time.Now(); ; {
		f.mu.Lock()
		current := f.primary
		f.mu.Unlock()
		switch elapsed := time.Since(start); {
		case current != nil && current != previous:
			return true
		case current == previous && elapsed > renewTimeout, elapsed > reattachTimeout: // the former: the failure had another cause
			return false
		}
		select {
		case <-ctx.Done():
			return false
		case <-f.done:
			return false
		case <-time.After(reattachPollInterval):
		}
	}
}
