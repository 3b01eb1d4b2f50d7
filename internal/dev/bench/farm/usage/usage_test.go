package usage

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSummaryInterpolatesAndTakesTheBusiestDevice(t *testing.T) {
	newCounters := func(busy, process, idle, stolen, sent float64) counters {
		return counters{"busy": busy, "process": process, "idle": idle, "stolen": stolen, "sent/eth0": sent, "sent/lo": sent / 2, "disk busy/vda": busy / 4}
	}
	samples := []sample{
		{0, newCounters(100, 50, 100, 0, 1000), 1},
		{time.Second, newCounters(102, 51, 100, 0, 1400), 2},
		{3 * time.Second, newCounters(102, 51, 102, 2, 1800), 3},
	}
	require.Equal(t, Summary{ProcessShare: 0.25, OtherShare: 0.25, StolenShare: 0.25, IdleShare: 0.25, SendRate: 300, DiskBusyShare: 0.25, ResidentSize: 3},
		summarizeSamples(samples, 2*time.Second))
	require.Equal(t, summarizeSamples(samples, 3*time.Second), summarizeSamples(samples, time.Hour))
	require.InDelta(t, 400, summarizeSamples(samples, -time.Second).SendRate, 1)
}

func TestRecorderReadsThisHost(t *testing.T) {
	recorder, err := Start(func() []int { return []int{os.Getpid()} })
	require.NoError(t, err)
	time.Sleep(2 * minInterval) // several ticks of the kernel's clock
	require.NoError(t, recorder.Stop())
	s := recorder.Summarize(time.Now())
	require.InDelta(t, 1, s.ProcessShare+s.OtherShare+s.InterruptShare+s.DiskWaitShare+s.StolenShare+s.IdleShare, 1e-9)
	require.Positive(t, s.CPUCount)
	require.Positive(t, s.ResidentSize)
}
