// Package cproject generates, builds and verifies a C project whose include
// path is long and deep, so that most of a build's path lookups fail with
// ENOENT, as they do in large projects.
//
// Each header and source file holds a random constant, and the linked program
// prints a checksum of all of them. A stale, lost or corrupted file therefore
// fails the build or changes the output.
package cproject

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

const (
	includeDirectoryCount = 20
	headersPerDirectory   = 5
	headersPerSource      = 10
	checksumMultiplier    = 1000003
)

// Project is a generated source tree. Directory can be changed to the same
// tree's path in another mount.
type Project struct {
	Directory      string
	ExpectedOutput string
}

// Generate writes a Makefile, 100 headers in 20 include directories of depth 6
// and sourceCount C files to directory, which it creates if necessary. The
// contents depend only on sourceCount and seed.
func Generate(directory string, sourceCount int, seed uint64) (Project, error) {
	files, checksum := generateFiles(sourceCount, rand.New(rand.NewPCG(seed, 0)))
	for name, content := range files {
		path := filepath.Join(directory, name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return Project{}, err
		}
		if err := os.WriteFile(path, []byte(content), 0o644); err != nil {
			return Project{}, err
		}
	}
	return Project{Directory: directory, ExpectedOutput: fmt.Sprintln(checksum)}, nil
}

// ListIncludeDirectories returns the relative paths of the include path, in search order.
func ListIncludeDirectories() (directories []string) {
	for index := range includeDirectoryCount {
		directories = append(directories, fmt.Sprintf("libraries/library%d/stable/linux/public/include", index))
	}
	return directories
}

// GenerateHeaders returns the headers by relative path. The header headerN.h
// defines CONSTANT_N as constants[N].
func GenerateHeaders(random *rand.Rand) (files map[string]string, constants []uint64) {
	files = map[string]string{}
	for _, directory := range ListIncludeDirectories() {
		for range headersPerDirectory {
			index, constant := len(constants), random.Uint64()
			files[fmt.Sprintf("%s/header%d.h", directory, index)] = fmt.Sprintf("#pragma once\n#define CONSTANT_%d %dULL\n", index, constant)
			constants = append(constants, constant)
		}
	}
	return files, constants
}

// generateFiles returns the contents by relative path, and the checksum that
// the program prints.
func generateFiles(sourceCount int, random *rand.Rand) (files map[string]string, checksum uint64) {
	files, constants := GenerateHeaders(random)

	// The shuffle makes a header's popularity independent of its position in the include path.
	headerByRank := random.Perm(len(constants))
	popularity := rand.NewZipf(random, 1.01, 1, uint64(len(constants)-1))
	var declarations, calls, objects strings.Builder
	for source := range sourceCount {
		value := random.Uint64()
		includes, expression := "", fmt.Sprintf("%dULL", value)
		for range headersPerSource {
			header := headerByRank[popularity.Uint64()]
			includes += fmt.Sprintf("#include <header%d.h>\n", header)
			expression += fmt.Sprintf(" + CONSTANT_%d", header)
			value += constants[header]
		}
		signature := fmt.Sprintf("unsigned long long get_value%d(void)", source)
		files[fmt.Sprintf("source/unit%d.c", source)] = fmt.Sprintf("%s%s { return %s; }\n", includes, signature, expression)
		fmt.Fprintf(&declarations, "%s;\n", signature)
		fmt.Fprintf(&calls, "\tchecksum = checksum * %d + get_value%d();\n", checksumMultiplier, source)
		fmt.Fprintf(&objects, " objects/unit%d.o", source)
		checksum = checksum*checksumMultiplier + value
	}
	files["source/main.c"] = fmt.Sprintf(MainFormat, &declarations, &calls)
	files["Makefile"] = fmt.Sprintf(makefileFormat, " -I"+strings.Join(ListIncludeDirectories(), " -I"), &objects)
	return files, checksum
}

// MainFormat is a program that prints a checksum. Its arguments are declarations, and statements that change checksum.
const MainFormat = `#include <stdio.h>
%s
int main(void) {
	unsigned long long checksum = 0;
%s	printf("%%llu\n", checksum);
}
`

const makefileFormat = `CFLAGS := -O1 -MMD%s
OBJECTS := objects/main.o%s

program: $(OBJECTS)
	@$(CC) -o $@ $^

objects/%%.o: source/%%.c | objects
	@$(CC) $(CFLAGS) -c -o $@ $<

objects:
	@mkdir -p $@

-include $(OBJECTS:.o=.d)
`

// Build runs make with jobCount parallel jobs and reports whether the program
// was already up to date.
func (p Project) Build(ctx context.Context, jobCount int) (upToDate bool, err error) {
	output, err := p.runCommand(ctx, "make", "--jobs", strconv.Itoa(jobCount))
	return strings.Contains(output, "is up to date"), err
}

// Verify runs the built program and compares its output with ExpectedOutput.
func (p Project) Verify(ctx context.Context) error {
	output, err := p.runCommand(ctx, "./program")
	if err == nil && output != p.ExpectedOutput {
		return fmt.Errorf("the program in %s printed %q, expected %q", p.Directory, output, p.ExpectedOutput)
	}
	return err
}

func (p Project) runCommand(ctx context.Context, name string, arguments ...string) (string, error) {
	// The shell changes the directory after its exec. With Cmd.Dir, the vforked
	// child would make file calls while this thread cannot be preempted.
	command := exec.CommandContext(ctx, "sh", append([]string{"-c", `cd -- "$0" && exec "$@"`, p.Directory, name}, arguments...)...)
	// An enclosing make must not pass down its flags, and Build parses English messages.
	command.Env = append(os.Environ(), "MAKEFLAGS=", "MAKELEVEL=", "CDPATH=", "LC_ALL=C")
	// Cancellation kills the compilers too, so that nothing writes to the tree afterwards.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s in %s: %w\n%s", name, p.Directory, err, output)
	}
	return string(output), nil
}
