package volume

import (
	"fmt"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/filelock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
	"nelmark.example/nelfs/internal/tree"
	"nelmark.example/nelfs/internal/wal"
)

// formatVersion covers the checkpoint and the records after it. Every start
// writes a checkpoint, so a log never mixes versions.
const formatVersion = 3

// maxOutcomeSize bounds the encoding of a record that has only an ID and an outcome.
const maxOutcomeSize = 512

// requestID names a mutation.
type requestID struct {
	session  uint64
	slot     uint32
	sequence uint64
}

// record is one entry of the log. The parts that are present give its meaning:
//
//	intent               a mutation is about to be executed
//	outcome and effects  it has been executed; mark is its change to the file's mark
//	outcome and lock     a file lock changed
//	sessionStart         a session began
//	isSessionEnd         the session id.session ended
//	hasPages             that session began to cache pages
//	forfeitedEpoch       that session did not replay its writes in time
//	pageOwner            a file's pages got another owner, or none
//	freedOrphan          a hidden link was removed
//	syncedPosition       the tree is durable up to that record
//	marksExpireBefore    the marks last used before that position ended
//	stagePart            a part of a stage, for the standby
//	shipped              on a standby: a part of the primary's log
type record struct {
	id           requestID
	intent       *intent
	outcome      *session.Result
	effects      *effects
	mark         *mark
	lock         *filelock.Held
	pageOwner    *pageOwner
	sessionStart *session.Identity
	isSessionEnd bool
	hasPages     bool
	freedOrphan  protocol.FileID
	stagePart    *stagePart
	shipped      *ShippedBatch

	forfeitedEpoch, syncedPosition, marksExpireBefore uint64
}

func (r *record) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.id.session)
	codec.Unsigned(c, &r.id.slot)
	codec.Unsigned(c, &r.id.sequence)
	if codec.Optional(c, &r.intent) {
		r.intent.Code(c)
	}
	if codec.Optional(c, &r.outcome) {
		r.outcome.Code(c)
	}
	if codec.Optional(c, &r.effects) {
		r.effects.Code(c)
	}
	if codec.Optional(c, &r.mark) {
		r.mark.Code(c)
	}
	if codec.Optional(c, &r.lock) {
		codeHeldLock(c, r.lock)
	}
	if codec.Optional(c, &r.pageOwner) {
		r.pageOwner.Code(c)
	}
	if codec.Optional(c, &r.sessionStart) {
		r.sessionStart.Code(c)
	}
	c.Bool(&r.isSessionEnd)
	c.Bool(&r.hasPages)
	r.freedOrphan.Code(c)
	for _, field := range [...]*uint64{&r.forfeitedEpoch, &r.syncedPosition, &r.marksExpireBefore} {
		codec.Unsigned(c, field)
	}
	if codec.Optional(c, &r.stagePart) {
		r.stagePart.Code(c)
	}
	if codec.Optional(c, &r.shipped) {
		r.shipped.code(c)
	}
}

// decodeRecord returns a record that refers to data.
func decodeRecord(position wal.Position, data []byte) (*record, error) {
	r := new(record)
	if err := codec.Decode(data, r); err != nil || r.id.slot >= protocol.SlotCount || r.effects != nil && r.outcome == nil {
		return nil, fmt.Errorf("%w: the record at position %d is invalid", wal.ErrCorrupt, position)
	}
	return r, nil
}

// effects is what redo needs of an execution beyond its reply.
type effects struct {
	isSynced bool // the intent's file is durable, data included
	// Of a synced file, whose kernel may have chosen them.
	mode       uint32
	modifyTime protocol.Timestamp

	newFile tree.Alias // zero if there is none
	stamps  [4]directoryStamp
}

func (e *effects) Code(c *codec.Codec) {
	if c.Bool(&e.isSynced); e.isSynced {
		codec.Unsigned(c, &e.mode)
		e.modifyTime.Code(c)
	}
	e.newFile.Code(c)
	for index := range e.stamps {
		stamp := &e.stamps[index]
		if stamp.directory.Code(c); stamp.directory != (protocol.FileID{}) {
			stamp.modifyTime.Code(c)
		}
	}
}

func codeHeldLock(c *codec.Codec, held *filelock.Held) {
	held.File.Code(c)
	codec.Unsigned(c, &held.Session)
	held.Lock.Code(c)
}

// entryName is a name in a directory.
type entryName struct {
	parent protocol.FileID
	name   string
}

func (n *entryName) Code(c *codec.Codec) {
	n.parent.Code(c)
	c.String(&n.name, protocol.MaxNameSize)
}

// intent is a resolved mutation. It names files by ID and never by path, and
// has what recovery needs to tell whether it was applied, and to apply it.
type intent struct {
	op          protocol.Op
	credentials protocol.Credentials
	time        protocol.Timestamp // the mtime that it sets
	// isSynced: redo cannot repeat it, so its file is synced before the outcome.
	isSynced   bool
	isUnlogged bool // the record omits data; see unloggedFiles
	setsMark   bool // the session may defer its next writes to file

	entry  entryName       // the name that is created, removed, or renamed to
	source entryName       // the name that is renamed
	file   protocol.FileID // the file that is changed, linked, renamed or, by OpCreate, created
	// orphan is the file that loses its last name or, in a link, gains its first.
	orphan           protocol.FileID
	removedDirectory protocol.FileID
	// movedDirectories get a new parent and, for their "..", a new mtime.
	movedDirectories [2]protocol.FileID

	open session.Open // what the reply's handle may give

	// The state of file before the mutation.
	priorSize       uint64
	priorModifyTime protocol.Timestamp
	hadXattr        bool
	isAppendOnly    bool

	// The arguments, as in protocol.Request. A write's offset is final.
	isOpen                          bool // the access to file was checked by an open
	mode, umask                     uint32
	device, offset, length, stageID uint64
	change                          protocol.AttributeChange
	xattrName                       string
	data                            []byte
}

func (i *intent) isCreation() bool {
	return i.op == protocol.OpCreate || i.op == protocol.OpMakeNode || i.op == protocol.OpCreateTemporary
}

func (i *intent) Code(c *codec.Codec) {
	codec.Unsigned(c, &i.op)
	i.credentials.Code(c)
	i.time.Code(c)
	c.Bool(&i.isSynced)
	c.Bool(&i.setsMark)
	c.Bool(&i.isUnlogged)
	i.priorModifyTime.Code(c)
	i.entry.Code(c)
	i.source.Code(c)
	i.file.Code(c)
	i.orphan.Code(c)
	i.removedDirectory.Code(c)
	for index := range i.movedDirectories {
		i.movedDirectories[index].Code(c)
	}
	i.open.Code(c)
	codec.Unsigned(c, &i.priorSize)
	c.Bool(&i.hadXattr)
	c.Bool(&i.isAppendOnly)
	c.Bool(&i.isOpen)
	codec.Unsigned(c, &i.mode)
	codec.Unsigned(c, &i.umask)
	for _, field := range [...]*uint64{&i.device, &i.offset, &i.length, &i.stageID} {
		codec.Unsigned(c, field)
	}
	i.change.Code(c)
	c.String(&i.xattrName, protocol.MaxNameSize)
	if !i.isUnlogged {
		c.Bytes(&i.data, protocol.MaxDataSize)
	}
}
