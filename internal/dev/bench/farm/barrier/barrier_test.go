package barrier

import (
	"context"
	"crypto/tls"
	"errors"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/bare"
)

func newConfig(t *testing.T, secret string) *tls.Config {
	config, err := bare.NewTLSConfig([]byte(secret))
	require.NoError(t, err)
	return config
}

// startHub returns the address of a hub for the members a and b.
func startHub(t *testing.T) string {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", newConfig(t, "secret"))
	require.NoError(t, err)
	go Serve(t.Context(), listener, []string{"a", "b"}, "settings")
	return listener.Addr().String()
}

func joinHub(t *testing.T, address string, index int, settings string) (*Member, context.Context) {
	member, ctx, err := Join(t.Context(), address, newConfig(t, "secret"), index, settings)
	require.NoError(t, err)
	t.Cleanup(func() { member.Leave(nil) })
	return member, ctx
}

func TestMembersExchangeValuesDespiteHostsWithoutTheSecret(t *testing.T) {
	address := startHub(t)
	_, _, err := Join(t.Context(), address, newConfig(t, "another secret"), 1, "settings")
	require.ErrorContains(t, err, "does not have the same secret")
	// This peer trusts the hub, but cannot authenticate itself.
	anonymous := newConfig(t, "secret")
	anonymous.Certificates = nil
	if outsider, _, err := Join(t.Context(), address, anonymous, 1, "settings"); err == nil {
		require.Error(t, outsider.Wait())
		outsider.Leave(nil)
	}

	var group sync.WaitGroup
	for index := range 2 {
		member, _ := joinHub(t, address, index, "settings")
		group.Go(func() {
			defer member.Leave(nil) // must not fail the other's last barrier
			collected, err := Collect(member, 10+index)
			assert.NoError(t, err)
			assert.Equal(t, [][]int{{10, 11}, {}}[index], collected)
			exchanged, err := Exchange(member, []*int{nil, new(7)}[index])
			assert.NoError(t, err)
			assert.Equal(t, []*int{nil, new(7)}, exchanged)
		})
	}
	group.Wait()
}

func TestFailureEndsTheOtherMembers(t *testing.T) {
	for expected, cause := range map[string]error{"b: disk full": errors.New("disk full"), "b: its connection ended": nil} {
		address := startHub(t)
		first, ctx := joinHub(t, address, 0, "settings")
		second, _ := joinHub(t, address, 1, "settings")
		go func() {
			assert.NoError(t, second.Wait())
			second.Leave(cause)
		}()
		require.NoError(t, first.Wait())
		<-ctx.Done()
		require.ErrorContains(t, first.Wait(), expected)
	}
}

func TestDifferentSettingsAreRefused(t *testing.T) {
	member, _ := joinHub(t, startHub(t), 1, "other settings")
	require.ErrorContains(t, member.Wait(), "must have the same options")
}
