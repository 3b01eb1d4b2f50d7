package client

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/expiry"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Only HoldExecute keeps other clients from overwriting a running program, and it ends with the session. A process
// that has outlasted that would continue in another program's code. So until a new session has the hold
// again, each read into the program's pages is followed by a check of its version.

// checkProgramVersion follows a successful read into the page cache, and gives EIO if a running program has been overwritten.
func (c *Client) checkProgramVersion(read *protocol.Request, start expiry.Start) error {
	c.mu.Lock()
	program, connection := c.holds.FindProgram(read.Target.Base.ID), c.connection
	isUnprotected, isReasserted := program != nil && program.IsUnprotected, connection != nil && connection.isReasserted
	c.mu.Unlock()
	if !isUnprotected {
		return nil
	}
	lookup := &protocol.Request{Op: protocol.OpLookup, Caller: read.Caller, Target: read.Target}
	lookup.SetWaitingThread(read.GetWaitingThread())
	reply, err := c.callFrom(lookup, nil, start)
	if err != nil {
		return err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.holds.Release(reply.GrantedFile, reply.Granted)
	if reply.Errno != 0 {
		return reply.Errno
	}
	if current := &reply.GetLastEntry().Attributes; current.Size != program.Size || current.ModifyTime != program.ModifyTime {
		c.logger.Error("a running program was changed while this mount had no session; its page faults give SIGBUS", c.log.DescribeCall(read),
			"remedy", "end the processes that run it, and start them again; `nelfs volume set --lease` protects programs through longer outages")
		return unix.EIO
	}
	if isReasserted && c.connection == connection {
		program.IsUnprotected = false
	}
	return nil
}
