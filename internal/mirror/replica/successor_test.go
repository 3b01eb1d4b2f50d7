package replica

import (
	"context"
	"errors"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/test/crash/machine"
)

// swapMembership gives each attempt to record the successor to onSwap.
type swapMembership struct {
	onSwap    func() error
	isSwapped atomic.Bool
	standby   atomic.Value // the server in the record
}

func (m *swapMembership) SetStandby(_ context.Context, server string, _ uint64) error {
	if server == "successor" && !m.isSwapped.Load() {
		if err := m.onSwap(); err != nil {
			return err
		}
		m.isSwapped.Store(true)
	}
	m.standby.Store(server)
	return nil
}

func (m *swapMembership) getPeers() (standby, successor string) {
	if m.isSwapped.Load() {
		return "successor", ""
	}
	return "standby", "successor"
}

func TestSuccessorReplacesTheStandby(t *testing.T) {
	runOnJournaledPairs(t, func(t *testing.T, p *journaledPair) {
		p.stopStandby()
		p.primary.DropStandby()
		p.primary.Close()
		membership := new(swapMembership)
		p.primary = NewPrimary(p.volume, membership, p.disks[0].Options.Logger)
		p.primary.SetPeers(membership.getPeers)
		p.returnStandby()
		p.requireCatchUp(true)

		disk := machine.New(t, p.disks[0].Image.FileSystem)
		options := p.disks[1].Options
		options.ExportDirectory, options.StateDirectory, options.OnStep = disk.Options.ExportDirectory, disk.Options.StateDirectory, nil
		disk.Options = options
		require.NoError(t, os.Mkdir(options.ExportDirectory, 0o700))
		successor, err := volume.OpenStandby(options)
		require.NoError(t, err)

		// The first attempt is refused, and the outcome of the second is unknown.
		results := []error{ErrStandbyRefused, errors.New("etcd is down"), nil}
		var mu sync.Mutex
		var failures []string
		membership.onSwap = func() (err error) {
			mu.Lock()
			defer mu.Unlock()
			floor := p.volume.GetWitness()
			if membership.standby.Load() != "standby" || !p.standby.CanServe(floor) || !successor.CanServe(floor) {
				failures = append(failures, "a replica that the record may name lacks calls")
			}
			err, results = results[0], results[1:]
			return err
		}
		load := startWorkload(t, p.volume)
		followerOptions := p.followerOptions
		followerOptions.Dial = func(context.Context) (net.Conn, error) {
			socket, primarySocket := net.Pipe()
			go p.primary.ServeConnection(primarySocket, "successor")
			return socket, nil
		}
		follower := NewFollower(successor, followerOptions)
		p.waitUntil("the successor has copied the large file", func() bool { return follower.GetStatus().ByteCount > largeFileSize })
		require.Equal(t, "standby", membership.standby.Load(), "the standby was replaced without a request")

		ctx, cancel := context.WithTimeout(t.Context(), hangTimeout)
		defer cancel()
		swapErr := p.primary.SwapStandby(ctx, "successor")
		p.lastFollower.Store(follower)
		p.waitUntil("the former standby is refused", func() bool {
			return swapErr != nil || p.follower.GetStatus().Error == "standby is no longer the primary's standby"
		})
		p.stopStandby()
		p.standby, p.follower, p.disks[1] = successor, follower, disk
		t.Cleanup(p.stopStandby) // before its disk is unmounted
		require.NoError(t, swapErr)
		mu.Lock()
		require.Empty(t, failures)
		require.Empty(t, results)
		mu.Unlock()
		p.requireCatchUp(true) // the refusal has cost no second scan
		load.stop()
		require.Empty(t, p.verify().Differences)

		p.promoteStandby()
		t.Cleanup(p.stopPrimary)
		p.returnStandby()
		p.requireCatchUp(true)
		require.Empty(t, p.verify().Differences)
	})
}
