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
	client                *Client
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
		path := fmt.Sprintf("%s/%d", c.directory, c.mutatorCount)
		c.idleMutators = append(c.idleMutators, &mutator{client: c, firstPath: path + ".tmp", secondPath: path})
	}
	chosen := c.idleMutators[0]
	c.idleMutators = c.idleMutators[1:]
	c.mutex.Unlock()

	if err := chosen.runStep(); err != nil {
		return err
	}
	chosen.completedCount++
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.idleMutators = append(c.idleMutators, chosen)
	return nil
}

func (m *mutator) runStep() (err error) {
	switch m.completedCount % stepCount {
	case stepCreate:
		m.data = nil
		m.file, err = m.client.openFile(protocol.OpCreate, protocol.Location{Path: m.firstPath}, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL, 0)
		return err
	case stepFirstAppend, stepSecondAppend:
		return m.appendRecord()
	case stepRename:
		defer m.file.Close()
		_, err = m.client.call(&protocol.Request{
			Op: protocol.OpRename, Mode: unix.RENAME_NOREPLACE,
			Target: protocol.Location{Path: m.firstPath}, Destination: &protocol.Location{Path: m.secondPath},
		}, 0)
		return errors.Join(err, m.file.checkData(len(m.data)+1, func(data []byte) bool { return bytes.Equal(data, m.data) }))
	case stepMakeDirectory:
		return m.client.callPath(protocol.OpMakeNode, m.firstPath, unix.S_IFDIR|0o755, 0)
	case stepUnlink:
		return m.client.Unlink(m.secondPath)
	default:
		return m.client.callPath(protocol.OpRemoveDirectory, m.firstPath, 0, 0)
	}
}

func (m *mutator) appendRecord() error {
	record := bytes.Repeat(fmt.Appendf(nil, "%s %d\n", m.firstPath, m.completedCount), appendSize)[:appendSize]
	reply, err := m.client.call(&protocol.Request{
		Op: protocol.OpWrite, Flags: protocol.FlagAppend, Target: protocol.Location{Base: m.file.node}, Handle: m.file.handle, Data: record,
	}, 0)
	if err == nil && (reply.Offset != uint64(len(m.data)) || reply.Count != appendSize) {
		return fmt.Errorf("%w: append to %q wrote %d bytes at offset %d, expected %d at %d",
			ErrWrongAnswer, m.firstPath, reply.Count, reply.Offset, appendSize, len(m.data))
	}
	m.data = append(m.data, record...)
	return err
}

// verifyState checks that both names are as the completed steps left them.
func (m *mutator) verifyState() error {
	nextStep := m.completedCount % stepCount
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
