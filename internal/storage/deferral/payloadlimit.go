package deferral

import (
	"context"
	"sync"

	"golang.org/x/sync/semaphore"
)

// MaxUnsyncedSize bounds a volume's unlogged payloads that are not durable, and MaxUserUnsyncedSize those of one
// user. A reader of such a file, and its writer's close, may wait for all of them. See journal/unlogged-payloads.md.
const (
	MaxUnsyncedSize     = 32 << 20
	MaxUserUnsyncedSize = MaxUnsyncedSize / 2
)

// PayloadLimiter admits unlogged writes in order of arrival. A write first waits for its user's
// limit, so one user's writers never take all of the volume's, however many they are.
type PayloadLimiter struct {
	volume *semaphore.Weighted

	mu    sync.Mutex
	users map[uint32]*userPayloads // by UID
}

type userPayloads struct {
	limit      *semaphore.Weighted
	writeCount int // admitted or waiting; PayloadLimiter.mu guards it
}

// NewPayloadLimiter returns a limiter without admitted writes.
func NewPayloadLimiter() *PayloadLimiter {
	return &PayloadLimiter{volume: semaphore.NewWeighted(MaxUnsyncedSize), users: map[uint32]*userPayloads{}}
}

// Admit blocks until user uid may write size bytes, or ctx ends. It calls beforeWait before
// it blocks. The caller must hold no reservation. Unless Admit fails, release must follow once.
func (l *PayloadLimiter) Admit(ctx context.Context, uid uint32, size int64, beforeWait func()) (release func(), _ error) {
	acquire := func(limit *semaphore.Weighted) error {
		if limit.TryAcquire(size) {
			return nil
		}
		beforeWait()
		return limit.Acquire(ctx, size)
	}
	user := l.addWrites(uid, 1)
	err := acquire(user.limit)
	if err == nil {
		if err = acquire(l.volume); err != nil {
			user.limit.Release(size)
		}
	}
	if err != nil {
		l.addWrites(uid, -1)
		return nil, err
	}
	return func() {
		l.volume.Release(size)
		user.limit.Release(size)
		l.addWrites(uid, -1)
	}, nil
}

// HasWrites reports whether user uid has a write that is admitted, or waits for that.
func (l *PayloadLimiter) HasWrites(uid uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.users[uid] != nil
}

func (l *PayloadLimiter) addWrites(uid uint32, count int) *userPayloads {
	l.mu.Lock()
	defer l.mu.Unlock()
	user := l.users[uid]
	if user == nil {
		user = &userPayloads{limit: semaphore.NewWeighted(MaxUserUnsyncedSize)}
		l.users[uid] = user
	}
	if user.writeCount += count; user.writeCount == 0 {
		delete(l.users, uid)
	}
	return user
}
