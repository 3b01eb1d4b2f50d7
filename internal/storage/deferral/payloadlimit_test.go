package deferral

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPayloadLimitsApplyToEachUserAndToTheVolume(t *testing.T) {
	limiter := NewPayloadLimiter()
	// tryAdmit returns nil if the write would wait.
	tryAdmit := func(uid uint32, size int64) (release func()) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		release, _ = limiter.Admit(ctx, uid, size, cancel)
		return release
	}
	releaseFirst := tryAdmit(1, MaxUserUnsyncedSize)
	require.Nil(t, tryAdmit(1, 1), "a user has exceeded its limit")
	releaseSecond := tryAdmit(2, MaxUserUnsyncedSize)
	require.NotNil(t, releaseSecond, "one user has taken the whole limit of the volume")
	require.Nil(t, tryAdmit(3, 1), "the volume has exceeded its limit")
	releaseFirst()
	releaseThird := tryAdmit(3, MaxUserUnsyncedSize)
	require.NotNil(t, releaseThird, "a write that was not admitted has kept a share")
	releaseSecond()
	releaseThird()
	require.Empty(t, limiter.users)
}
