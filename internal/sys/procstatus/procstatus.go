// Package procstatus reads a thread's file status in /proc. Unlike the file stat, that does not wait for an execve.
package procstatus

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
)

// ReadID returns the value of a field such as "Tgid" or "PPid", or zero for a thread that has exited.
func ReadID(threadID uint32, field string) uint32 {
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", threadID))
	_, rest, _ := bytes.Cut(status, []byte("\n"+field+":\t"))
	value, _, _ := bytes.Cut(rest, []byte("\n"))
	id, _ := strconv.ParseUint(string(value), 10, 32)
	return uint32(id)
}
