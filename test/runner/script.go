package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// scriptDirectory has a README that describes the scripts' header.
	scriptDirectory = "test/reproductions"
	scriptTimeout   = 15 * time.Minute
	// scriptCPUCount is the size of a script's affinity. The scripts' races were tuned on that many CPUs.
	scriptCPUCount = 4
)

var (
	// scriptLibraries are the files of scriptDirectory that have no header.
	scriptLibraries = []string{"common.sh", "deployment.py", "faulty_disk.py", "harness.py", "image_snapshots.py", "io_uring_ring.py", "quota_disks.py", "upgrade_from_release.py"}
	headerPattern   = regexp.MustCompile(`(?m)^# reproduction: bug=(\S+) set=(quick|long|release|\d+\.\d+) expected=(.*\S)`)
	// rebootPattern matches the last line of a guest kernel.
	rebootPattern = regexp.MustCompile(`\[[ \d.]+\] reboot: .*`)
)

// script is a reproduction of a bug.
type script struct {
	path, bugID, setName string
	kernelSeries         string         // empty for the host's kernel
	symptom              *regexp.Regexp // nil if the bug is fixed
}

func readScripts(directory string) (scripts []script, _ error) {
	entries, err := os.ReadDir(directory)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if name := entry.Name(); slices.Contains([]string{".py", ".sh"}, filepath.Ext(name)) && !slices.Contains(scriptLibraries, name) {
			s, err := readScript(filepath.Join(directory, name))
			if err != nil {
				return nil, err
			}
			scripts = append(scripts, s)
		}
	}
	return scripts, nil
}

func readScript(path string) (script, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return script{}, err
	}
	header := headerPattern.FindStringSubmatch(string(text))
	if header == nil {
		return script{}, fmt.Errorf("%s lacks the line '# reproduction: bug=ID set=quick|long|release|KERNEL_SERIES expected=pass|PATTERN'", path)
	}
	s := script{path: path, bugID: header[1], setName: header[2]}
	if strings.Contains(s.setName, ".") {
		s.setName, s.kernelSeries = "long", s.setName
	}
	if header[3] != "pass" {
		if s.symptom, err = regexp.Compile(header[3]); err != nil {
			return s, fmt.Errorf("the header of %s: %w", path, err)
		}
	}
	return s, nil
}

func (s script) hasName(name string) bool {
	return name == s.bugID || name == s.setName || name == filepath.Base(s.path)
}

func selectScripts(scripts []script, names []string) ([]script, error) {
	for _, name := range names {
		if !slices.ContainsFunc(scripts, func(s script) bool { return s.hasName(name) }) {
			return nil, fmt.Errorf("%s has no set, bug or script named %q", scriptDirectory, name)
		}
	}
	return slices.DeleteFunc(slices.Clone(scripts), func(s script) bool { return !slices.ContainsFunc(names, s.hasName) }), nil
}

func (s script) classify(exitStatus int, output string) verdict {
	switch {
	case exitStatus == 0 && s.symptom == nil:
		return verdictPassed
	case exitStatus == 0:
		return verdictBugNotShown
	case exitStatus == 1 && s.symptom != nil && s.symptom.MatchString(getLastLine(output)) && !strings.Contains(output, "Traceback (most recent"):
		return verdictExpectedFailure
	}
	return verdictFailed
}

func getLastLine(output string) string {
	output = strings.TrimSpace(rebootPattern.ReplaceAllString(output, ""))
	return output[strings.LastIndexByte(output, '\n')+1:]
}

// getArguments returns the command that runs s with binaryPath.
func (s script) getArguments(binaryPath string) (arguments []string) {
	if s.kernelSeries != "" {
		arguments = append(arguments, "scripts/with-kernel", s.kernelSeries)
	}
	if filepath.Ext(s.path) == ".py" {
		return append(arguments, "env", "PYTHONDONTWRITEBYTECODE=1", "/usr/bin/python3", s.path, binaryPath)
	}
	return append(arguments, "bash", s.path, binaryPath)
}

func (b *builder) buildScriptJobs(ctx context.Context) error {
	if len(b.scriptNames) == 0 {
		return nil
	}
	directory, err := filepath.Abs(scriptDirectory)
	if err != nil {
		return err
	}
	scripts, err := readScripts(directory)
	if err != nil {
		return err
	}
	if scripts, err = selectScripts(scripts, b.scriptNames); err != nil {
		return err
	}
	if b.scriptBinary == "" {
		if _, err := runTool(exec.CommandContext(ctx, "make", "build")); err != nil {
			return err
		}
	}
	binaryPath, err := filepath.Abs(cmp.Or(b.scriptBinary, "bin/nelfs"))
	if err != nil {
		return err
	}
	var jobs []*job
	for _, s := range scripts {
		c := command{Arguments: s.getArguments(binaryPath), Timeout: cmp.Or(b.timeout, scriptTimeout)}
		jobs = append(jobs, &job{name: filepath.Base(s.path), packagePath: scriptDirectory, command: c, classify: s.classify, cpuCount: scriptCPUCount})
	}
	b.addJobs(jobs)
	return nil
}
