package bench

import (
	"errors"
	"math/rand/v2"
	"path/filepath"

	"nelmark.example/nelfs/internal/dev/bench/job"
)

func listJobCases() (jobCases []benchmarkCase) {
	for _, kind := range job.Kinds {
		jobCases = append(jobCases, benchmarkCase{"job-" + kind.Name, func(w *workspace) error { return w.runJob(kind) }})
	}
	return jobCases
}

func (w *workspace) runJob(kind job.Kind) error {
	environment := job.Environment{
		Directory: w.path, PeerDirectory: w.path, ToolDirectory: w.toolDirectory,
		WorkerCount: w.WorkerCount, Size: w.JobSize, Random: rand.New(w.source),
	}
	mounts := []string{w.path}
	if w.PeerDirectory != "" && filepath.Dir(w.path) == w.Directories[0] {
		environment.PeerDirectory = filepath.Join(w.PeerDirectory, filepath.Base(w.path))
		mounts = append(mounts, environment.PeerDirectory)
	}
	prepared, err := kind.Prepare(w.ctx, environment)
	if err != nil {
		return err
	}
	measured := w.addMeasurement("")
	before, beforeErr := countOperations(w.ctx, mounts)
	if err := measured.timeOperation(func() error { return prepared.Run(w.ctx) }); err != nil {
		return err
	}
	after, afterErr := countOperations(w.ctx, mounts)
	if after.RoundTripCount > before.RoundTripCount {
		measured.serial = OperationCounts{
			RoundTripCount: (after.RoundTripCount - before.RoundTripCount) / w.WorkerCount,
			FlushCount:     (after.FlushCount - before.FlushCount + prepared.SharedWriteCount) / w.WorkerCount,
		}
	}
	return errors.Join(beforeErr, afterErr, prepared.Check(w.ctx))
}
