package loadgen

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A mutator repeats these steps on two names that nothing else uses. None is
// idempotent: a second execution fails or moves an append's offset, and a lost
// one makes a later step or verifyState fail.
const (
	stepCreate = iota // firstPath, with O_EXCL
	stepFirstAppend
	stepSecondAppend
	stepRename        // to secondPath, with RENAME_NOREPLACE; then reads the data back and closes
	stepMakeDirectory // firstPath
	stepUnlink        // secondPath
	stepRemoveDirectory
	stepCount
)

const appendSize = 256

// mutator is used by one goroutine at a time.
type mutator struct {
	client                *Client // nil in a PolledFleet
	firstPath, secondPath string
	completedCount        int
	file                  descriptor // open from stepCreate to stepRename
	data                  []byte     // the file's acknowledged content
}

// runMutation advances the mutator that has been idle longest, or a new one.
func (c *Client) runMutation() error {
	c.mutex.Lock()
	if len(c.idleMutators) == 0 {
		c.mutatorCount++
		c.idleMutators = append(c.idleMutators, newMutator(c, fmt.Sprintf("%s/%d", c.directory, c.mutatorCount)))
	}
	chosen := c.idleMutators[0]
	c.idleMutators = c.idleMutators[1:]
	c.mutex.Unlock()

	if err := chosen.runStep(); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleMutators = append(c.idleMutators, chosen)
	return nil
}

func newMutator(client *Client, path string) *mutator {
	return &mutator{client: client, firstPath: path + ".tmp", secondPath: path}
}

func (m *mutator) getNextStep() int { return m.completedCount % stepCount }

func (m *mutator) runStep() error {
	step, request := m.getNextStep(), m.makeRequest()
	reply, err := m.client.call(&request, 0)
	if err == nil {
		err = m.completeStep(reply)
	}
	if step != stepRename {
		return err
	}
	defer m.file.Close()
	return errors.Join(err, m.file.checkData(len(m.data)+1, func(data []byte) bool { return bytes.Equal(data, m.data) }))
}

func (m *mutator) makeRecord() []byte {
	line := fmt.Appendf(nil, "%s %d\n", m.firstPath, m.completedCount)
	return bytes.Repeat(line, appendSize/len(line)+1)[:appendSize]
}

// makeRequest returns the next step's.
func (m *mutator) makeRequest() protocol.Request {
	first := protocol.Location{Path: m.firstPath}
	switch m.getNextStep() {
	case stepCreate:
		return protocol.Request{Op: protocol.OpCreate, Target: first, OpenFlags: unix.O_RDWR | unix.O_CREAT | unix.O_EXCL, Mode: 0o644}
	case stepFirstAppend, stepSecondAppend:
		return protocol.Request{
			Op: protocol.OpWrite, Flags: protocol.FlagAppend, Target: protocol.Location{Base: m.file.node}, Handle: m.file.handle, Data: m.makeRecord(),
		}
	case stepRename:
		return protocol.Request{Op: protocol.OpRename, Mode: unix.RENAME_NOREPLACE, Target: first, Destination: &protocol.Location{Path: m.secondPath}}
	case stepMakeDirectory:
		return protocol.Request{Op: protocol.OpMakeNode, Target: first, Mode: unix.S_IFDIR | 0o755}
	case stepUnlink:
		return protocol.Request{Op: protocol.OpUnlink, Target: protocol.Location{Path: m.secondPath}}
	default:
		return protocol.Request{Op: protocol.OpRemoveDirectory, Target: first}
	}
}

// completeStep checks the successful reply to makeRequest, and keeps its Handle.
func (m *mutator) completeStep(reply *protocol.Reply) error {
	switch m.getNextStep() {
	case stepCreate:
		if err := checkEntry(reply, m.firstPath, 0); err != nil {
			return err
		}
		m.data, m.file = nil, descriptor{m.client, reply.GetLastEntry().Node, reply.Handle, reply.Granted}
	case stepFirstAppend, stepSecondAppend:
		if reply.Offset != uint64(len(m.data)) || reply.Count != appendSize {
			return fmt.Errorf("%w: append to %q wrote %d bytes at offset %d, expected %d at %d",
				ErrWrongAnswer, m.firstPath, reply.Count, reply.Offset, appendSize, len(m.data))
		}
		m.data = append(m.data, m.makeRecord()...)
	}
	m.completedCount++
	return nil
}

// verifyState checks that both names are as the completed steps left them.
func (m *mutator) verifyState() error {
	nextStep := m.getNextStep()
	checkName := func(path string, isFile, isDirectory bool) error {
		switch {
		case isFile:
			_, err := m.client.checkFileSize(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: path}}, uint64(len(m.data)))
			return err
		case isDirectory:
			return m.client.callPath(protocol.OpAccess, path, unix.X_OK, 0)
		default:
			return m.client.callPath(protocol.OpLookup, path, 0, unix.ENOENT)
		}
	}
	return errors.Join(
		checkName(m.firstPath, nextStep > stepCreate && nextStep <= stepRename, nextStep > stepMakeDirectory),
		checkName(m.secondPath, nextStep > stepRename && nextStep <= stepUnlink, false),
	)
}
