package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"nelmark.example/nelfs/internal/mount/profile"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/internal/sys/launch"
)

// jobProfile is the output of `nelfs run --profile`.
type jobProfile struct {
	launch.Result
	profile.Report
	// Warning says which mounts are missing.
	Warning string `json:"warning,omitempty"`
}

// runWithProfile returns the command's exit status. A mount that cannot profile does not keep it from running.
func runWithProfile(library string, arguments []string, outputPath string, printsJSON bool) (exitStatus int, err error) {
	output := os.Stderr
	if outputPath != "" {
		if output, err = os.Create(outputPath); err != nil {
			return 0, fmt.Errorf("--output: %w", err)
		}
		defer output.Close()
	}
	var job jobProfile
	stopProfile, startErr := trace.StartProfile()
	if job.Result, err = launch.Supervise(library, arguments); err != nil {
		return 0, err
	}
	if job.Report, err = stopProfile(); startErr != nil || err != nil {
		job.Warning = errors.Join(startErr, err).Error()
	}
	buffered := bufio.NewWriter(output)
	if printsJSON {
		_ = json.NewEncoder(buffered).Encode(job) // Flush returns the error.
	} else {
		writeProfile(buffered, job)
	}
	if err := buffered.Flush(); err != nil {
		writeWarnings([]string{"cannot write the profile: " + err.Error()})
	}
	return job.ExitStatus, nil
}

func formatSeconds(duration time.Duration) string { return fmt.Sprintf("%.3f s", duration.Seconds()) }

func writeProfile(output io.Writer, job jobProfile) {
	var callCount uint64
	for _, kind := range job.Kinds {
		callCount += kind.Count
	}
	total := job.Times.GetTotal()
	fmt.Fprintf(output, "\nThe job took %s, with %s of CPU time. Its threads waited %s for nelfs, in %d round trips.\n",
		formatSeconds(job.Elapsed), formatSeconds(job.CPUTime), formatSeconds(total), callCount)
	if job.Warning != "" {
		fmt.Fprintln(output, "This is incomplete:", job.Warning)
	}
	if total == 0 {
		return
	}
	formatShare := func(duration time.Duration) string {
		return fmt.Sprintf("%.0f%%", 100*float64(duration)/float64(total))
	}
	type part struct {
		name string
		time time.Duration
	}
	parts := []part{{"client", job.Times.Client}, {"network", job.Times.Network}, {"server", job.Times.Server}, {"disk", job.Times.Disk}, {"other clients", job.Times.OtherClients}}
	if job.Times.Unknown > 0 {
		parts = append(parts, part{"unknown", job.Times.Unknown})
	}
	fmt.Fprintln(output)
	writeTableTo(output, "WHERE\tTIME\tSHARE", parts, func(row part) []any { return []any{row.name, formatSeconds(row.time), formatShare(row.time)} })
	fmt.Fprintln(output)
	writeTableTo(output, "CALL\tCOUNT\tFAILED\tBYTES\tMEAN\tTIME\tSHARE", job.Kinds, func(kind profile.Usage) []any {
		mean := (kind.Time / time.Duration(kind.Count)).Round(time.Microsecond)
		return []any{kind.Name, kind.Count, kind.FailureCount, formatSize(float64(kind.Size)), mean, formatSeconds(kind.Time), formatShare(kind.Time)}
	})
	for _, list := range []struct {
		heading string
		usages  []profile.Usage
	}{{"MOST FREQUENT PATHS", job.FrequentPaths}, {"MOST OFTEN MISSING", job.MissingPaths}, {"DIRECTORIES OF THE MISSING", job.MissingDirectories}} {
		if len(list.usages) > 0 {
			fmt.Fprintln(output)
			writeTableTo(output, "COUNT\tTIME\t"+list.heading, list.usages, func(path profile.Usage) []any { return []any{path.Count, formatSeconds(path.Time), path.Name} })
		}
	}
	if job.AreCountsApproximate {
		fmt.Fprintln(output, "\nThe job used too many paths to count each, so those counts may be too low.")
	}
}
