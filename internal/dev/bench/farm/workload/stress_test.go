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

func TestRecordsMustBeCompleteAndUnique(t *testing.T) {
	first, last, other := formatRecord(0, 0, kindMiddle), formatRecord(0, 1, kindLast), formatRecord(1, 0, kindLast)
	require.NoError(t, checkRecords("log", []string{first, other, last}, 2))
	for name, records := range map[string][]string{
		"lost first":     {other, last},
		"lost last":      {first, other},
		"repeated":       {first, first, other, last},
		"repeated last":  {first, other, last, last},
		"after the last": {first, other, last, formatRecord(1, 1, kindMiddle)},
		"reordered":      {last, first, other},
		"damaged":        {first, other, last[:5]},
		"unknown worker": {first, last, formatRecord(2, 0, kindLast)},
	} {
		require.ErrorIs(t, checkRecords("log", records, 2), job.ErrWrongResult, name)
	}
}

func TestStressWorkersDetectWrongAnswers(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(root), 0o755))
	program, err := BuildWorker(t.Context(), root)
	require.NoError(t, err)
	// Each phase ends after its first operation.
	generated := &Job{Settings: Settings{PhaseTimeout: time.Hour, OpenFileCount: 2, MutationPercent: 100}}
	require.NoError(t, generated.GenerateStressInputs(t.Context(), root, StressPhases))
	require.NoError(t, os.WriteFile(GetNoticePath(program), nil, 0o644))
	startWorker := func(index int) func(Phase) error {
		worker, err := generated.StartWorker(t.Context(), []string{program}, root, index)
		require.NoError(t, err)
		t.Cleanup(worker.Stop)
		return func(phase Phase) error {
			_, err := worker.RunPhase(phase, ReadClock(), func(Call) {})
			return err
		}
	}
	runPhase := startWorker(0)
	for _, phase := range StressPhases {
		require.NoError(t, runPhase(phase), phase)
		require.NoError(t, CheckStressPhase(root, phase, 1), phase)
	}
	for _, phase := range []Phase{Mutate, Log, Lock, Directory} {
		require.ErrorIs(t, CheckStressPhase(root, phase, 2), job.ErrWrongResult, phase)
	}

	require.ErrorContains(t, startWorker(1)(Revoke), "has succeeded after the revocation", "a local disk keeps the process's groups")
	require.NoError(t, os.Chmod(root+"/software/license", 0o600))
	require.ErrorContains(t, startWorker(2)(Revoke), "Permission denied", "this user was not revoked")

	require.NoError(t, runPhase(Open))
	require.NoError(t, os.WriteFile(root+"/software/open/1", bytes.Repeat([]byte("x"), len(formatRecord(0, 0, kindLast))), 0))
	require.ErrorContains(t, runPhase(Reread), "open file 1 does not have the record")

	hotFiles, err := filepath.Glob(root + "/software/hot/*")
	require.NoError(t, err)
	for _, path := range hotFiles {
		require.NoError(t, os.Truncate(path, 0))
	}
	require.ErrorContains(t, startWorker(0)(Mutate), "has size 20")
}
