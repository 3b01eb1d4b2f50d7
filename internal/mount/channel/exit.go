package channel

import (
	"os"

	"golang.org/x/sys/unix"
)

// CloseAtExit makes the channel close as soon as its thread has exited, and not after
// IdleTimeout. Only the handler may call it.
func (c *Channel) CloseAtExit() {
	if c.exitFile != nil {
		return
	}
	descriptor, err := unix.FcntlInt(uintptr(c.pidfd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return
	}
	_ = unix.SetNonblock(descriptor, true) // the descriptor is valid
	c.exitFile = os.NewFile(uintptr(descriptor), "pidfd")
	raw, _ := c.exitFile.SyscallConn() // the file is open
	c.exitWatcher.Go(func() {
		if raw.Read(isReadable) == nil {
			c.hasExited.Store(true)
			c.memory.state.Store(stateClosed)
			c.wakeWaiter()
		}
	})
}

func isReadable(descriptor uintptr) bool {
	count, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN}}, 0) // -1 after an error
	return count > 0
}

func (c *Channel) stopExitWatcher() {
	if c.exitFile != nil {
		_ = c.exitFile.Close()
		c.exitWatcher.Wait()
	}
}
