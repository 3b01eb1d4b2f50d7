package workload

import "golang.org/x/sys/unix"

// CopyInKernel copies up to a page, and takes its page faults in system calls. One in
// Go code would hold up a garbage collection, and with it every other goroutine.
func CopyInKernel(destination, source []byte) error {
	var pipe [2]int
	MustSucceed(unix.Pipe2(pipe[:], unix.O_CLOEXEC))
	defer unix.Close(pipe[0])
	defer unix.Close(pipe[1])
	if _, err := unix.Write(pipe[1], source); err != nil {
		return err
	}
	_, err := unix.Read(pipe[0], destination)
	return err
}
