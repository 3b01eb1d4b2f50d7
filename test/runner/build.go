package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/test/artifact"
)

const (
	testTimeout = 45 * time.Minute
	// clusterPackage is imported by the tests that execute the nelfs binary.
	clusterPackage = "nelmark.example/nelfs/test/testcluster"
	// scalePackage has many clients in each test process, which would starve their server if they had a
	// raised weight. It also evicts its disk images from the page cache, so they cannot be on a tmpfs.
	scalePackage = "test/scale"
)

// builder turns the options into jobs, which it passes to addJobs as soon as they can run.
type builder struct {
	options
	directory string // for the test binaries and their artifacts
	addJobs   func([]*job)
}

// testPackage is a package that has tests.
type testPackage struct {
	importPath, relativePath, directory string
	binaryPath                          string
	usesNelfs                           bool
}

func (b *builder) build(ctx context.Context) error {
	scriptsResult := make(chan error)
	go func() { scriptsResult <- b.buildScriptJobs(ctx) }()
	return errors.Join(b.buildTestJobs(ctx), <-scriptsResult)
}

func (b *builder) buildTestJobs(ctx context.Context) error {
	if len(b.packagePatterns) == 0 {
		return nil
	}
	packages, err := listPackages(ctx, b.packagePatterns)
	if err != nil {
		return err
	}
	if err := b.compile(ctx, packages); err != nil {
		return err
	}
	var group errgroup.Group
	if slices.ContainsFunc(packages, func(p *testPackage) bool { return p.usesNelfs }) {
		if _, err := artifact.GetShared(b.directory, artifact.NelfsName, artifact.BuildNelfs(".", b.usesRaceDetector)); err != nil {
			return err
		}
	}
	for _, p := range packages {
		group.Go(func() error { return b.addTestJobs(ctx, p) })
	}
	return group.Wait()
}

// listPackages returns the packages that match patterns and have tests.
func listPackages(ctx context.Context, patterns []string) (packages []*testPackage, _ error) {
	const format = `{{.ImportPath}}{{"\t"}}{{.Module.Path}}{{"\t"}}{{.Dir}}{{"\t"}}{{join .Deps " "}}`
	output, err := runTool(exec.CommandContext(ctx, "go", append([]string{"list", "-test", "-f", format}, patterns...)...))
	for line := range strings.Lines(output) {
		fields := strings.Split(line, "\t")
		if importPath, isTest := strings.CutSuffix(fields[0], ".test"); isTest {
			packages = append(packages, &testPackage{
				importPath: importPath, relativePath: strings.TrimPrefix(importPath, fields[1]+"/"), directory: fields[2],
				usesNelfs: slices.Contains(strings.Fields(fields[3]), clusterPackage),
			})
		}
	}
	return packages, err
}

// compile sets each package's binaryPath. `go test -c` names a binary after the last element
// of its import path, so packages that share that element are compiled in different batches.
func (b *builder) compile(ctx context.Context, packages []*testPackage) error {
	for batchIndex := 0; len(packages) > 0; batchIndex++ {
		batch := map[string]*testPackage{}
		outputDirectory := filepath.Join(b.directory, fmt.Sprint("batch", batchIndex))
		command := exec.CommandContext(ctx, "go", "test", "-c", fmt.Sprint("-race=", b.usesRaceDetector), "-o", outputDirectory+"/")
		var remaining []*testPackage
		for _, p := range packages {
			if name := path.Base(p.importPath); batch[name] == nil {
				batch[name], command.Args = p, append(command.Args, p.importPath)
			} else {
				remaining = append(remaining, p)
			}
		}
		if _, err := runTool(command); err != nil {
			return err
		}
		for name, p := range batch {
			p.binaryPath = filepath.Join(b.directory, name+strings.Repeat("_", batchIndex)+".test")
			if err := os.Rename(filepath.Join(outputDirectory, name+".test"), p.binaryPath); err != nil {
				return err
			}
		}
		packages = remaining
	}
	return nil
}

var testNamePattern = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\S*$`)

// addTestJobs adds a job for each selected test, seed corpus and example of p.
func (b *builder) addTestJobs(ctx context.Context, p *testPackage) error {
	// By default a binary with the race detector sleeps for a second before it exits.
	environment := []string{artifact.DirectoryVariable + "=" + b.directory, "GORACE=atexit_sleep_ms=0 " + os.Getenv("GORACE")}
	topLevelPattern, subtestPattern, _ := strings.Cut(b.runPattern, "/")
	list := exec.CommandContext(ctx, p.binaryPath, append([]string{"-test.list=" + cmp.Or(topLevelPattern, ".")}, b.testArguments...)...)
	list.Dir = p.directory
	list.Env = append(list.Environ(), environment...)
	output, err := runTool(list)
	if err != nil {
		return err
	}
	var jobs []*job
	timeout := cmp.Or(b.timeout, testTimeout)
	for _, name := range testNamePattern.FindAllString(output, -1) {
		// The supervisor's timeout comes first, because it also gets the nodes' goroutine dumps.
		arguments := []string{
			p.binaryPath, "-test.paniconexit0", fmt.Sprint("-test.timeout=", timeout+time.Minute),
			"-test.v", // only this shows a skip
			"-test.run=" + strings.TrimSuffix("^"+name+"$/"+subtestPattern, "/"),
		}
		c := command{Arguments: append(arguments, b.testArguments...), Directory: p.directory, Environment: environment, Timeout: timeout}
		if p.relativePath != scalePackage {
			c.SessionNice, c.UsesTmpfs = testSessionNice, true
		}
		jobs = append(jobs, &job{name: name, packagePath: p.relativePath, command: c, classify: classifyTest})
	}
	b.addJobs(jobs)
	return nil
}

// skipPattern matches the result line of a skipped test or subtest.
var skipPattern = regexp.MustCompile(`(?m)^ *--- SKIP: .*`)

func classifyTest(exitStatus int, output string) verdict {
	if exitStatus != 0 || strings.Contains(output, "testing: warning: no tests to run") {
		return verdictFailed
	}
	if skipPattern.MatchString(output) {
		return verdictSkipped
	}
	return verdictPassed
}

// runTool returns the standard output of command, or an error that includes all of its output.
func runTool(command *exec.Cmd) (string, error) {
	var stdout, stderr bytes.Buffer
	command.Stdout, command.Stderr, command.WaitDelay = &stdout, &stderr, 5*time.Second
	if err := command.Run(); err != nil {
		return "", fmt.Errorf("%s: %w\n%s%s", getExcerpt(command.String(), 200), err, &stdout, &stderr)
	}
	return stdout.String(), nil
}
