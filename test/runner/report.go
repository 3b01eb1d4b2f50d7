package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"
)

// The report has excerpts of a failed job's files. Its log directory keeps them whole.
const maxOutputExcerptSize, maxLogExcerptSize, maxLogExcerptCount = 100_000, 3000, 12

// reporter prints the report. It is safe for concurrent use.
type reporter struct {
	isVerbose bool
	startTime time.Time
	pressure  pressureHistory

	mutex        sync.Mutex // guards the fields below
	output       io.Writer
	counts       map[verdict]int
	failedNames  []string
	totalCPUTime time.Duration
}

func newReporter(output io.Writer, isVerbose bool) *reporter {
	r := &reporter{output: output, isVerbose: isVerbose, startTime: time.Now(), counts: map[verdict]int{}}
	r.pressure.addSample()
	return r
}

// reportResult removes the job's log directory unless the job has failed or was interrupted.
func (r *reporter) reportResult(result result, startTime time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.counts[result.verdict]++
	r.totalCPUTime += time.Duration(result.usage.CPUs * float64(result.usage.duration))
	fmt.Fprintf(r.output, "%-5s %s\n", result.verdict, formatCost(result.job, result.usage))
	switch result.verdict {
	case verdictFailed:
		r.failedNames = append(r.failedNames, result.job.name)
		r.pressure.addSample()
		fmt.Fprintf(r.output, "--- FAIL: %s (%s): %s\n", result.job.name, result.job.packagePath, result.reason)
		r.printIndented(fmt.Sprintf("started at %s\n%s\nlogs: %s", startTime.Format(time.TimeOnly), r.pressure.describeSince(startTime), result.logDirectory))
		r.printIndented(getExcerpt(result.output, maxOutputExcerptSize))
		r.printLogExcerpts(result.logDirectory)
		return
	case verdictInterrupted:
		r.printIndented("logs: " + result.logDirectory)
		return
	}
	switch {
	case r.isVerbose:
		r.printIndented(result.output)
	case result.verdict == verdictSkipped:
		for _, line := range skipPattern.FindAllString(result.output, -1) {
			r.printIndented(strings.TrimSpace(line))
		}
	case result.verdict != verdictPassed:
		r.printIndented(getExcerpt(getLastLine(result.output), 200))
	}
	if err := os.RemoveAll(result.logDirectory); err != nil {
		r.printIndented(err.Error())
	}
}

func (r *reporter) printLogExcerpts(directory string) {
	count := 0
	_ = filepath.WalkDir(directory, func(path string, _ fs.DirEntry, _ error) error { // the function returns no error
		if text, _ := os.ReadFile(path); len(text) > 0 && filepath.Base(path) != outputFileName && count < maxLogExcerptCount {
			count++
			r.printIndented(fmt.Sprintf("%s:\n%s", path, getExcerpt(string(text), maxLogExcerptSize)))
		}
		return nil
	})
}

// printIndented keeps a job's output from starting a line of the report.
func (r *reporter) printIndented(text string) {
	for line := range strings.Lines(text) {
		fmt.Fprintln(r.output, "    "+strings.TrimSuffix(line, "\n"))
	}
}

// getExcerpt omits the middle of a text that exceeds maxSize bytes.
func getExcerpt(text string, maxSize int) string {
	if len(text) <= maxSize {
		return text
	}
	return fmt.Sprintf("%s [%d bytes omitted] %s", text[:maxSize/2], len(text)-maxSize, text[len(text)-maxSize/2:])
}

func (r *reporter) reportBuildFailure(err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.failedNames = append(r.failedNames, "build")
	fmt.Fprintln(r.output, "--- FAIL: build")
	r.printIndented(err.Error())
}

func (r *reporter) reportProgress(text string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.output, "# %.0f s: %s; %s\n", time.Since(r.startTime).Seconds(), text, r.pressure.describeSince(time.Now().Add(-progressInterval)))
}

// printSummary returns an error unless some job has run and none has failed.
func (r *reporter) printSummary() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	fmt.Fprintf(r.output, "# %.0f s, %.0f s of CPU time", time.Since(r.startTime).Seconds(), r.totalCPUTime.Seconds())
	for _, verdict := range slices.Sorted(maps.Keys(r.counts)) {
		fmt.Fprintf(r.output, ", %s: %d", verdict, r.counts[verdict])
	}
	fmt.Fprintln(r.output)
	switch {
	case len(r.failedNames) > 0:
		return fmt.Errorf("failed: %s", strings.Join(r.failedNames, " "))
	case len(r.counts) == 0:
		return errors.New("no test or script has run")
	}
	return nil
}
