// Runner runs the repository's tests and reproduction scripts. It builds once, and then runs each
// top-level test and each script as a job: in its own process, session and mount namespace, longest
// first, within a budget that all runners on the machine share. It retries nothing.
// CONTRIBUTING.md describes its use, and journal/test-runner.md its design.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	_ "nelmark.example/nelfs/internal/sys/stoptimer" // see that package
)

const usage = `Usage: go run ./test/runner [FLAG...] [PACKAGE...] [-- TEST_BINARY_FLAG...]

Run it as root, in the repository's root. It uses the CPUs of its affinity.
`

type options struct {
	packagePatterns  []string
	testArguments    []string
	runPattern       string
	scriptNames      []string
	scriptBinary     string
	usesRaceDetector bool
	isVerbose        bool
	isExclusive      bool
	runCount         int
	cpuLimit         float64
	timeout          time.Duration
	ledgerDirectory  string
}

func parseOptions(arguments []string, output io.Writer) (options, error) {
	var o options
	if index := slices.Index(arguments, "--"); index >= 0 {
		arguments, o.testArguments = arguments[:index], arguments[index+1:]
	}
	flags := flag.NewFlagSet("runner", flag.ContinueOnError)
	flags.SetOutput(output)
	flags.Usage = func() {
		fmt.Fprint(output, usage)
		flags.PrintDefaults()
	}
	flags.StringVar(&o.runPattern, "run", "", "run the tests that match `pattern`; the part after the first slash selects subtests")
	flags.Func("scripts", "run the reproductions with these `names`, separated by spaces: quick, long, release, a bug's ID or a script", func(names string) error {
		o.scriptNames = append(o.scriptNames, strings.Fields(names)...)
		return nil
	})
	flags.StringVar(&o.scriptBinary, "binary", "", "`path` of the nelfs binary for the scripts, with libnelfs.so beside it (default: the result of make build)")
	flags.BoolVar(&o.usesRaceDetector, "race", false, "build the tests and their nelfs binary with the race detector")
	flags.BoolVar(&o.isVerbose, "v", false, "print the output of jobs that pass too")
	flags.BoolVar(&o.isExclusive, "exclusive", false, "run each job while no other job runs on this machine")
	flags.IntVar(&o.runCount, "count", 1, "run each job this many times; every failure counts")
	flags.Float64Var(&o.cpuLimit, "cpus", 0, "admit this runner's jobs for at most this many CPUs (default: three quarters of the affinity)")
	flags.DurationVar(&o.timeout, "timeout", 0, fmt.Sprintf("end a job after this time (default: %v for a test, %v for a script)", testTimeout, scriptTimeout))
	flags.StringVar(&o.ledgerDirectory, "ledger", "/run/nelfs-test-runner", "`directory` through which runners share the budget")
	if err := flags.Parse(arguments); err != nil {
		return o, err
	}
	o.packagePatterns = flags.Args()
	switch {
	case slices.ContainsFunc(o.packagePatterns, func(pattern string) bool { return strings.HasPrefix(pattern, "-") }):
		return o, errors.New("the runner's flags must precede the packages, and the test binaries' flags must follow --")
	case len(o.packagePatterns) == 0 && len(o.scriptNames) == 0:
		return o, errors.New("name a package, such as ./..., or give -scripts")
	case o.runCount < 1 || o.cpuLimit < 0 || o.timeout < 0:
		return o, errors.New("-count must be positive, and -cpus and -timeout must not be negative")
	}
	return o, nil
}

func main() {
	if len(os.Args) == 3 && os.Args[1] == superviseCommand {
		os.Exit(runSupervisor(os.Args[2]))
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP, syscall.SIGPIPE)
	err := run(ctx, os.Args[1:], os.Stdout)
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "runner:", err)
		os.Exit(1)
	}
}

// run returns nil if every selected job has passed.
func run(ctx context.Context, arguments []string, output io.Writer) error {
	o, err := parseOptions(arguments, output)
	if err != nil {
		return err
	}
	if os.Geteuid() != 0 {
		return errors.New("each job gets a mount namespace, which needs root")
	}
	budget, err := openLedger(o.ledgerDirectory, o.cpuLimit, o.isExclusive)
	if err != nil {
		return err
	}
	costs, err := parseCosts(measuredCosts)
	if err != nil {
		return err
	}
	buildDirectory, err := createPublicDirectory("nelfs-build-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(buildDirectory)
	logDirectory, err := createPublicDirectory("nelfs-logs-")
	if err != nil {
		return err
	}
	defer os.Remove(logDirectory) // only if it is empty

	r := newReporter(output, o.isVerbose)
	s := &scheduler{ledger: budget, costs: costs, reporter: r, logDirectory: logDirectory, runCount: o.runCount}
	b := &builder{options: o, directory: buildDirectory, addJobs: s.addJobs}
	err = s.run(ctx, func() {
		if err := b.build(ctx); err != nil && ctx.Err() == nil {
			r.reportBuildFailure(err)
		}
	})
	return errors.Join(err, r.printSummary())
}

// createPublicDirectory returns the canonical path of a new temporary directory that all users can search.
func createPublicDirectory(prefix string) (string, error) {
	path, err := os.MkdirTemp("", prefix)
	if err != nil {
		return "", err
	}
	if err := os.Chmod(path, 0o755); err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(path)
}
