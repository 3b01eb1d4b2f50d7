package fault_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/history"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

// sharedHistory records the shared-file workload on mounts whose requests and replies are delayed.
type sharedHistory struct {
	t         *testing.T
	cluster   *testcluster.Cluster
	recording *workload.Recording
	workers   [mountCount][]*workload.Process
}

// killedClient has one worker in each group, since a store that another
// process has loaded is still lost if their mount dies before msync returns.
const killedClient = 2

func startSharedHistory(t *testing.T, options testcluster.Options) *sharedHistory {
	const groupCount = 3
	t.Parallel()
	options.Clients, options.Proxy, options.Delay = mountCount, true, time.Millisecond
	cluster := workload.StartCluster(t, options)
	h := &sharedHistory{t: t, cluster: cluster, recording: workload.NewSharedFileRecording(t, cluster.GetMountPath(0, 0), groupCount)}
	for _, client := range []int{0, 1, 1, killedClient} { // Two workers on one mount race for its kernel's state.
		h.startWorkers(client)
	}
	return h
}

func (h *sharedHistory) startWorkers(client int) {
	h.workers[client] = append(h.workers[client], h.recording.StartWorkers(h.t, h.cluster.GetMountPath(client, 0))...)
}

// recordAndCheck calls disturb until historyDuration has passed and each scenario has run.
func (h *sharedHistory) recordAndCheck(disturb func(index int)) history.Report {
	for index, start := 0, time.Now(); time.Since(start) < *historyDuration; index++ {
		disturb(index)
	}
	h.recording.WaitForRecords(h.t)
	h.recording.WaitForAllScenarios(h.t)
	workload.StopProcesses(h.t, slices.Concat(h.workers[:]...))
	report := h.recording.Verify(h.t)
	for _, call := range []history.Call{history.SeekEnd, history.Tell, history.Sendfile, history.CopyRange, history.Load, history.Store, history.Execute} {
		require.Positive(h.t, report.Successes[call], call)
	}
	return report
}

func (h *sharedHistory) pauseClient(duration time.Duration) {
	node := fmt.Sprint("client", rand.N(mountCount))
	h.recording.RecordSilence(node, func() {
		h.cluster.PauseNode(node)
		time.Sleep(duration)
	})
	h.cluster.ResumeNode(node)
}

func (h *sharedHistory) delayReplies(duration time.Duration) {
	client := rand.N(mountCount)
	proxy := h.cluster.GetProxy(client, 0)
	h.recording.RecordSilence(fmt.Sprint("client", client), func() {
		proxy.SetBlocked(false, true)
		time.Sleep(duration)
	})
	proxy.SetBlocked(false, false)
}

func (h *sharedHistory) killClient(duration time.Duration) {
	node := fmt.Sprint("client", killedClient)
	h.cluster.KillNode(node)
	for _, worker := range h.workers[killedClient] {
		<-worker.Exited
		require.NoError(h.t, worker.Err)
	}
	h.workers[killedClient] = nil
	time.Sleep(duration)
	h.cluster.StartNode(node)
	h.startWorkers(killedClient)
}

func TestHistoryOfSharedFilesWithSlowClients(t *testing.T) {
	startSharedHistory(t, testcluster.Options{}).checkWithSlowClients(func(int) {})
}

// checkWithSlowClients calls disturb after each delay. Clients that are only slow cause no error, so each refusal must be exact too.
func (h *sharedHistory) checkWithSlowClients(disturb func(index int)) {
	t := h.t
	faults := []func(time.Duration){h.pauseClient, h.delayReplies, h.delayReplies}
	report := h.recordAndCheck(func(index int) {
		time.Sleep(rand.N(100 * time.Millisecond))
		faults[index%len(faults)](rand.N(40 * time.Millisecond))
		disturb(index)
	})
	require.Zero(t, report.UnknownOutcomes)
	require.Positive(t, report.Conflicts[history.Lock])
	require.Positive(t, report.Conflicts[history.Open])
}

func TestHistoryOfSharedFilesWithSilentClients(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]func(*sharedHistory, time.Duration){
		"paused": (*sharedHistory).pauseClient, "cut off": (*sharedHistory).delayReplies, "dead": (*sharedHistory).killClient,
	} {
		t.Run(name, func(t *testing.T) {
			h := startSharedHistory(t, testcluster.Options{})
			h.recording.HasSilentClients = true
			h.recordAndCheck(func(int) {
				time.Sleep(time.Second + rand.N(2*time.Second))
				inject(h, silenceDuration)
			})
		})
	}
}

// silenceDuration is longer than the server waits for a client's answer.
const silenceDuration = 6 * time.Second
