package volume

import (
	"math"

	"nelmark.example/nelfs/internal/codec"
	"nelmark.example/nelfs/internal/filelock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/session"
)

// formatVersion covers the checkpoint and the records after it. Every start
// writes a checkpoint, so a log never mixes versions.
const formatVersion = 1

// maxOutcomeSize bounds the encoding of a record that has only an ID and an outcome.
const maxOutcomeSize = 256

// requestID names a mutation.
type requestID struct {
	session  uint64
	slot     uint32
	sequence uint64
}

// record is one entry of the log. The parts that are present give its meaning:
//
//	intent            a mutation is about to be executed
//	outcome           that mutation is complete and durable in the tree
//	lock and outcome  a file lock changed
//	sessionStart      a session began
//	isSessionEnd      the session id.session ended
//	hasPages          that session began to cache pages
type record struct {
	id           requestID
	intent       *intent
	outcome      *session.Result
	lock         *filelock.Held
	sessionStart *session.Identity
	isSessionEnd bool
	hasPages     bool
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
	if codec.Optional(c, &r.lock) {
		codeHeldLock(c, r.lock)
	}
	if codec.Optional(c, &r.sessionStart) {
		r.sessionStart.Code(c)
	}
	c.Bool(&r.isSessionEnd)
	c.Bool(&r.hasPages)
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
	time        int64 // nanoseconds since the Unix epoch, on the server

	entry  entryName       // the name that is created, removed, or renamed to
	source entryName       // the name that is renamed
	file   protocol.FileID // the existing file that is changed, linked or renamed
	// orphan is the file that loses its last name or, in a link, gains its first.
	orphan protocol.FileID

	open session.Open // what the reply's handle may give

	// The state of file before the mutation.
	priorSize       uint64
	priorChangeTime protocol.Timestamp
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

func (i *intent) Code(c *codec.Codec) {
	codec.Unsigned(c, &i.op)
	i.credentials.Code(c)
	codec.Signed(c, &i.time)
	i.entry.Code(c)
	i.source.Code(c)
	i.file.Code(c)
	i.orphan.Code(c)
	i.open.Code(c)
	codec.Unsigned(c, &i.priorSize)
	i.priorChangeTime.Code(c)
	i.priorModifyTime.Code(c)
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
	c.Bytes(&i.data, protocol.MaxDataSize)
}

// snapshot is the content of a checkpoint.
type snapshot struct {
	version  uint32
	history  *history
	sessions []*session.Session
	locks    []filelock.Held
}

func (s *snapshot) Code(c *codec.Codec) {
	if codec.Unsigned(c, &s.version); s.version != formatVersion {
		return
	}
	s.history.Code(c)
	for index := range codec.List(c, &s.sessions, math.MaxInt32) {
		if codec.Optional(c, &s.sessions[index]) {
			s.sessions[index].Code(c)
		}
	}
	for index := range codec.List(c, &s.locks, math.MaxInt32) {
		codeHeldLock(c, &s.locks[index])
	}
}
