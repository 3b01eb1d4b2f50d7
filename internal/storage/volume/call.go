package volume

import (
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// User is whom a call runs as.
type User struct {
	identity.User
	// HasShrunk: the user has lost IDs since the call's handle was opened.
	HasShrunk bool
}

// Call is a request whose nodes and handle are authentic, and its reply, whose
// authenticators the caller fills in.
type Call struct {
	*Connection
	Request *protocol.Request
	Reply   protocol.Reply
	Arrival time.Duration // metrics.ReadClock when the request was read
	// ResolveUser consults the user database anew each time.
	ResolveUser func(request *protocol.Request) (User, error)

	// BeforeClientWait runs before the call waits for another client, whose
	// answer may need the resources that this call holds. It may run repeatedly.
	BeforeClientWait func()
	Detacher         Detacher // nil if the call has no connection
	clientWait       clientWaitState
	detach           detachState

	tracker      *progressTracker
	generation   *callGeneration // counts the call while it runs
	resumeTokens chan struct{}   // the call has one of these, unless this is nil

	goroutineThread *identity.Thread // may be nil
	thread          *identity.Thread // nil unless the call may leave its user's credentials on the thread
	user            *User            // from the latest ResolveUser that succeeded
	relevantGroups  []uint32         // for selectGroups, once every file that the call checks is locked
	lockedFiles     []*tree.File     // those files, for a mutation
	pass            passState

	// These spare most reads every allocation.
	requestStorage protocol.Request
	userStorage    User
	entryStorage   []protocol.Entry
	dataStorage    *[maxPooledDataSize]byte
}

const maxPooledDataSize, pooledEntryCount = 32 << 10, 16

var (
	calls       = sync.Pool{New: func() any { return &Call{entryStorage: make([]protocol.Entry, 0, pooledEntryCount)} }}
	dataBuffers = sync.Pool{New: func() any { return new([maxPooledDataSize]byte) }}
)

// NewCall returns a Call with an empty Request.
func NewCall() *Call {
	c, _ := calls.Get().(*Call)
	c.Request = &c.requestStorage
	return c
}

// Recycle ends all use of a Call from NewCall, and of its request and reply. Calling it is optional.
func (c *Call) Recycle() {
	if c.Request.Op.IsMutation() { // the log's records may refer to parts of it
		return
	}
	if c.dataStorage != nil {
		dataBuffers.Put(c.dataStorage)
	}
	*c = Call{entryStorage: c.entryStorage}
	calls.Put(c)
}

// UseThread precedes the execution of any call by the goroutine that owns
// thread, and restores as much of the server's credentials as the call needs.
func (c *Call) UseThread(thread *identity.Thread) {
	c.goroutineThread = thread
	switch op := c.Request.Op; {
	case op == protocol.OpLookup, op == protocol.OpAccess, op == protocol.OpOpen, op == protocol.OpReadLink, op == protocol.OpGetXattr, op == protocol.OpRead:
		// Their checks set the caller's credentials, and their other steps succeed with any or use identity.RunAsRoot.
		c.thread = thread
	case op == protocol.OpPing, op == protocol.OpRelease: // they make no system call on a file
	case op == protocol.OpReadDirectory, op == protocol.OpSync, op.IsMutation() && c.Request.StageID == 0: // they create no file as root
		thread.RestoreRootUID()
	default:
		thread.Release()
	}
}

// allocateData returns size bytes, not zeroed, for Reply.Data. It may be called once.
func (c *Call) allocateData(size int) []byte {
	if size > maxPooledDataSize || c.Request != &c.requestStorage {
		return c.Reply.Allocate(size)
	}
	c.dataStorage, _ = dataBuffers.Get().(*[maxPooledDataSize]byte)
	return c.dataStorage[:size]
}

// errSymlink ends a walk at a symlink, which the client's kernel resolves.
var errSymlink = errors.New("the walk met a symlink")

func (c *Call) setError(err error) {
	if c.Reply.Errno = toErrno(err); errors.Is(err, errSymlink) {
		c.Reply.Status = protocol.StatusSymlink
	}
}

func toErrno(err error) unix.Errno {
	if err == nil {
		return 0
	}
	if errors.Is(err, errSymlink) {
		return unix.ELOOP
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return errno
	}
	return unix.EIO
}

// resolveUser precedes each use of the tree, so it also ends a wait for another client.
func (c *Call) resolveUser() error {
	c.resumeWork()
	user, err := c.ResolveUser(c.Request)
	if err == nil {
		c.userStorage = user
		c.user = &c.userStorage
	}
	return err
}

// runAsUser runs action, which changes nothing, as the caller. If the database
// dropped some of the caller's IDs, it first runs with all of them, and a
// denial there counts too: a group can deny access (mode 0604).
func (c *Call) runAsUser(action func(isFinal bool) error) error {
	if err := c.resolveUser(); err != nil {
		return err
	}
	if c.user.Claimed != nil && c.mayDependOnDroppedIDs() {
		return c.runBothPasses(action)
	}
	return c.thread.RunAs(selectGroups(c.user.Granted, c.relevantGroups), func() error { return action(true) })
}

// checkAsUser is runAsUser for a check that has no results.
func (c *Call) checkAsUser(check func() error) error {
	return c.runAsUser(func(bool) error { return check() })
}

// requireHandle checks that the call has a handle with any of the bits in access.
func (c *Call) requireHandle(access uint32) error {
	if handle := c.Request.Handle; handle == nil || handle.Access&access == 0 || c.Request.Target.Path != "" {
		return unix.EBADF
	}
	return nil
}

// checkOpener repeats the open's permission check if its opener has lost IDs.
// As on a local disk, a change to the file's own permissions does not matter.
func (c *Call) checkOpener(file *tree.File) error {
	if err := c.resolveUser(); err != nil || !c.user.HasShrunk {
		return err
	}
	return c.checkAsUser(func() error { return file.CheckAccess(c.Request.Handle.Access) })
}

func (c *Call) grant(file protocol.FileID, kinds protocol.HoldSet) {
	if kinds != 0 {
		c.Account.Grant(file, kinds)
		c.Reply.Granted, c.Reply.GrantedFile = c.Reply.Granted|kinds, file
	}
}

func makeEntry(id protocol.FileID, attributes protocol.Attributes) protocol.Entry {
	return protocol.Entry{Node: protocol.Node{ID: id}, Attributes: attributes}
}
