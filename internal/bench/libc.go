package bench

import (
	"bytes"
	_ "embed"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"
)

//go:embed caller/caller.c
var callerSource []byte

// runLibc repeats the lookup cases at depth 8 in a C program, so that a
// preloaded library such as that of `nelfs run` takes effect.
func runLibc(w *workspace) error {
	directory, err := os.MkdirTemp("", "nelfs-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	program := filepath.Join(directory, "caller")
	if _, err := w.runProgram(callerSource, "cc", "-O2", "-x", "c", "-o", program, "-"); err != nil {
		return err
	}
	files, err := w.createFiles(8)
	if err != nil {
		return err
	}
	for _, operation := range []struct{ name, pathSuffix string }{{"stat", ""}, {"failed-open", ".h"}, {"open-read-close", ""}} {
		var input []byte
		popularity := w.newZipf()
		for range 1 << 14 {
			chosen := files[popularity.Uint64()]
			input = fmt.Appendf(input, "%d %s%s\n", len(chosen.data), chosen.path, operation.pathSuffix)
		}
		output, err := w.runProgram(input, program, operation.name, fmt.Sprint(int64(w.Duration)), w.path)
		if err != nil {
			return err
		}
		measured := w.addMeasurement("-" + operation.name)
		for latency := range slices.Chunk(output, 8) {
			measured.addLatency(time.Duration(binary.NativeEndian.Uint64(latency)))
		}
	}
	return nil
}

func (w *workspace) runProgram(input []byte, name string, arguments ...string) ([]byte, error) {
	var messages bytes.Buffer
	command := exec.CommandContext(w.ctx, name, arguments...)
	command.Stdin, command.Stderr = bytes.NewReader(input), &messages
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("%s: %w\n%s", name, err, &messages)
	}
	return output, nil
}
