// Package verify checks the promises from outside, through system calls on any
// file system. It touches nothing but a directory that it creates and removes,
// and causes no fault itself.
package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // bounds a stop of the world beside blocked threads
)

const (
	// defaultCallLimit is promise 5.
	defaultCallLimit = 30 * time.Second
	roundCount       = 25
)

// Status is the result of one check.
type Status string

// The statuses.
const (
	Passed   Status = "ok"
	Failed   Status = "FAILED"
	Untested Status = "untested" // nothing was wrong, but this run could not have shown it
)

// Result is one line of the report.
type Result struct {
	Promise string `json:"promise"`
	Check   string `json:"check"`
	Status  Status `json:"status"`
	Detail  string `json:"detail,omitempty"`
}

// Options configure Run.
type Options struct {
	// Directories are one directory as two mounts show it. They may be equal.
	Directories [2]string
	// Duration is how long the workload runs during which the administrator may cause faults.
	Duration  time.Duration
	CallLimit time.Duration // 0 selects 30 s
	OnResult  func(Result)
	// OnWorkload runs when that workload starts.
	OnWorkload func()
}

// views is one directory as the two mounts show it.
type views [2]string

func (v views) join(name string) views {
	return views{filepath.Join(v[0], name), filepath.Join(v[1], name)}
}

// untestedError is the reason why a check could not run.
type untestedError struct{ error }

type check struct {
	promise, name string
	// runRound changes things through the first view, and observes them through the second.
	runRound func(directory views) error
}

var checks = []check{
	{"P2", "concurrent appends land once and whole", checkAppends},
	{"P2", "one of several racing creates, mkdirs or renames wins", checkRaces},
	{"P3", "written data is visible at once", checkData},
	{"P3", "changed attributes are visible at once", checkAttributes},
	{"P3", "created, renamed and removed names are visible at once", checkNames},
	{"P4", "a revoked permission stops the next call", checkRevocation},
	{"locks", "flock and fcntl locks exclude the other mount", checkLocks},
	{"handles", "an open file outlives its name", checkUnlinkedFile},
}

// Run reports each Result through options.OnResult. Its error means that the
// checks could not run or finish, and never that one failed.
func Run(ctx context.Context, options Options) (err error) {
	options.CallLimit = cmp.Or(options.CallLimit, defaultCallLimit)
	// Mode 0700 keeps other users from planting symlinks in it.
	created, err := os.MkdirTemp(options.Directories[0], "nelfs-verify-")
	if err != nil {
		return fmt.Errorf("%w; give a directory in which this user can create files (a server may squash root)", err)
	}
	defer func() {
		if removeErr := runWithin(options.CallLimit+options.Duration, func() error { return os.RemoveAll(created) }); removeErr != nil {
			err = errors.Join(err, fmt.Errorf("clean up: %w; remove %s later", removeErr, created))
		}
	}()
	scratch := views(options.Directories).join(filepath.Base(created))
	var devices [2]uint64
	for index, path := range scratch {
		info, err := os.Stat(path)
		if err != nil {
			return fmt.Errorf("%w; either the two paths are not the same directory, or the second mount breaks promise 3", err)
		}
		devices[index] = info.Sys().(*syscall.Stat_t).Dev
	}
	for index, check := range checks {
		result := Result{Promise: check.promise, Check: check.name, Status: Passed}
		err := runRounds(ctx, check, scratch.join(strconv.Itoa(index)), options.CallLimit)
		switch _, isUntested := errors.AsType[untestedError](err); {
		case ctx.Err() != nil:
			return context.Cause(ctx)
		case isUntested:
			result.Status, result.Detail = Untested, err.Error()
		case err != nil:
			result.Status, result.Detail = Failed, err.Error()
		case devices[0] == devices[1]:
			result.Status, result.Detail = Untested, "holds within one mount; give the directory on a second mount too"
		}
		options.OnResult(result)
	}
	return runWorkload(ctx, scratch, options)
}

// runRounds gives each round a new directory, and swaps the mounts between rounds.
func runRounds(ctx context.Context, check check, prefix views, limit time.Duration) error {
	for round := 0; round < roundCount && ctx.Err() == nil; round++ {
		suffix := "-" + strconv.Itoa(round)
		directory := views{prefix[round%2] + suffix, prefix[1-round%2] + suffix}
		if err := runWithin(limit, func() error {
			if err := os.Mkdir(directory[0], 0o700); err != nil {
				return err
			}
			return check.runRound(directory)
		}); err != nil {
			return err
		}
	}
	return nil
}

// runWithin leaves action running if it is blocked in the kernel.
func runWithin(limit time.Duration, action func() error) error {
	result := make(chan error, 1)
	go func() { result <- action() }()
	select {
	case err := <-result:
		return err
	case <-time.After(limit):
		return fmt.Errorf("no result within %v", limit)
	}
}

// runSteps stops at the first error.
func runSteps(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// expectError returns nil if actual is expected.
func expectError(action string, actual, expected error) error {
	if errors.Is(actual, expected) {
		return nil
	}
	return fmt.Errorf("%s: expected %q, got %q", action, expected.Error(), cmp.Or(actual, errors.New("success")).Error())
}

// expectValue returns err, or an error if actual differs from expected.
func expectValue[Value comparable](subject string, actual, expected Value, err error) error {
	if err == nil && actual != expected {
		return fmt.Errorf("%s: expected %#v, got %#v", subject, expected, actual)
	}
	return err
}
