package loadgen

import (
	"errors"
	"fmt"
	"path"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// ErrWrongAnswer marks a reply that a local disk would not have given.
var ErrWrongAnswer = errors.New("wrong answer")

// nobody makes every call, so that the server switches credentials as it does for real users.
var nobody = protocol.Credentials{UID: 65534, GID: 65534}

// Session is the part of client.Client that the generator uses.
type Session interface {
	Call(*protocol.Request) (*protocol.Reply, error)
	Release(protocol.FileID, protocol.HoldSet)
	Close()
}

// CloseSessions closes in parallel, since each Close waits for the server.
func CloseSessions(sessions []Session) {
	var group sync.WaitGroup
	for _, session := range sessions {
		group.Go(session.Close)
	}
	group.Wait()
}

// Client is one simulated workstation. It is safe for concurrent use.
type Client struct {
	runningMutationCount atomic.Int32

	session   Session
	directory string // holds the files of its mutators

	mutex        sync.Mutex // guards the fields below; never held during a call
	idleMutators []*mutator
	mutatorCount int
	currentFile  *File // the target of reads: the file that was opened last

	cacheMutex  sync.Mutex
	cachedFiles []protocol.FileID // each has a HoldReference
}

// inodeCacheSize references are returned at a time. A mount keeps the reference
// from a lookup until its kernel evicts the inode, which it does in batches.
const inodeCacheSize = 64

// release gives up holds, and keeps a reference in the inode cache.
func (c *Client) release(file protocol.FileID, holds protocol.HoldSet, isCached bool) {
	if !isCached || holds != protocol.HoldReference {
		c.session.Release(file, holds)
		return
	}
	c.cacheMutex.Lock()
	defer c.cacheMutex.Unlock()
	if c.cachedFiles = append(c.cachedFiles, file); len(c.cachedFiles) == inodeCacheSize {
		for _, evicted := range c.cachedFiles {
			c.session.Release(evicted, holds)
		}
		c.cachedFiles = c.cachedFiles[:0]
	}
}

// call requires expectedErrno. It keeps the reply's holds only if the reply has a Handle.
func (c *Client) call(request *protocol.Request, expectedErrno unix.Errno) (*protocol.Reply, error) {
	request.Caller = nobody
	reply, err := c.session.Call(request)
	if err == nil && reply.Handle == nil && reply.Granted != 0 {
		// Only the mutators' files are unlinked, upon which a mount evicts them.
		c.release(reply.GrantedFile, reply.Granted, !strings.HasPrefix(request.Target.Path, c.directory))
	}
	if err == nil && reply.Errno != expectedErrno {
		err = fmt.Errorf("%w: errno %d (%w), expected %d", ErrWrongAnswer, int(reply.Errno), reply.Errno, int(expectedErrno))
	}
	if err != nil {
		return nil, fmt.Errorf("%s of path %q from inode %d: %w", request.Op, request.Target.Path, request.Target.Base.ID.Inode, err)
	}
	return reply, nil
}

// callPath makes a call that needs only a path from the volume's root and a mode.
func (c *Client) callPath(op protocol.Op, path string, mode uint32, expectedErrno unix.Errno) error {
	_, err := c.call(&protocol.Request{Op: op, Target: protocol.Location{Path: path}, Mode: mode}, expectedErrno)
	return err
}

// Unlink removes path.
func (c *Client) Unlink(path string) error { return c.callPath(protocol.OpUnlink, path, 0, 0) }

// checkFileSize makes a call that must end at a regular file of expectedSize bytes.
func (c *Client) checkFileSize(request *protocol.Request, expectedSize uint64) (*protocol.Reply, error) {
	reply, err := c.call(request, 0)
	if err == nil {
		err = checkEntry(reply, request.Target.Path, expectedSize)
	}
	return reply, err
}

// checkEntry requires that reply ends at a regular file of expectedSize bytes.
func checkEntry(reply *protocol.Reply, path string, expectedSize uint64) error {
	var attributes protocol.Attributes
	if len(reply.Entries) > 0 {
		attributes = reply.GetLastEntry().Attributes
	}
	if attributes.GetType() != unix.S_IFREG || attributes.Size != expectedSize {
		return fmt.Errorf("%w: %q has mode %#o and size %d, expected a regular file of size %d", ErrWrongAnswer, path, attributes.Mode, attributes.Size, expectedSize)
	}
	return nil
}

// ListDirectory returns the names in path, in the server's order.
func (c *Client) ListDirectory(path string) (names []string, err error) {
	opened, err := c.call(&protocol.Request{Op: protocol.OpOpen, Target: protocol.Location{Path: path}, OpenFlags: unix.O_DIRECTORY}, 0)
	if err != nil {
		return nil, err
	}
	request := &protocol.Request{Op: protocol.OpReadDirectory, Target: protocol.Location{Base: opened.GetLastEntry().Node}, Handle: opened.Handle, Length: 32 << 10}
	for {
		reply, err := c.call(request, 0)
		if err != nil || len(reply.Listing) == 0 {
			return names, err
		}
		for _, entry := range reply.Listing {
			names, request.Offset = append(names, entry.Name), entry.NextOffset
		}
	}
}

// descriptor is an open file with its holds.
type descriptor struct {
	client *Client
	node   protocol.Node
	handle *protocol.Handle
	holds  protocol.HoldSet
}

// Close releases the file's holds.
func (d descriptor) Close() { d.client.session.Release(d.node.ID, d.holds) }

// checkData reads length bytes from offset 0.
func (d descriptor) checkData(length int, isExpected func(data []byte) bool) error {
	reply, err := d.client.call(&protocol.Request{Op: protocol.OpRead, Target: protocol.Location{Base: d.node}, Handle: d.handle, Length: uint64(length)}, 0)
	if err != nil {
		return err
	}
	defer reply.Recycle()
	if !isExpected(reply.Data) {
		return fmt.Errorf("%w: the %d bytes read from inode %d differ from its content", ErrWrongAnswer, len(reply.Data), d.node.ID.Inode)
	}
	return nil
}

// File is a file of a Tree that is open for reading.
type File struct {
	descriptor
	tree  *Tree
	index int
}

// Open opens the file of tree that has this index.
func (c *Client) Open(tree *Tree, index int) (*File, error) {
	return c.openAt(protocol.Location{Path: tree.GetPath(index)}, tree, index)
}

// OpenRange opens count files of tree, starting at the index first. It is much
// faster than Open, because it walks to each directory once and pipelines the calls.
func (c *Client) OpenRange(tree *Tree, first, count int) ([]*File, error) {
	files := make([]*File, count)
	var group errgroup.Group
	group.SetLimit(64)
	var directory protocol.Node
	for index := first; index < first+count; index++ {
		directoryPath, name := path.Split(tree.GetPath(index))
		if index == first || index%filesPerDirectory == 0 {
			reply, err := c.call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: path.Clean(directoryPath)}}, 0)
			if err != nil {
				return nil, errors.Join(err, group.Wait())
			}
			directory = reply.GetLastEntry().Node
		}
		target := protocol.Location{Base: directory, Path: name}
		group.Go(func() (err error) {
			files[index-first], err = c.openAt(target, tree, index)
			return err
		})
	}
	return files, group.Wait()
}

func (c *Client) openAt(target protocol.Location, tree *Tree, index int) (*File, error) {
	reply, err := c.checkFileSize(&protocol.Request{Op: protocol.OpOpen, Target: target}, tree.getSize(index))
	if err != nil {
		return nil, err
	}
	return &File{descriptor{c, reply.GetLastEntry().Node, reply.Handle, reply.Granted}, tree, index}, nil
}

// Verify reads and checks the file's data.
func (f *File) Verify() error {
	return f.checkData(f.tree.DataSize, func(data []byte) bool { return f.tree.isData(f.index, data) })
}
