package volume

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Peer is the other end of a Connection. Its methods must not block.
type Peer interface {
	SendRecall(recall *protocol.Recall)
	Disconnect()
}

// Connect resumes the session of hello's instance, or starts one and ends that
// of the mount's previous instance. The caller must close the Account.
func (v *Volume) Connect(host string, hello *protocol.Hello, peer Peer) (*fscall.Connection, error) {
	if err := v.checkNamespacePath(hello); err != nil {
		return nil, err
	}
	isDiscarded := v.isDiscardedByForce(hello.Witness)
	lostPosition, err := uint64(1), error(nil) // as for a witness of another history
	if !isDiscarded {
		lostPosition, err = v.checkWitness(host, hello.Witness)
	}
	if err := cmp.Or(err, v.lifecycle.Err()); err != nil {
		return nil, err
	}
	defer v.keys.Unlock(v.lockMount(host, hello.MountName))
	if err := v.endStaleSiblings(host, hello); err != nil {
		return nil, err
	}
	current, hostCount := v.state.Sessions.FindByMount(host, hello.MountName)
	// A session from before a force may lack replies and locks that its client has seen.
	if current != nil && (current.Instance != hello.Instance || isDiscarded) {
		if hello.AcceptNumber < current.AcceptNumber { // a delayed Hello of the predecessor
			return nil, errors.New("a later instance of this mount has replaced this one; stop this process, or enroll each machine under a name of its own")
		}
		if err := v.endSessionLocked(current); err != nil {
			return nil, err
		}
		current.Disconnect()
		current, hostCount = nil, hostCount-1
	}
	if current == nil {
		if hostCount >= v.options.MaxSessionsPerHost {
			return nil, fmt.Errorf("host %q has reached the limit of %d sessions; unmount some, or end dead ones with `nelfs evict`", host, v.options.MaxSessionsPerHost)
		}
		identity := session.Identity{ID: rand.Uint64() | 1, Host: host, MountName: hello.MountName, Instance: hello.Instance}
		if err := v.records.Commit(&record.Record{SessionStart: &identity}); err != nil {
			return nil, err
		}
		current = v.state.Sessions.Get(identity.ID)
		current.AcceptNumber = hello.AcceptNumber
		v.holds.AddSession(identity.ID, false)
		v.recalls.AddSession(identity.ID, false)
	}
	if !current.Attach(hello.Attempt, peer.Disconnect) {
		return nil, errors.New("a later connection has replaced this one")
	}
	account := v.holds.OpenAccount(current.ID, peer.SendRecall)
	recalls := v.recalls.GetClient(current.ID)
	replay := v.getReplayState(current, hello.Witness)
	if replay == protocol.ReplayRequired {
		recalls.Connect(nil) // until StartRecalls
	} else {
		recalls.Connect(v.coherence.NewRecallSender(peer.SendRecall))
	}
	if !hello.HasPages {
		recalls.MarkPagesDropped()
	}
	return &fscall.Connection{
		Session: current, Account: account, Recalls: recalls, Attempt: hello.Attempt,
		LostPosition: lostPosition, Replay: replay,
	}, nil
}

// endStaleSiblings ends the sibling sessions of the mount's previous instances.
// Lock order: the mount's lock, which the caller holds, and then a sibling's.
func (v *Volume) endStaleSiblings(host string, hello *protocol.Hello) error {
	for _, sibling := range v.state.Sessions.ListStaleSiblings(host, hello.MountName, hello.Instance) {
		lock := v.lockMount(host, sibling.MountName)
		var err error
		// A lower AcceptNumber is a delayed Hello of the sibling's predecessor.
		if v.state.Sessions.Get(sibling.ID) == sibling && hello.AcceptNumber >= sibling.AcceptNumber {
			err = v.endSessionLocked(sibling)
			sibling.Disconnect()
		}
		v.keys.Unlock(lock)
		if err != nil {
			return err
		}
	}
	return nil
}

// checkNamespacePath refuses the mount of a removed volume whose name this one has taken. A volume
// succeeds that one only at the same path, as after a restore, or with the history that the mount has seen.
func (v *Volume) checkNamespacePath(hello *protocol.Hello) error {
	own := v.options.NamespacePath
	if own == "" || hello.NamespacePath == "" || hello.NamespacePath == own || v.state.History.IsAuthentic(hello.Witness) {
		return nil
	}
	return fmt.Errorf("the volume at %q was removed, and %q now names another at %q; unmount the former", hello.NamespacePath, hello.Volume, own)
}

// StartRecalls starts sending recalls to peer, after the replay that a connection's Welcome
// required. Until then its client reads nothing but the replay's replies.
func (v *Volume) StartRecalls(connection *fscall.Connection, peer Peer) {
	holder := connection.Session
	defer v.keys.Unlock(v.lockMount(holder.Host, holder.MountName))
	if connection.IsCurrent() {
		connection.Recalls.Connect(v.coherence.NewRecallSender(peer.SendRecall))
	}
}

// lockMount serializes the starts and ends of one mount's sessions.
func (v *Volume) lockMount(host, mountName string) keylock.Request {
	lock := lockorder.MakeMountLock(host, mountName)
	v.keys.Lock(lock)
	return lock
}

// EndSession durably ends a session, and releases its locks and holds.
func (v *Volume) EndSession(ended *session.Session) error {
	defer v.keys.Unlock(v.lockMount(ended.Host, ended.MountName))
	return v.endSessionLocked(ended)
}

func (v *Volume) endSessionLocked(ended *session.Session) error {
	ended.End()
	if err := v.coherence.MarkLostPages(ended); err != nil {
		return err
	}
	// First durable: a session that a restart revived would have lost its orphans.
	if err := v.records.Commit(&record.Record{ID: record.RequestID{Session: ended.ID}, IsSessionEnd: true}); err != nil {
		return err
	}
	v.state.Marks.EndReplay(ended.ID)
	v.holds.RemoveSession(ended.ID)
	v.recalls.RemoveSession(ended.ID)
	return nil
}

// Reassert adds holds that the client had on an earlier connection, and tells
// it which of those files have been resized or lost their last name meanwhile.
func (v *Volume) Reassert(connection *fscall.Connection, holds []protocol.Hold) {
	var orphans []protocol.FileID
	for index, held := range holds {
		if connection.Account.IsFull() {
			holds = holds[:index]
			break
		}
		connection.Account.Grant(held.File, held.Kind)
		if held.Kind == protocol.HoldReference && v.store.Orphans.Contains(held.File) {
			orphans = append(orphans, held.File)
		}
	}
	v.coherence.RefreshReassertedFiles(connection, holds)
	v.coherence.LogReassertedUses(connection.Session, holds)
	connection.Account.SendRecall(protocol.HoldReference, orphans)
}

// ExtendDeadlines applies the deadline of a ping to the mutations that its client sent before it.
func (v *Volume) ExtendDeadlines(ping *fscall.Call) { v.view.Gate.ExtendDeadlines(ping) }
