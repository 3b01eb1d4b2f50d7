// Package commit takes a mutation through its stages: lock and check (a plan), log the intent,
// execute it, log the outcome, and unlock. docs/design/recovery.md argues why each stage is safe.
//
// Invariants:
//   - Nothing changes before the intent is durable, unless recovery can undo it without
//     the intent: by a mark, a creation note or an undo record.
//   - A plan holds its locks until its outcome is in the log and the marker has passed it. Only a deferred write
//     without a logged payload leaves its outcome pending, and the file's next other change waits for that.
//   - After an error the volume stops, and the reservation stays, so no checkpoint drops the intent.
//
// Lock order: that of package lockorder. A plan resolves its paths before it takes any lock.
package commit

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/fsop"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/largewrite"
	"nelmark.example/nelfs/internal/storage/mirroring"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/recordlog"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Committer executes the mutations of one serving volume's tree.
type Committer struct {
	*backing.Store
	Keys     *keylock.Table
	View     *visibility.View
	Resolver *resolve.Resolver
	Listings *readdir.Lister
	Recaller Recaller

	Log     *wal.Log
	Records *recordlog.Log
	Marks   *deferral.MarkTable
	Link    *mirroring.Link

	Executor    *fsop.Executor
	Stages      *largewrite.Directory
	LargeWrites *largewrite.Manager

	ReadClock     func() (protocol.Timestamp, error) // a backing.FileClock
	EpochNonce    uint64                             // of the running epoch
	ReplayTimeout time.Duration                      // how long the awaited replays keep their space

	creationSlots creationSlots
	unsettledSize atomic.Int64 // the sum of getUnsettledSize over the running mutations
}

// Recaller finds a mutation's conflicts with other clients. Its methods run under the mutation's locks, so they never
// wait for a client, and return fscall.ErrPostponed instead. *coherence.Manager implements it, and describes the methods.
type Recaller interface {
	CheckWriter(call *fscall.Call, file *tree.File) error
	CheckNotExecuted(call *fscall.Call, file protocol.FileID) error
	CheckOtherClients(call *fscall.Call, in *record.Intent) error
	LogPossibleWriters(file *tree.File) error
	AdmitAllocation(call *fscall.Call, size uint64, getExactSize func() uint64) error
	EndAllocation(call *fscall.Call)
	FreeSpeculativeSpace()
	ConsumeReservation(file protocol.FileID, written tree.Extent)
}

// ChangeSet collects what one mutation makes stale in other clients' kernels. *coherence.ChangeSet implements it.
type ChangeSet interface {
	// AddIntent runs under the mutation's locks, before in is logged.
	AddIntent(in *record.Intent, files []*tree.File, locks []keylock.Request)
}

// preparations has, for each mutation of the tree, the function that locks and checks, and fills the intent. It changes nothing.
var preparations = map[protocol.Op]func(*plan) error{
	protocol.OpCreate:          prepareCreate,
	protocol.OpCreateTemporary: prepareCreateTemporary,
	protocol.OpMakeNode:        prepareMakeNode,
	protocol.OpLink:            prepareLink,
	protocol.OpUnlink:          prepareRemove,
	protocol.OpRemoveDirectory: prepareRemove,
	protocol.OpRename:          prepareRename,
	protocol.OpSetAttributes:   prepareSetAttributes,
	protocol.OpSetXattr:        prepareChangeXattr,
	protocol.OpRemoveXattr:     prepareChangeXattr,
	protocol.OpWrite:           prepareWrite,
	protocol.OpAllocate:        prepareAllocate,
}

// Execute makes one attempt at a mutation of the tree, in the call's slot. Unless it returns an error, it calls
// setResult before it unlocks, so that the holds in the reply precede any unlink. The error is fscall.ErrPostponed, or
// has stopped the volume.
func (c *Committer) Execute(call *fscall.Call, changes ChangeSet, setResult func(session.Result)) (session.Result, error) {
	p := &plan{committer: c, call: call, changes: changes}
	call.DelaysFlushes = call.Request.Op != protocol.OpWrite // an in-place write changes its file in the preparation
	result, err := c.mutateTree(p, call.Request.Op)
	if err == nil {
		p.consumeReservation(result.Count)
		c.Recaller.EndAllocation(call)
		setResult(result)
	}
	if call.Request.Op == protocol.OpCreateTemporary {
		c.Reaper.Unpin(p.intent.Orphan)
	}
	p.unlock()
	if err == nil {
		err = c.flushAfterUnlock(p)
	}
	return result, err
}

