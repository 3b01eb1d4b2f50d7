// Package fscall has the state of one file call on the server: its request and reply, its
// user's credentials, and its waits for other clients. Every part of a volume shares it.
//
// Invariants:
//   - One goroutine executes a Call. Only the detach timer runs beside it, until EnterPhase.
//   - The kernel decides each permission, on a thread with the user's credentials. The
//     user database is consulted again before each use of the tree.
//   - A call that has returned ErrPostponed has changed nothing.
//
// Lock order: a call waits for another client only without name locks, inode locks and its session slot.
package fscall

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/progress"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// User is whom a call runs as.
type User struct {
	identity.User
	// HasShrunk: the user has lost IDs since the call's handle was opened.
	HasShrunk bool
	// IsReadOnly: the export rules let the user's host change nothing.
	IsReadOnly bool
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
	// BeforeLogWait, unless it is nil, runs once the call has no lock or descriptor left, and may still wait for the log or the standby.
	BeforeLogWait func()
	// BeforeStandbyWait, unless it is nil, runs before the call waits for the standby with its locks and descriptorCount descriptors.
	BeforeStandbyWait func(descriptorCount int)
	Detacher          Detacher // nil if the call has no connection
	ClientWait        ClientWait
	detach            detachState

	// While DelaysFlushes is true, the call sees writes that are not durable, and adds their log positions
	// to SeenPositions. visibility.View.FlushSeenWrites must then precede its reply, and any change.
	DelaysFlushes bool
	SeenPositions []uint64

	timer        *callTimer // nil unless BeginTiming has run
	tracker      *progress.Tracker
	generation   *progress.Generation // counts the call while it runs
	resumeTokens chan struct{}        // the call has one of these, unless this is nil

	User           *User        // from the latest ResolveUser that succeeded
	RelevantGroups []uint32     // for SelectGroups, once every file that the call checks is locked
	LockedFiles    []*tree.File // those files, for a mutation
	pass           passState
	// OwnerCapabilities apply to every check of RunAsUser. A mutation sets them, once it has locked its files.
	OwnerCapabilities uint32
	// SearchedDirectory, unless it is zero, is the last directory of the path, which the kernel has let the user search since the call arrived.
	SearchedDirectory protocol.FileID

	// These spare most reads every allocation.
	requestStorage protocol.Request
	userStorage    User
	EntryStorage   []protocol.Entry
	dataStorage    *[maxPooledDataSize]byte
}

const maxPooledDataSize, pooledEntryCount = 32 << 10, 16

var (
	calls       = sync.Pool{New: func() any { return &Call{EntryStorage: make([]protocol.Entry, 0, pooledEntryCount)} }}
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
	c.Request.Recycle()
	if c.Request.Op.IsMutation() { // the log's records may refer to its other parts
		return
	}
	if c.dataStorage != nil {
		dataBuffers.Put(c.dataStorage)
	}
	*c = Call{EntryStorage: c.EntryStorage}
	calls.Put(c)
}

// AllocateData returns size bytes, not zeroed, for Reply.Data. It may be called once.
func (c *Call) AllocateData(size int) []byte {
	if size > maxPooledDataSize || c.Request != &c.requestStorage {
		return c.Reply.Allocate(size)
	}
	c.dataStorage, _ = dataBuffers.Get().(*[maxPooledDataSize]byte)
	return c.dataStorage[:size]
}

// PrepareLogWait runs BeforeLogWait.
func (c *Call) PrepareLogWait() {
	if c.BeforeLogWait != nil {
		c.BeforeLogWait()
	}
}

// GetRequestID returns the ID under which the log and the session have a mutation.
func (c *Call) GetRequestID() record.RequestID {
	return record.RequestID{Session: c.Session.ID, Slot: c.Request.Slot, Sequence: c.Request.Sequence}
}

// GetDeadline returns the time after which the call's client may report it as failed.
func (c *Call) GetDeadline() time.Duration {
	return c.Session.GetDeadline(c.Request.Sequence, c.Request.Deadline)
}

// GrantHolds gives the call's client holds of kinds on file, and reports them in the reply.
func (c *Call) GrantHolds(file protocol.FileID, kinds protocol.HoldSet) {
	if kinds != 0 {
		c.Account.Grant(file, kinds)
		c.Reply.Granted, c.Reply.GrantedFile = c.Reply.Granted|kinds, file
	}
}

// AddEntry appends a locked path component to the reply. One that is not a directory gets a HoldReference, or gives
// ENFILE.
func (c *Call) AddEntry(file *tree.File) error {
	if !file.Attributes.IsDirectory() {
		if c.Account.IsFull() {
			return unix.ENFILE
		}
		c.GrantHolds(file.ID, protocol.HoldReference)
	}
	c.Reply.Entries = append(c.Reply.Entries, MakeEntry(file.ID, file.Attributes))
	return nil
}

// MakeEntry returns the entry of a reply for a file, without its authenticator.
func MakeEntry(id protocol.FileID, attributes protocol.Attributes) protocol.Entry {
	return protocol.Entry{Node: protocol.Node{ID: id}, Attributes: attributes}
}
