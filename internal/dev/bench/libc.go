package bench

import (
	"context"
	_ "embed"
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/dev/bench/job"
)

//go:embed caller/caller.c
var callerSource []byte

// callerLoad is what runs on the workstation during a libc case.
type callerLoad struct {
	callerCount, busyLoopCount int
	computeTime                time.Duration
}

// newLibcCase repeats the lookup cases at depth 8 in C programs, so that a
// preloaded library such as that of `nelfs run` takes effect.
func newLibcCase(load callerLoad) func(*workspace) error {
	return func(w *workspace) error {
		program, err := job.CompileProgram(w.ctx, w.toolDirectory, "caller", callerSource)
		if err != nil {
			return err
		}
		files, err := w.createFiles(8)
		if err != nil {
			return err
		}
		var busyLoops sync.WaitGroup
		defer busyLoops.Wait()
		ctx, cancel := context.WithCancel(w.ctx)
		defer cancel()
		for range load.busyLoopCount {
			busyLoops.Go(func() { _, _ = job.RunCommand(ctx, "/", nil, program) }) // it ends by the cancellation
		}
		for _, operation := range []string{"stat", "failed-open", "open-close", "open-read-close"} {
			if err := w.runCallers(program, operation, files, load); err != nil {
				return err
			}
		}
		return nil
	}
}

func (w *workspace) runCallers(program, operation string, files []file, load callerLoad) error {
	var group errgroup.Group
	outputs := make([][]byte, load.callerCount)
	for index := range outputs {
		var input []byte
		popularity := w.newZipf()
		for range 1 << 12 {
			chosen := files[popularity.Uint64()]
			input = fmt.Appendf(input, "%d %s%s\n", len(chosen.data), chosen.path, map[string]string{"failed-open": ".h"}[operation])
		}
		group.Go(func() (err error) {
			outputs[index], err = job.RunCommand(w.ctx, w.path, input, program, operation, fmt.Sprint(int64(w.Duration)), fmt.Sprint(int64(load.computeTime)))
			return err
		})
	}
	err := group.Wait()
	measured := w.addMeasurement("-" + operation)
	for latency := range slices.Chunk(slices.Concat(outputs...), 8) {
		measured.addLatency(time.Duration(binary.NativeEndian.Uint64(latency)))
	}
	measured.elapsed /= time.Duration(load.callerCount)
	return err
}
