package workload

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/job"
)

func TestShowsAreUneven(t *testing.T) {
	counts, showByUser := map[string]int{}, map[uint32]string{}
	for worker := range 4000 {
		counts[GetShow(worker)]++
		if show, isKnown := showByUser[getUserID(worker)]; isKnown {
			require.Equal(t, show, GetShow(worker))
		}
		showByUser[getUserID(worker)] = GetShow(worker)
	}
	require.Equal(t, map[string]int{"show0": 2400, "show1": 1200, "show2": 400}, counts)
	require.Len(t, showByUser, 200)
	require.Equal(t, "show0", GetShow(GetSpareWorker(33, 2)))
	require.GreaterOrEqual(t, GetSpareWorker(40, 0), 40)
}

func TestChecksPassAndDetectDamage(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(root), 0o755))
	program, err := BuildWorker(t.Context(), root)
	require.NoError(t, err)
	generated, err := Generate(t.Context(), root, Settings{Size: 1, LibraryMiB: 1, FrameCount: 2, PhaseTimeout: time.Hour})
	require.NoError(t, err)
	runPhase := func(index int, phase Phase) error {
		worker, err := generated.StartWorker(t.Context(), []string{program}, root, index)
		require.NoError(t, err)
		defer worker.Stop()
		_, err = worker.RunPhase(phase, ReadClock(), func(Call) {})
		return err
	}
	workers := []int{0, 2} // both in show0
	for _, worker := range workers {
		for _, phase := range Phases {
			require.NoError(t, runPhase(worker, phase))
		}
	}
	checkWorker := func() error { return generated.CheckWorker(root, 2, Phases) }
	checkShow := func() error { return generated.CheckShow(root, "show0", workers) }
	flipMiddleByte := func(data []byte) []byte { data[len(data)/2] ^= 1; return data }
	replaceText := func(old, replacement string) func([]byte) []byte {
		return func(data []byte) []byte { return bytes.Replace(data, []byte(old), []byte(replacement), 1) }
	}
	for _, damage := range []struct {
		name   string
		change func([]byte) []byte
		check  func() error
	}{
		{"software/main.py", replaceText("total = 0", "total = 1"), func() error { return runPhase(0, Launch) }},
		{"software/renderer/lib/libpart3.so", flipMiddleByte, func() error { return runPhase(0, Launch) }},
		{"show0/library/collection3/v003/asset0.usd", flipMiddleByte, func() error { return runPhase(0, Load) }},
		{"show0/objects/2.o", func(data []byte) []byte { return data[:64] }, checkWorker},
		{"show0/frames/5.exr", flipMiddleByte, checkWorker},
		{"show0/render.log", replaceText("frame 5 part 1\n", ""), checkShow},
		{"show0/render.log", replaceText("frame 1 part 1\n", "frame 1 part 1\nframe 1 part 1\n"), checkShow},
		{"show0/render.log", replaceText("frame 1 part 0\nframe 1 part 1\n", "frame 1 part 1\nframe 1 part 0\n"), checkShow},
		{"show0/render.log", replaceText("frame 0 part 0", "\x00\x00ame 0 part 0"), checkShow},
	} {
		require.NoError(t, damage.check(), damage.name)
		path := filepath.Join(root, damage.name)
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, damage.change(bytes.Clone(original)), 0))
		require.ErrorIs(t, damage.check(), job.ErrWrongResult, damage.name)
		require.NoError(t, os.WriteFile(path, original, 0))
	}

	require.NoError(t, os.Chown(root+"/show0/frames/4.exr", 0, 0))
	require.ErrorContains(t, checkWorker(), "belongs to user 0")
	require.NoError(t, os.WriteFile(root+"/show0/frames/0.lock", nil, 0o644))
	require.ErrorIs(t, checkShow(), job.ErrWrongResult)
	require.ErrorContains(t, runPhase(0, Publish), "0.lock: File exists")

	require.NoError(t, os.WriteFile(root+"/software/main.py", []byte("import time\ntime.sleep(3600)\n"), 0))
	generated.PhaseTimeout = 100 * time.Millisecond
	require.ErrorContains(t, runPhase(0, Launch), "not finished within the timeout of 100ms")
}
