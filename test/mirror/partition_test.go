package mirror_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/test/workload"
)

// The primary and an appending client are cut off from all other servers, and the standby takes over.
func TestPartitionKeepsALiveClientsWrites(t *testing.T) {
	t.Parallel()
	p := startPair(t, embeddedLayout, "ext4", 0)
	p.requireWritesSurvivePartition(func(isPartitioned bool) {
		p.GetProxy(0, p.standby).SetBlocked(isPartitioned, isPartitioned)
		p.setPrimaryBlocked(isPartitioned, isPartitioned)
	}, p.standby)
}

// A primary without a standby defers writes. It restarts without the latest, while their client is cut off.
func TestPartitionKeepsWritesThatARestartHasLost(t *testing.T) {
	t.Parallel()
	p := startPair(t, separateLayout, "ext4", 0)
	p.KillNode(getNodeName(p.standby))
	p.requireWritesSurvivePartition(func(isPartitioned bool) {
		if isPartitioned {
			p.KillNode(getNodeName(p.primary))
			defer p.StartNode(getNodeName(p.primary))
		}
		p.GetProxy(0, p.primary).SetBlocked(isPartitioned, isPartitioned)
	}, p.primary)
}

// requireWritesSurvivePartition appends from the first client, which setPartitioned must cut off from nextPrimary.
func (p *pair) requireWritesSurvivePartition(setPartitioned func(isPartitioned bool), nextPrimary int) {
	const partitionTime, line = 15 * time.Second, "one line\n"
	t := p.t
	file, err := os.OpenFile(p.getPath(0, "log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	require.NoError(t, err)
	var acknowledgedSize atomic.Int64
	var isHealed atomic.Bool
	var calls errgroup.Group
	calls.Go(func() (err error) {
		for ; err == nil && !isHealed.Load(); time.Sleep(time.Millisecond) {
			var count int
			count, err = file.WriteString(line)
			acknowledgedSize.Add(int64(count))
		}
		return errors.Join(err, file.Close())
	})
	defer isHealed.Store(true)
	workload.WaitUntil(t, stateTimeout, "the writer has started", func() bool { return acknowledgedSize.Load() > 0 })

	healTime := time.Now().Add(partitionTime)
	setPartitioned(true)
	p.waitForPromotion(nextPrimary)
	minimumSize, observedSize := acknowledgedSize.Load(), int64(0)
	calls.Go(func() error {
		info, err := os.Stat(p.getPath(1, "log"))
		if err == nil {
			observedSize = info.Size()
		}
		return err
	})
	time.Sleep(time.Until(healTime))
	setPartitioned(false)
	isHealed.Store(true)

	err = calls.Wait()
	// This shows even if a flush has just followed the last write, so that none needs a replay.
	require.NotContains(t, p.ReadLog(getNodeName(nextPrimary)), "a writer did not complete its replay")
	require.NoError(t, err)
	require.GreaterOrEqual(t, observedSize, minimumSize, "another client saw the file without acknowledged writes")
	require.Equal(t, strings.Repeat(line, int(acknowledgedSize.Load())/len(line)), string(workload.MustGet(os.ReadFile(p.getPath(2, "log")))))
	t.Logf("%d writes were acknowledged before the takeover", int(minimumSize)/len(line))
}

// eraseCoordinators kills the first two servers, and restarts them without their etcd data.
func (p *pair) eraseCoordinators() {
	for server := range 2 {
		node := getNodeName(server)
		p.CutPower(node)
		settings, err := config.LoadServer(p.GetConfigPath(node))
		require.NoError(p.t, err)
		require.NoError(p.t, os.RemoveAll(filepath.Join(settings.CoordinatorDirectory, "data")))
	}
	p.StartNode("server0")
	p.StartNode("server1")
}

// The surviving etcd member was down while the primary dropped its standby, so its record has both as in sync.
func TestRecoveryFromALaggingCoordinatorPromotesNoStaleReplica(t *testing.T) {
	t.Parallel()
	p := startPair(t, separateLayout, "ext4", 0)
	workload.CreateFile(p.getPath(0, "file"), "old")
	p.KillNode("server2")
	p.KillNode(getNodeName(p.standby))
	require.NoError(t, os.WriteFile(p.getPath(0, "file"), []byte("new"), 0o644))
	p.KillNode(getNodeName(p.primary))
	p.PauseNode("client0") // It could reveal the loss.
	p.eraseCoordinators()
	p.StartNode("server2")
	p.StartNode(getNodeName(p.standby))

	_, err := p.RunAdmin("coordinator", "recover", "server2")
	require.Never(t, func() bool { return p.isPrimary(p.standby) }, staleObservationTime, 100*time.Millisecond, "stale replica: it became the primary")
	require.ErrorContains(t, err, "nelfs volume force-primary vol3")

	p.ResumeNode("client0")
	p.StartNode(getNodeName(p.primary))
	require.NoError(t, p.ForcePrimary(p.volume, p.primary))
	require.Equal(t, "new", workload.ReadFile(p.getPath(1, "file")))
}

func TestCoordinatorRecoveryRestoresAHealthyPair(t *testing.T) {
	t.Parallel()
	p := startPair(t, separateLayout, "ext4", 0)
	held := p.acquireState()
	p.eraseCoordinators()
	workload.WaitUntil(t, stateTimeout, "etcd has no leader", func() bool {
		status, err := p.GetServerStatus(2)
		return err == nil && !status.Coordinator.HasLeader
	})
	_, err := p.RunAdmin("coordinator", "recover", "server2")
	require.ErrorContains(t, err, "nelfs volume force-primary vol0", "both of its servers have restarted")
	require.ErrorContains(t, err, getNodeName(p.primary)+" is the primary of vol3")
	_, err = p.RunAdmin("volume", "wait-sync", "vol3")
	require.NoError(t, err)
	p.KillNode(getNodeName(p.primary))
	p.waitForPromotion(p.standby)
	held.verify()
	held.release()
}
