package daemon

import (
	"errors"
	"fmt"
	"io"

	"nelmark.example/nelfs/internal/sys/mounttable"
)

// Upgrade makes mount processes hand over to executable, one at a time: those of
// mountpoints, that with pid, or otherwise all in this mount namespace.
func Upgrade(executable string, mountpoints []string, pid int, output io.Writer) error {
	processes, errs := selectProcesses(mountpoints)
	isFound := pid == 0
	for _, process := range processes {
		defer process.Close()
		if pid != 0 && process.pid != pid {
			continue
		}
		isFound = true
		reply, err := process.call(controlRequest{Operation: upgradeOperation, Executable: executable})
		if errs = errors.Join(errs, err); err == nil {
			fmt.Fprintf(output, "%s: process %d took over from %d in %.0f ms\n", reply.Mountpoint, reply.PID, process.pid, reply.Duration.Seconds()*1000)
		}
	}
	if !isFound && errs == nil {
		return fmt.Errorf("process %d serves no mount in this mount namespace; name the mountpoint instead", pid)
	}
	return errs
}

func selectProcesses(mountpoints []string) (processes []remoteProcess, _ error) {
	if len(mountpoints) == 0 {
		return connectToProcesses(socketPrefix)
	}
	var errs error
	for _, mountpoint := range mountpoints {
		var found []remoteProcess
		path, err := mounttable.ResolvePath(mountpoint)
		if err == nil {
			found, err = connectToProcesses(getSocketPrefix(path))
		}
		if err == nil && len(found) == 0 {
			err = fmt.Errorf("no running process has the mountpoint %s; name the directory that was given to the mount command", path)
		}
		processes, errs = append(processes, found...), errors.Join(errs, err)
	}
	return processes, errs
}
