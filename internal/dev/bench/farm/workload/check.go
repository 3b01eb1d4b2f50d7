package workload

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"nelmark.example/nelfs/internal/dev/bench/job"
)

const logName = "render.log"

func getObjectName(worker int) string { return fmt.Sprintf("objects/%d.o", worker) }

func getFrameName(frame int) string { return fmt.Sprintf("frames/%d.exr", frame) }

func (j *Job) listFrames(worker int) (frames []int) {
	for index := range j.FrameCount {
		frames = append(frames, worker*j.FrameCount+index)
	}
	return frames
}

// CheckWorker checks the content and owner of the files that a worker has written in phases.
func (j *Job) CheckWorker(root string, worker int, phases []Phase) error {
	show := filepath.Join(root, GetShow(worker))
	if slices.Contains(phases, Compile) {
		path := filepath.Join(show, getObjectName(worker))
		object, err := os.ReadFile(path)
		if err != nil || !bytes.Contains(object, binary.NativeEndian.AppendUint64(nil, j.HeaderSum+uint64(worker))) {
			return errors.Join(fmt.Errorf("%w: %s lacks the sum of the headers' constants", job.ErrWrongResult, path), err)
		}
		if err := checkOwner(path, worker); err != nil {
			return err
		}
	}
	if !slices.Contains(phases, Publish) {
		return nil
	}
	for _, frame := range j.listFrames(worker) {
		expected := make([]byte, 0, frameSize)
		for index := range uint64(frameSize / wordSize) {
			expected = binary.NativeEndian.AppendUint64(expected, j.Seed*(uint64(frame)<<32|(index+1)))
		}
		if err := job.CheckFiles(show, map[string][]byte{getFrameName(frame): expected}); err != nil {
			return err
		}
		if err := checkOwner(filepath.Join(show, getFrameName(frame)), worker); err != nil {
			return err
		}
	}
	return nil
}

func checkOwner(path string, worker int) error {
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	if owner := info.Sys().(*syscall.Stat_t).Uid; owner != getUserID(worker) {
		return fmt.Errorf("%w: %s belongs to user %d, expected %d", job.ErrWrongResult, path, owner, getUserID(worker))
	}
	return nil
}

// CheckShow checks that show has exactly the frames of the workers that have published,
// no lock or temporary file, and each frame's two log lines once and in order.
func (j *Job) CheckShow(root, show string, workers []int) error {
	var expectedNames, names []string
	nextParts := map[int]int{} // by frame
	for _, worker := range workers {
		if GetShow(worker) == show {
			for _, frame := range j.listFrames(worker) {
				expectedNames, nextParts[frame] = append(expectedNames, filepath.Base(getFrameName(frame))), 0
			}
		}
	}
	entries, listErr := os.ReadDir(filepath.Join(root, show, "frames"))
	log, err := os.ReadFile(filepath.Join(root, show, logName))
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	for _, entry := range entries {
		names = append(names, entry.Name())
	}
	if slices.Sort(expectedNames); !slices.Equal(names, expectedNames) {
		return fmt.Errorf("%w: the %d names in %s/frames are not those of its %d frames", job.ErrWrongResult, len(names), show, len(expectedNames))
	}
	lineCount := 0
	for line := range strings.Lines(string(log)) {
		lineCount++
		var frame int
		_, _ = fmt.Sscanf(line, "frame %d", &frame) // The whole line is compared below.
		if part, isKnown := nextParts[frame]; !isKnown || part > 1 || line != fmt.Sprintf("frame %d part %d\n", frame, part) {
			return fmt.Errorf("%w: line %d of %s/%s is damaged, repeated or out of order: %.100q", job.ErrWrongResult, lineCount, show, logName, line)
		}
		nextParts[frame]++
	}
	if lineCount != 2*len(nextParts) {
		return fmt.Errorf("%w: %s/%s has %d lines, expected %d", job.ErrWrongResult, show, logName, lineCount, 2*len(nextParts))
	}
	return nil
}
