package record

import (
	"math"
	"slices"

	"nelmark.example/nelfs/internal/state/filelock"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// UseKind is a way in which a client's kernel depends on a file, and which a server must know after a restart.
type UseKind uint8

// Many sessions can have the first two kinds on one file. Of each other kind, a file has at most one use.
const (
	// UseExecution and UseWriting exclude each other on a program.
	UseExecution UseKind = iota
	UseWriting
	// UseStaleSize and UseStaleLocation: after a change by Session, some client may lack a refresh of a file, or of a directory.
	UseStaleSize
	UseStaleLocation
	// UsePages: Session may have dirty pages. A page lease cannot take those away, since a paused client would write them
	// back later, over other clients' writes. So this use ends only when its client gives the pages up or its session ends.
	UsePages
	// UseLostPages: the session with UsePages has ended under a write lock, and the file has had a lock ever since.
	UseLostPages
	UseKindCount
)

// IsShared reports whether several sessions can have k on one file.
func (k UseKind) IsShared() bool { return k <= UseWriting }

// Use is the start or end of a client's use of a file.
type Use struct {
	Kind    UseKind
	File    protocol.FileID
	Session uint64 // zero with UseLostPages, and at the end of UsePages
	IsEnd   bool
}

// Every format stores the kinds before UsePages as locks with families of their own, beyond every file offset, and the others as a storedOwner.
const firstUseFamily = protocol.FlockLock + 1

type storedOwner struct {
	file    protocol.FileID
	session uint64 // zero at the end of UsePages
}

// These values of storedOwner.session are the start and end of UseLostPages. The IDs of sessions are odd.
const (
	lostPagesStart = 2
	lostPagesEnd   = 4
)

func (o *storedOwner) code(c *codec.Codec) {
	o.file.Code(c)
	codec.Unsigned(c, &o.session)
}

// encode returns one of the two stored forms.
func (u *Use) encode() (*filelock.Held, *storedOwner) {
	switch {
	case u.Kind == UseLostPages && u.IsEnd:
		return nil, &storedOwner{u.File, lostPagesEnd}
	case u.Kind == UseLostPages:
		return nil, &storedOwner{u.File, lostPagesStart}
	case u.Kind == UsePages && u.IsEnd:
		return nil, &storedOwner{file: u.File}
	case u.Kind == UsePages:
		return nil, &storedOwner{u.File, u.Session}
	}
	offset := math.MaxUint64 - 1 - 2*uint64(min(u.Kind, UseStaleSize))
	lock := protocol.Lock{Family: firstUseFamily + protocol.LockFamily(u.Kind), Type: protocol.ReadLock, Start: offset, End: offset}
	if u.IsEnd {
		lock.Type = protocol.Unlock
	}
	return &filelock.Held{File: u.File, Session: u.Session, Lock: lock}, nil
}

func (o *storedOwner) decode() Use {
	if o.session == lostPagesStart || o.session == lostPagesEnd {
		return Use{Kind: UseLostPages, File: o.file, IsEnd: o.session == lostPagesEnd}
	}
	return Use{Kind: UsePages, File: o.file, Session: o.session, IsEnd: o.session == 0}
}

func isStoredUse(held filelock.Held) bool {
	return firstUseFamily <= held.Lock.Family && held.Lock.Family < firstUseFamily+protocol.LockFamily(UsePages)
}

func decodeStoredUse(held filelock.Held) Use {
	return Use{UseKind(held.Lock.Family - firstUseFamily), held.File, held.Session, held.Lock.Type == protocol.Unlock}
}

func codeHeldLock(c *codec.Codec, held *filelock.Held) {
	held.File.Code(c)
	codec.Unsigned(c, &held.Session)
	held.Lock.Code(c)
}

// codeLockOrUse codes r.Lock and r.Use, of which at most one is present.
func (r *Record) codeLockOrUse(c *codec.Codec) {
	lock, owner := r.Lock, (*storedOwner)(nil)
	if r.Use != nil && !c.IsDecoding() {
		lock, owner = r.Use.encode()
	}
	if codec.Optional(c, &lock) {
		codeHeldLock(c, lock)
	}
	if codec.Optional(c, &owner) {
		owner.code(c)
	}
	switch {
	case !c.IsDecoding():
	case owner != nil:
		r.Lock, r.Use = nil, new(owner.decode())
	case lock != nil && isStoredUse(*lock):
		r.Lock, r.Use = nil, new(decodeStoredUse(*lock))
	default:
		r.Lock, r.Use = lock, nil
	}
}

// FileStates is what a checkpoint has of the clients' claims on files.
type FileStates struct {
	Locks []filelock.Held
	Marks []Mark
	Uses  []Use
}

// Code implements codec.Message.
func (s *FileStates) Code(c *codec.Codec) {
	locks, owners := slices.Clip(s.Locks), []storedOwner(nil)
	for _, use := range s.Uses {
		if lock, owner := use.encode(); lock != nil {
			locks = append(locks, *lock)
		} else {
			owners = append(owners, *owner)
		}
	}
	for index := range codec.List(c, &locks, math.MaxInt32) {
		codeHeldLock(c, &locks[index])
	}
	for index := range codec.List(c, &s.Marks, math.MaxInt32) {
		s.Marks[index].Code(c)
	}
	for index := range codec.List(c, &owners, math.MaxInt32) {
		owners[index].code(c)
	}
	if !c.IsDecoding() {
		return
	}
	s.Uses = nil
	for _, held := range locks {
		if isStoredUse(held) {
			s.Uses = append(s.Uses, decodeStoredUse(held))
		}
	}
	for _, owner := range owners {
		s.Uses = append(s.Uses, owner.decode())
	}
	s.Locks = slices.DeleteFunc(locks, isStoredUse)
}
