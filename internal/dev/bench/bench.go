// Package bench times file operations in any directory and checks every answer.
// docs/reference/benchmarks.md describes the cases and the method.
package bench

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/dev/bench/histogram"
)

// Options configure Run.
type Options struct {
	// Directories are measured alternately. Ratios are relative to the first.
	Directories []string
	// PeerDirectory is the first directory on another mount, or empty.
	PeerDirectory string
	// Costs give the rooflines, whose local time is that of the last directory. Run measures those that are zero.
	Costs         Costs
	WorkerCount   int           // of each job
	JobSize       int           // in percent
	Cases         []string      // a subset of GetCaseNames
	RunCount      int           // runs of each case in each directory
	Duration      time.Duration // of each repeated measurement
	FileCount     int           // files that the lookup, read and readdir cases choose from
	SequentialMiB int
	SourceCount   int // C files in the build
	JobCount      int // parallel jobs of the build
	Progress      io.Writer
}

// Sample is one run of one measurement.
type Sample struct {
	histogram.Summary
	// Rate is in operations per second. A sequential operation moves 1 MiB.
	Rate float64 `json:"operations_per_second"`
	OperationCounts

	transfer transfer
}

// Result holds all runs of one measurement in one directory.
type Result struct {
	Name      string   `json:"name"`
	Directory string   `json:"directory"`
	Runs      []Sample `json:"runs"`
	Median    Sample   `json:"median"` // the run with the median rate; the slower of two
	// TimeRatio is the first directory's time per operation divided by this one's.
	TimeRatio float64 `json:"time_ratio"`
	// Roofline is for one operation. It is zero except for a transfer, or a job on nelfs, that also ran in another directory.
	Roofline time.Duration `json:"roofline_ns,omitzero"`
}

// Run measures each case in a new subdirectory of each directory, and removes
// those subdirectories. It stops at the first failed call or wrong answer.
func Run(ctx context.Context, options Options) ([]Result, error) {
	return runCases(ctx, options, systemCalls)
}

func runCases(ctx context.Context, options Options, calls fileCalls) ([]Result, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if err := options.resolveDirectories(); err != nil {
		return nil, err
	}
	var results []Result
	for _, benchmark := range cases {
		if !slices.Contains(options.Cases, benchmark.name) {
			continue
		}
		// caseResults[measurement][directory]: a case reports the same measurements in every run.
		var caseResults [][]Result
		for run := range options.RunCount {
			seed := rand.Uint64() // new in each run, equal in all directories
			for directoryIndex, directory := range options.Directories {
				fmt.Fprintf(options.Progress, "%s: run %d of %d in %s\n", benchmark.name, run+1, options.RunCount, directory)
				measurements, err := runInWorkspace(ctx, options, calls, directory, seed, benchmark.run)
				if err != nil {
					return nil, fmt.Errorf("case %s in %s: %w", benchmark.name, directory, err)
				}
				for index, measured := range measurements {
					if index == len(caseResults) {
						caseResults = append(caseResults, make([]Result, len(options.Directories)))
					}
					result := &caseResults[index][directoryIndex]
					result.Name, result.Directory = benchmark.name+measured.suffix, directory
					result.Runs = append(result.Runs, measured.summarize())
				}
			}
		}
		for _, alternatives := range caseResults {
			computeRatios(alternatives)
			if err := options.setRooflines(alternatives); err != nil {
				return nil, fmt.Errorf("measure the costs for a roofline: %w", err)
			}
			results = append(results, alternatives...)
		}
	}
	return results, nil
}

// resolveDirectories makes the paths absolute and clean.
func (o *Options) resolveDirectories() (err error) {
	o.Directories = slices.Clone(o.Directories)
	for index := 0; index < len(o.Directories) && err == nil; index++ {
		o.Directories[index], err = filepath.Abs(o.Directories[index])
	}
	if o.PeerDirectory != "" && err == nil {
		o.PeerDirectory, err = filepath.Abs(o.PeerDirectory)
	}
	return err
}

// setRooflines takes one measurement's result for each directory.
func (o *Options) setRooflines(results []Result) error {
	local := results[len(results)-1]
	for index := range results[:len(results)-1] {
		result := &results[index]
		if transfer := result.Median.transfer; transfer.size > 0 {
			roofline, err := transfer.getRoofline(local.Median.Rate)
			if err != nil {
				return err
			}
			result.Roofline = roofline
		}
		if result.Median.RoundTripCount == 0 {
			continue
		}
		if err := o.Costs.measureMissing(local.Directory); err != nil {
			return err
		}
		result.Roofline = o.Costs.getRoofline(local.Median.Mean, result.Median.OperationCounts)
		fmt.Fprintf(o.Progress, "%s: the roofline is %v + %d × (%v + %v) + %d × %v\n", result.Name, histogram.Round(local.Median.Mean),
			result.Median.RoundTripCount, histogram.Round(o.Costs.RoundTrip), callAllowance, result.Median.FlushCount, histogram.Round(o.Costs.Flush))
	}
	return nil
}

func (o Options) validate() error {
	for _, name := range o.Cases {
		if !slices.Contains(GetCaseNames(), name) {
			return fmt.Errorf("unknown case %q; the cases are %s", name, strings.Join(GetCaseNames(), ", "))
		}
	}
	for _, limit := range []struct {
		name           string
		value, maximum int
	}{
		{"runs", o.RunCount, 1000},
		{"files", o.FileCount, 1_000_000},
		{"sequential-mib", o.SequentialMiB, 4096}, // the data is held in memory twice
		{"sources", o.SourceCount, 10_000},
		{"jobs", o.JobCount, 1024},
		{"workers", o.WorkerCount, 1024},
		{"job-size", o.JobSize, 10_000},
	} {
		if limit.value < 1 || limit.value > limit.maximum {
			return fmt.Errorf("%s is %d, expected 1 to %d", limit.name, limit.value, limit.maximum)
		}
	}
	if o.Duration <= 0 {
		return fmt.Errorf("duration is %v, expected a positive value", o.Duration)
	}
	return nil
}
