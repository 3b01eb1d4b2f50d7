package failover

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/locate"
)

// unmirroredDisk implements the methods of Storage and Volume that an unmirrored volume uses.
type unmirroredDisk struct {
	Storage
	Volume
	largeWrite            sync.WaitGroup // counts a write whose undo has not ended
	isAttached            atomic.Bool
	isRefusingLargeWrites atomic.Bool
}

func (d *unmirroredDisk) ReadMarker() (string, error) { return "", nil }
func (d *unmirroredDisk) Open() (Volume, error)       { return d, nil }
func (d *unmirroredDisk) Attach()                     { d.isAttached.Store(true) }
func (d *unmirroredDisk) ResumeLargeWrites()          { d.isRefusingLargeWrites.Store(false) }
func (d *unmirroredDisk) Done() <-chan struct{}       { return nil }
func (d *unmirroredDisk) Err() error                  { return nil }
func (d *unmirroredDisk) Close() error                { return nil }

func (d *unmirroredDisk) EndLargeWrites() {
	d.isRefusingLargeWrites.Store(true)
	d.largeWrite.Wait()
}

func (*unmirroredDisk) StopMonitor() {}

func (d *unmirroredDisk) Detach(error) {
	d.EndLargeWrites()
	d.isAttached.Store(false)
}

// closeFixture is server a in Close, while it undoes a large write on data. It also has the idle
// volume home, and the model's volume.
type closeFixture struct {
	*model
	manager    *Manager
	data, home unmirroredDisk
	volumes    map[string]config.ServerVolume
	// finishClose ends the undo, and waits for Close.
	finishClose func()
}

func runDuringClose(t *testing.T, hasStandby bool, test func(*testing.T, *closeFixture)) {
	runModel(t, 0, func(t *testing.T, m *model) {
		if !hasStandby {
			m.stop("b", false)
			m.requireRoles(RolePrimary, "")
		}
		f := &closeFixture{model: m, manager: m.servers["a"].process.manager, volumes: map[string]config.ServerVolume{"volume": {}, "data": {}, "home": {}}}
		f.manager.options.NewStorage = func(name string, _ config.ServerVolume) Storage {
			if name == "data" {
				return &f.data
			}
			return &f.home
		}
		f.manager.Configure(f.volumes, m.clusterMap)
		f.data.largeWrite.Add(1)
		result := make(chan error, 1)
		go func() { result <- f.manager.Close() }()
		f.finishClose = sync.OnceFunc(func() {
			f.data.largeWrite.Done()
			require.NoError(t, <-result)
		})
		defer f.finishClose()
		synctest.Wait()
		test(t, f)
	})
}

func (f *closeFixture) getWriteCount() uint64 {
	defer f.lock()()
	return f.writeCount
}

func TestCloseServesOtherVolumesDuringAnUndo(t *testing.T) {
	runDuringClose(t, false, func(t *testing.T, f *closeFixture) {
		time.Sleep(settleTime)
		require.True(t, f.home.isAttached.Load())
		writeCount := f.getWriteCount()
		time.Sleep(settleTime)
		require.Greater(t, f.getWriteCount(), writeCount, "a primary without a standby serves too")
		f.finishClose()
		require.False(t, f.home.isAttached.Load())
	})
}

func TestOtherVolumesAdmitLargeWritesDuringAnUndo(t *testing.T) {
	runDuringClose(t, false, func(t *testing.T, f *closeFixture) {
		time.Sleep(settleTime)
		require.False(t, f.home.isRefusingLargeWrites.Load())
		require.True(t, f.data.isRefusingLargeWrites.Load())
		f.finishClose()
		require.True(t, f.home.isRefusingLargeWrites.Load())
	})
}

func TestLonePrimaryAdmitsClientsDuringAnUndo(t *testing.T) {
	runDuringClose(t, false, func(t *testing.T, f *closeFixture) {
		time.Sleep(settleTime)
		require.Equal(t, RolePrimary, f.manager.GetStatus()["volume"].Role)
		require.Equal(t, RoleUnmirrored, f.manager.GetStatus()["home"].Role)
		search := locate.Search{Volume: "volume", Servers: []config.Endpoint{{Name: "a"}}, Dial: func(context.Context, config.Endpoint) (net.Conn, error) {
			client, server := net.Pipe()
			go func() { _ = f.manager.AdmitClient(server) }()
			return client, nil
		}}
		ctx, cancel := context.WithTimeout(t.Context(), settleTime)
		defer cancel()
		socket, err := search.Connect(ctx, 0)
		require.NoError(t, err)
		require.NoError(t, socket.Close())
	})
}

func TestDeposedPrimaryStopsServingDuringAnUndo(t *testing.T) {
	runDuringClose(t, false, func(t *testing.T, f *closeFixture) {
		f.change(func() { f.record.Epoch++ })
		time.Sleep(settleTime)
		process := f.servers["a"].process
		defer f.lock()()
		require.Nil(t, process.attached)
	})
}

func TestUndoDoesNotDelayAHandover(t *testing.T) {
	runDuringClose(t, true, func(t *testing.T, f *closeFixture) {
		time.Sleep(handoverTimeout / 2)
		require.Equal(t, RolePrimary, f.getStatus("b").Role)
		process := f.servers["a"].process
		defer f.lock()()
		require.Nil(t, process.attached)
	})
}

func TestClosingManagerStartsNoVolume(t *testing.T) {
	runDuringClose(t, false, func(t *testing.T, f *closeFixture) {
		f.volumes["added"] = config.ServerVolume{}
		f.manager.Configure(f.volumes, f.clusterMap)
		require.NotContains(t, f.manager.GetStatus(), "added")
		require.ErrorContains(t, f.manager.Force(t.Context(), "volume"), "is stopping")
		require.ErrorContains(t, f.manager.Switch(t.Context(), "volume"), "is stopping")
		f.finishClose()
		f.manager.Configure(f.volumes, f.clusterMap)
		require.Empty(t, f.manager.GetStatus())
	})
}

func TestRemovalDuringCloseWaitsForTheVolume(t *testing.T) {
	runDuringClose(t, false, func(t *testing.T, f *closeFixture) {
		delete(f.volumes, "data")
		confirmation := make(chan error, 1)
		go func() {
			f.manager.Configure(f.volumes, f.clusterMap)
			confirmation <- f.manager.ConfirmClose("data")
		}()
		time.Sleep(settleTime)
		require.Empty(t, confirmation)
		f.finishClose()
		require.NoError(t, <-confirmation)
	})
}

func TestHandOverLeavesOnlyTheVolumesWithoutAStandby(t *testing.T) {
	for _, hasStandby := range []bool{true, false} {
		runModel(t, 0, func(t *testing.T, m *model) {
			if !hasStandby {
				m.stop("b", false)
				m.requireRoles(RolePrimary, "")
			}
			var home unmirroredDisk
			manager := m.servers["a"].process.manager
			manager.options.NewStorage = func(string, config.ServerVolume) Storage { return &home }
			manager.Configure(map[string]config.ServerVolume{"volume": {}, "home": {}}, m.clusterMap)
			require.Equal(t, hasStandby, manager.HandOver(), "whether etcd is unused")
			require.True(t, home.isAttached.Load())
			if hasStandby {
				m.requireRoles(RoleWaiting, RolePrimary)
			} else {
				m.requireRoles(RolePrimary, "")
			}
		})
	}
}
