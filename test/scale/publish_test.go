package scale_test

import (
	"bytes"
	"cmp"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
	"nelmark.example/nelfs/internal/dev/loadgen"
	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/testcluster"
	"nelmark.example/nelfs/test/workload"
)

var networkDelay = flag.Duration("network-delay", 1500*time.Microsecond, "the round trip between replicas, and of TestPublish's clients")

const (
	standbyNode    = "server1"
	frameSize      = 128 << 10
	frameWriteSize = 64 << 10
)

// startReplicas returns a cluster without mounts whose volume 0 has its primary on serverNode, and sessionCount sessions of that volume.
func startReplicas(t *testing.T, replicaCount, sessionCount int) (*harness, []*client.Client) {
	options := testcluster.Options{Replicas: replicaCount, Clients: testcluster.NoClients, ServerProxy: replicaCount > 1 && *networkDelay > 0, ServerDelay: *networkDelay}
	options.ImageSize = selectSize[int64](0, 1<<40) // as in the farm
	h := &harness{Cluster: startCluster(t, options), t: t}
	if *pprofAddress != "" {
		h.StopNode(serverNode)
		enableProfiles(t, h.Cluster, serverNode, *pprofAddress)
		h.StartNode(serverNode)
	}
	if replicaCount > 1 {
		if h.WaitForSync(); h.GetPrimary(0) != 0 {
			require.NoError(t, h.SwitchPrimary(0))
			h.WaitForSync()
		}
	}
	var sessions []*client.Client
	var group errgroup.Group
	group.SetLimit(64)
	t.Cleanup(func() { loadgen.CloseSessions(convertSessions(sessions)) })
	for index := range sessionCount {
		dial := h.NewVolumeDialer(fmt.Sprint("host", index/sessionsPerHost), 0)
		session := client.New(client.Options{Volume: "vol0", MountName: fmt.Sprint("mount", index), Logger: slog.New(slog.DiscardHandler), Dial: dial})
		sessions = append(sessions, session)
		group.Go(func() error {
			_, err := session.Call(&protocol.Request{Op: protocol.OpLookup})
			return err
		})
	}
	require.NoError(t, group.Wait())
	return h, sessions
}

func convertSessions(clients []*client.Client) (sessions []loadgen.Session) {
	for _, session := range clients {
		sessions = append(sessions, session)
	}
	return sessions
}

// requireEqualReplicas also requires that the standby was never dropped, which would have made the calls faster.
func (h *harness) requireEqualReplicas(logOffset int) {
	require.NotContains(h.t, h.ReadLog(serverNode)[logOffset:], "going on without the standby")
	require.NoError(h.t, h.VerifyReplicas(0))
}

// publisher makes the calls of one worker in the phase publish of `nelfs bench farm`. It makes none after an error.
type publisher struct {
	session   *client.Client
	err       error
	stepTimes []time.Duration // by publishSteps
	stepStart time.Time
}

var publishSteps = []string{"lock", "create", "write", "close", "rename", "open", "append", "unlock"}

func (p *publisher) finishStep() {
	p.stepTimes, p.stepStart = append(p.stepTimes, time.Since(p.stepStart)), time.Now()
}

func (p *publisher) call(send func(*protocol.Request) (*protocol.Reply, error), request protocol.Request) *protocol.Reply {
	if p.err != nil {
		return nil
	}
	time.Sleep(*networkDelay) // package netdelay would take more CPU time than the server
	reply, err := send(&request)
	if p.err = err; err == nil {
		p.err = reply.GetError()
	}
	return reply
}

// writeFile opens path, writes each of chunks, and closes it. It finishes a step after the open, and another before the close.
func (p *publisher) writeFile(op protocol.Op, path string, openFlags uint32, chunks ...[]byte) {
	opened := p.call(p.session.Call, protocol.Request{
		Op: op, Flags: protocol.FlagDeferrable, Target: protocol.Location{Path: path}, OpenFlags: unix.O_WRONLY | openFlags, Mode: 0o644,
	})
	if p.finishStep(); p.err != nil {
		return
	}
	node, writer := opened.GetLastEntry().Node, p.session.NewWriter()
	write := protocol.Request{Op: protocol.OpWrite, Flags: protocol.FlagDeferrable, Target: protocol.Location{Base: node}, Handle: opened.Handle}
	if openFlags&unix.O_APPEND != 0 {
		write.Flags |= protocol.FlagAppend
	}
	for _, write.Data = range chunks {
		p.call(writer.Write, write)
		write.Offset += uint64(len(write.Data))
	}
	if len(chunks) > 0 {
		p.finishStep()
	}
	p.err = cmp.Or(p.err, writer.Flush(node, 0, 0))
	p.session.Release(node.ID, opened.Granted)
}

func makeFrame(name string) []byte {
	return bytes.Repeat([]byte(name), frameSize/len(name)+1)[:frameSize]
}

func makeLogLines(name string) [][]byte {
	return [][]byte{[]byte(name + " part 0\n"), []byte(name + " part 1\n")}
}

