package replica

import (
	"context"
	"log/slog"
	"net"
	"net/rpc"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
)

// outdatedService answers Join as release 1c02a8f does, without AwaitsApplication.
type outdatedService struct{}

func (outdatedService) Join(_ *JoinRequest, reply *JoinReply) error {
	reply.Token = 1
	return nil
}

func TestStandbyRefusesAnOutdatedPrimary(t *testing.T) {
	t.Parallel()
	p, calls := newPair(t, "ext4"), rpc.NewServer()
	require.NoError(t, calls.RegisterName("Service", outdatedService{}))
	dial := func(context.Context) (net.Conn, error) {
		socket, primarySocket := net.Pipe()
		go calls.ServeConn(primarySocket)
		return socket, nil
	}
	var err error
	p.standby, err = volume.OpenStandby(p.disks[1].Options)
	require.NoError(t, err)
	p.follower = NewFollower(p.standby, FollowerOptions{Dial: dial, Logger: slog.New(slog.DiscardHandler)})
	p.waitUntil("the attachment has failed", func() bool { return p.follower.GetStatus().Error != "" })
	require.Contains(t, p.follower.GetStatus().Error, "upgrade both replicas to release 06d6d31 first")
}
