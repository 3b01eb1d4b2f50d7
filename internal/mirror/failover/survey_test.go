package failover

import (
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
)

func TestSwitchToANewerFormatIsRefused(t *testing.T) {
	makeSurvey := func(primaryVersion, standbyVersion int) Survey {
		s := NewSurvey(config.ClusterMap{Volumes: map[string]config.Route{"volume": {Servers: []string{"a", "b"}}}})
		s.Servers["a"] = ServerStatus{FormatVersion: primaryVersion, Volumes: map[string]Status{"volume": {Role: RolePrimary, Epoch: 1, Peer: "b"}}}
		s.Servers["b"] = ServerStatus{FormatVersion: standbyVersion, Volumes: map[string]Status{"volume": {Role: RoleStandby, Epoch: 1, Peer: "a"}}}
		return s
	}
	require.ErrorContains(t, makeSurvey(0, 4).CheckSwitch("volume", ""), "upgrade and restart a")
	require.ErrorContains(t, makeSurvey(0, 4).CheckSwitch("volume", "b"), "upgrade and restart a")
	require.NoError(t, makeSurvey(0, 4).CheckSwitch("volume", "a"))
	require.NoError(t, makeSurvey(4, 4).CheckSwitch("volume", "b"))
}

func TestWaitGetsTheAnswerOfASlowServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const answer = "the slow server's answer"
		admin := &control.Client{Dial: func(ctx context.Context, _ config.Endpoint) (net.Conn, error) {
			select {
			case <-time.After(3 * statusTimeout):
				return nil, errors.New(answer)
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}}
		admin.ClusterMap.Servers = map[string]config.MapServer{"a": {Address: "a.invalid:7440"}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		_, err := WaitForSurvey(ctx, admin, []string{"a"}, io.Discard, func(s Survey) error {
			if strings.Contains(s.Errors["a"].Error(), answer) {
				return nil
			}
			return s.Errors["a"]
		})
		require.NoError(t, err)
	})
}

func TestPrimaryWithoutALeaseIsNotConfirmed(t *testing.T) {
	makeSurvey := func(hasLease bool) Survey {
		s := NewSurvey(config.ClusterMap{Volumes: map[string]config.Route{"volume": {Servers: []string{"a", "b"}}}})
		s.Servers["a"] = ServerStatus{Volumes: map[string]Status{"volume": {Role: RolePrimary, Epoch: 1, Peer: "b", HasLease: hasLease}}}
		s.Errors["b"] = errors.New("b is unreachable")
		return s
	}
	require.ErrorContains(t, makeSurvey(false).CheckLease("volume", "a"), "a may no longer be the primary")
	require.NoError(t, makeSurvey(false).CheckLease("volume", "b"))
	require.NoError(t, makeSurvey(true).CheckLease("volume", "a"))
}