func (p *publisher) publishFrame(name string, frame []byte) {
	path := "frames/" + name
	p.stepStart = time.Now()
	p.writeFile(protocol.OpCreate, path+".lock", unix.O_CREAT|unix.O_EXCL)
	p.writeFile(protocol.OpCreate, path+".tmp", unix.O_CREAT|unix.O_EXCL, slices.Collect(slices.Chunk(frame, frameWriteSize))...)
	p.finishStep()
	p.call(p.session.Call, protocol.Request{Op: protocol.OpRename, Target: protocol.Location{Path: path + ".tmp"}, Destination: &protocol.Location{Path: path + ".exr"}})
	p.finishStep()
	p.writeFile(protocol.OpOpen, "render.log", unix.O_APPEND, makeLogLines(name)...)
	p.call(p.session.Call, protocol.Request{Op: protocol.OpUnlink, Target: protocol.Location{Path: path + ".lock"}})
	p.finishStep()
}

// publishFrames has each session publish the frame with its index in names, at once, and describes the times.
func publishFrames(t *testing.T, sessions []*client.Client, names []string) string {
	publishers, frames := make([]publisher, len(sessions)), make([][]byte, len(sessions))
	for index, name := range names {
		frames[index] = makeFrame(name)
	}
	var group errgroup.Group
	start := time.Now()
	for index, session := range sessions {
		group.Go(func() error {
			p := &publishers[index]
			p.session = session
			p.publishFrame(names[index], frames[index])
			return p.err
		})
	}
	require.NoError(t, group.Wait())
	text := fmt.Sprintf("%.2f s; mean", time.Since(start).Seconds())
	for step, name := range publishSteps {
		var total time.Duration
		for _, p := range publishers {
			total += p.stepTimes[step]
		}
		text += fmt.Sprintf(" %s %v", name, histogram.Round(total/time.Duration(len(publishers))))
	}
	return text
}

// checkPublishedFrames requires each frame and each of its log lines once, and no other file.
func checkPublishedFrames(t *testing.T, export string, names []string) {
	require.Len(t, workload.MustGet(os.ReadDir(filepath.Join(export, "frames"))), len(names))
	var expectedLines []string
	for _, name := range names {
		require.True(t, bytes.Equal(makeFrame(name), workload.MustGet(os.ReadFile(filepath.Join(export, "frames", name+".exr")))), "frame %s", name)
		for _, line := range makeLogLines(name) {
			expectedLines = append(expectedLines, string(line))
		}
	}
	lines := slices.Sorted(strings.Lines(string(workload.MustGet(os.ReadFile(filepath.Join(export, "render.log"))))))
	require.Equal(t, slices.Sorted(slices.Values(expectedLines)), lines)
}

// TestPublish is the phase publish of the farm's largest show, with sessions in place of mounts.
func TestPublish(t *testing.T) {
	for _, replicaCount := range selectSize([]int{2}, []int{1, 2}) {
		t.Run(fmt.Sprint("replicas=", replicaCount), func(t *testing.T) {
			h, sessions := startReplicas(t, replicaCount, getClientCount()*3/5)
			setup, logOffset := publisher{session: sessions[0]}, len(h.ReadLog(serverNode))
			setup.call(sessions[0].Call, protocol.Request{Op: protocol.OpMakeNode, Target: protocol.Location{Path: "frames"}, Mode: unix.S_IFDIR | 0o755})
			setup.writeFile(protocol.OpCreate, "render.log", unix.O_CREAT)
			require.NoError(t, setup.err)
			var names []string
			for round := range selectSize(1, 3) {
				for index := range sessions {
					names = append(names, fmt.Sprint(round, "-", index))
				}
				serverTime := h.readCPUTime(h.GetPID(serverNode))
				times := publishFrames(t, sessions, names[round*len(sessions):])
				t.Logf("%d frames: %s; primary's CPU time %v", len(sessions), times, histogram.Round(h.readCPUTime(h.GetPID(serverNode))-serverTime))
			}
			checkPublishedFrames(t, h.GetExportPath(0), names)
			if replicaCount > 1 {
				h.requireEqualReplicas(logOffset)
			}
		})
	}
}

func TestMirroredMutationRate(t *testing.T) {
	h, sessions := startReplicas(t, 2, getClientCount())
	logOffset := len(h.ReadLog(serverNode))
	fleet, err := loadgen.NewFleet(newWorkingSet(), convertSessions(sessions))
	require.NoError(t, err)
	standbyTime := h.readCPUTime(h.GetPID(standbyNode))
	h.measureLoad(fmt.Sprint(len(sessions), " callers"), fleet, h.startClosedLoop(fleet, loadgen.Mix{}, 1))
	completedCount, _ := fleet.GetCounts()
	t.Log("CPU per call: standby", histogram.Round((h.readCPUTime(h.GetPID(standbyNode))-standbyTime)/time.Duration(completedCount)))
	h.requireEqualReplicas(logOffset)
}
