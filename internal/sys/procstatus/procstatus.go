// Package procstatus reads a thread's file status in /proc. Unlike the file stat, that does not wait for an execve.
package procstatus

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// ReadField returns the value of a field such as "Name", or "" for a thread that has exited.
func ReadField(threadID uint32, field string) string {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	_, rest, _ := strings.Cut("\n"+string(status), "\n"+field+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
}

// ReadID is ReadField for a field such as "Tgid" or "PPid". It returns zero for a thread that has exited.
func ReadID(threadID uint32, field string) uint32 {
	id, _ := strconv.ParseUint(ReadField(threadID, field), 10, 32)
	return uint32(id)
}