// mutateTree prepares and commits p's operation op. It leaves p's locks for the caller to release.
func (c *Committer) mutateTree(p *plan, op protocol.Op) (session.Result, error) {
	prepare, ok := preparations[op]
	if !ok {
		return session.Result{Errno: unix.ENOSYS}, nil
	}
	request := p.call.Request
	p.intent.Op = op
	if request.Op == protocol.OpCreate || request.Op == protocol.OpCreateTemporary {
		if request.Flags&protocol.FlagExecute != 0 {
			return session.Result{Errno: unix.EINVAL}, nil
		}
		p.intent.Open = session.Open{Access: fscall.GetOpenAccess(request), UID: request.Caller.UID}
	}
	err := prepare(p)
	if err == nil && p.unchanged == nil {
		err = p.admitMetadataAllocation()
	}
	if err == nil && p.inPlace == nil {
		err = p.committer.Recaller.CheckOtherClients(p.call, &p.intent)
	}
	if err == nil && request.Op != protocol.OpReplay { // the first execution logged any refresh, and that waits for the replay
		p.changes.AddIntent(&p.intent, p.FileSet, p.locks)
	}
	defer p.CloseFiles()
	defer p.created.Close()
	defer func() { _ = p.endInPlaceWrite(false) }() // an error has stopped the volume, which suppresses the reply
	switch {
	case c.Lifecycle.Err() != nil:
		return session.Result{}, c.Lifecycle.Err()
	case errors.Is(err, fscall.ErrPostponed):
		return session.Result{}, err
	case c.LargeWrites.IsRefusedByStop(request, err):
		return session.Result{IsLate: true}, nil
	case err != nil: // a failure that changed nothing needs no record
		return session.Result{Errno: fscall.GetErrno(err)}, nil
	case p.unchanged != nil:
		return *p.unchanged, nil
	}
	if err := c.View.FlushSeenWrites(p.call); err != nil {
		return session.Result{}, err
	}
	defer c.View.Gate.Leave(p.call)
	if !c.View.Gate.Admit(p.call) {
		return session.Result{IsLate: true}, nil
	}
	unsettledSize := p.getUnsettledSize()
	c.unsettledSize.Add(unsettledSize)
	result, err := c.commitIntent(p)
	c.unsettledSize.Add(-unsettledSize)
	c.expireListedNames(&p.intent)
	if err != nil {
		return result, c.Lifecycle.Fail(err)
	}
	return result, nil
}

// completeIntent adds what every operation's intent has.
func (c *Committer) completeIntent(p *plan) (err error) {
	in, request := &p.intent, p.call.Request
	_, changesData := in.GetFinalSize()
	in.Credentials = p.getCredentials()
	if changesData && p.hasSideEffects {
		in.Durability = record.DurableBySync
	}
	if err := p.prepareMark(); err != nil {
		return err
	}
	if request.Op == protocol.OpReplay {
		in.Time = request.Replayed.Time
		in.Time.Nanoseconds %= 1e9
		return nil
	}
	if in.Time, err = c.ReadClock(); err == nil && in.Entry.Name != "" {
		in.SetDirectoryTime(c.View.Stamps.ReserveStamp(in.Time, in.Entry.Parent, in.Source.Parent))
	}
	return err
}

// prepareMark decides whether p's intent sets a mark, as a create or a change to the data of an open file may.
func (p *plan) prepareMark() error {
	in := &p.intent
	if p.call.Request.Flags&protocol.FlagDeferrable == 0 || p.hasSideEffects || !in.HasLoggedTime() {
		return nil
	}
	if _, changesData := in.GetFinalSize(); in.Op == protocol.OpCreate || changesData && in.IsOpen {
		in.ChangeNumber = p.committer.Marks.GetNextChangeNumber(in.File, in.PriorSize)
	}
	return nil
}

// expireListedNames removes the names that in has changed from the cached listings, before their unlock.
func (c *Committer) expireListedNames(in *record.Intent) {
	c.Listings.ForgetDirectory(in.RemovedDirectory)
	c.Listings.ExpireName(in.Entry.Parent, in.Entry.Name)
	c.Listings.ExpireName(in.Source.Parent, in.Source.Name)
}
