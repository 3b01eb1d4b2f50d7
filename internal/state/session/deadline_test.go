package session

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOvertakenPingShortensNoDeadline(t *testing.T) {
	var s Session
	s.ExtendDeadlines(3, time.Hour)
	s.ExtendDeadlines(2, time.Minute)
	require.Equal(t, time.Hour, s.GetDeadline(1, time.Second))
}
