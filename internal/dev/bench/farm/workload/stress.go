package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"nelmark.example/nelfs/internal/dev/bench/job"
)

// The stress phases are no part of the job. In each, all workers do what nelfs handles worst. worker/stress.c has their steps.
const (
	Open      Phase = "open"
	Browse    Phase = "browse"
	Revoke    Phase = "revoke"
	Reread    Phase = "reread"
	Mutate    Phase = "mutate"
	Log       Phase = "log"
	Lock      Phase = "lock"
	Directory Phase = "directory"
)

// StressPhases lists the stress phases in their order.
var StressPhases = []Phase{Open, Browse, Revoke, Reread, Mutate, Log, Lock, Directory}

// IsStress reports whether phase is one of StressPhases.
func (p Phase) IsStress() bool { return slices.Contains(StressPhases, p) }

const (
	// MaxOpenFileCount is MAX_OPEN_COUNT in stress.c.
	MaxOpenFileCount = 10000

	hotFileCount       = 256 // 1 << HOT_FILE_BITS
	initialRecordCount = 200 // of INITIAL_SIZE
	kindInitial        = 'i'
	kindMiddle         = 'm'
	kindLast           = 'z'
	// licenseGroupID is a supplementary group of all users, until Revoke.
	licenseGroupID = firstID + 100
)

// stressPaths has the file or directory of each phase.
var stressPaths = map[Phase]string{
	Open: SoftwareVolume + "/open", Browse: SoftwareVolume + "/hot", Mutate: SoftwareVolume + "/hot", Revoke: SoftwareVolume + "/license",
	Log: Shows[0] + "/shared.log", Lock: Shows[0] + "/locked.log", Directory: Shows[0] + "/shared",
}

// isRevoked holds for half of the users.
func isRevoked(worker int) bool { return getUserID(worker)%2 == 1 }

func formatRecord(worker, sequence int, kind rune) string {
	return fmt.Sprintf("%08d.%08d.%c\n", worker, sequence, kind)
}

func formatInitialRecords(index int) []byte {
	return bytes.Repeat([]byte(formatRecord(index, 0, kindInitial)), initialRecordCount)
}

// GenerateStressInputs adds what the stress phases among phases need to root. It needs the capability to change a file's group.
func (j *Job) GenerateStressInputs(ctx context.Context, root string, phases []Phase) error {
	for _, phase := range phases {
		name := stressPaths[phase]
		files, mode := map[string][]byte{}, os.FileMode(0o666)
		switch phase {
		case Open:
			for index := range j.OpenFileCount {
				files[fmt.Sprint(name, "/", index)] = []byte(formatRecord(index, 0, kindInitial))
			}
		case Browse, Mutate:
			for index := range hotFileCount {
				files[fmt.Sprint(name, "/", index)] = formatInitialRecords(index)
			}
		case Revoke:
			files[name], mode = []byte("key"), 0o640
		case Log, Lock:
			files[name] = nil
		case Directory:
		default:
			continue
		}
		err := job.WriteFiles(ctx, root, files)
		for file := range files {
			err = errors.Join(err, os.Chown(filepath.Join(root, file), -1, licenseGroupID), os.Chmod(filepath.Join(root, file), mode))
		}
		if path := filepath.Join(root, name); phase == Open || phase == Directory {
			err = errors.Join(err, os.MkdirAll(path, 0o755), os.Chmod(path, 0o777))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// getStressStep returns an input line of stress.c, as words.
func (w *Worker) getStressStep(phase Phase) []string {
	path, index, duration := filepath.Join(w.root, stressPaths[phase]), fmt.Sprint(w.Index), fmt.Sprint(w.job.StressDuration.Nanoseconds())
	switch phase {
	case Open:
		return []string{string(phase), path, index, fmt.Sprint(w.job.OpenFileCount)}
	case Reread:
		return []string{string(phase), index}
	case Browse:
		return []string{string(phase), path, index, duration, "0"}
	case Mutate:
		return []string{string(Browse), path, index, duration, fmt.Sprint(w.job.MutationPercent)}
	case Revoke:
		return []string{string(phase), path, GetNoticePath(w.program), duration, fmt.Sprint(isRevoked(w.Index))}
	default:
		return []string{string(phase), path, index, duration}
	}
}

// GetNoticePath returns the local file that tells the workers of program that the revocation has taken effect.
func GetNoticePath(program string) string { return program + ".revoked" }

// CheckStressPhase checks that the records of workerCount workers are each in root once, if phase writes any.
func CheckStressPhase(root string, phase Phase, workerCount int) error {
	path := filepath.Join(root, stressPaths[phase])
	var records []string
	switch phase {
	case Log, Lock:
		text, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		records = slices.Collect(strings.Lines(string(text)))
	case Directory:
		entries, err := os.ReadDir(path)
		if err != nil {
			return err
		}
		for _, entry := range entries {
			records = append(records, entry.Name()+"\n")
		}
	case Mutate:
		for index := range hotFileCount {
			text, err := os.ReadFile(fmt.Sprint(path, "/", index))
			if err != nil {
				return err
			}
			records = slices.AppendSeq(records, strings.Lines(string(bytes.TrimPrefix(text, formatInitialRecords(index)))))
		}
		slices.Sort(records)
	default:
		return nil
	}
	return checkRecords(path, records, workerCount)
}

// checkRecords requires each worker's records in sequence, up to its last one.
func checkRecords(path string, records []string, workerCount int) error {
	nextSequences, finishedWorkers := map[int]int{}, map[int]bool{}
	for _, record := range records {
		var worker int
		_, _ = fmt.Sscanf(record, "%d", &worker) // The whole record is compared below.
		isLast := record == formatRecord(worker, nextSequences[worker], kindLast)
		if worker >= workerCount || finishedWorkers[worker] || !isLast && record != formatRecord(worker, nextSequences[worker], kindMiddle) {
			return fmt.Errorf("%w: %s has the record %.100q, which is damaged, repeated or follows a lost one", job.ErrWrongResult, path, record)
		}
		nextSequences[worker]++
		if isLast {
			finishedWorkers[worker] = true
		}
	}
	if len(finishedWorkers) != workerCount {
		return fmt.Errorf("%w: %s has the last record of %d workers, expected %d", job.ErrWrongResult, path, len(finishedWorkers), workerCount)
	}
	return nil
}
