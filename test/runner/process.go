package main

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

type process struct {
	pid         int
	threadCount int64
	memoryKiB   int64 // anonymous memory
}

// processTree has the children of each process ID.
type processTree map[int][]process

// readProcessTree uses the status files, since a read of /proc/PID/stat blocks while PID's execve does.
func readProcessTree() processTree {
	tree := processTree{}
	entries, _ := os.ReadDir("/proc") // without /proc, no supervisor starts
	for _, entry := range entries {
		if pid, err := strconv.Atoi(entry.Name()); err == nil {
			text, _ := os.ReadFile("/proc/" + entry.Name() + "/status") // the process may have exited
			status := string(text)
			parentPID := int(parseField(status, "PPid"))
			tree[parentPID] = append(tree[parentPID], process{pid, parseField(status, "Threads"), parseField(status, "RssAnon")})
		}
	}
	return tree
}

// parseField returns the number in the line "name: NUMBER ..." of text, or 0.
func parseField(text, name string) (value int64) {
	_, rest, _ := strings.Cut("\n"+text, "\n"+name+":")
	line, _, _ := strings.Cut(rest, "\n")
	if words := strings.Fields(line); len(words) > 0 {
		value, _ = strconv.ParseInt(words[0], 10, 64)
	}
	return value
}

// removeDescendants returns the descendants of pid. Their removal ends a cycle, which reused IDs can form during the scan.
func (t processTree) removeDescendants(pid int) []process {
	descendants := t[pid]
	delete(t, pid)
	for _, child := range descendants {
		descendants = append(descendants, t.removeDescendants(child.pid)...)
	}
	return descendants
}

// listDescendants returns the IDs of this process's descendants, parents first.
func listDescendants() (pids []int) {
	for _, descendant := range readProcessTree().removeDescendants(os.Getpid()) {
		pids = append(pids, descendant.pid)
	}
	return pids
}

func signalDescendants(signals ...unix.Signal) {
	for _, pid := range listDescendants() {
		for _, signal := range signals {
			_ = unix.Kill(pid, signal) // it may have exited
		}
	}
}
