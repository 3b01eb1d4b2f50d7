package record

import (
	"cmp"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// EntryName is a name in a directory.
type EntryName struct {
	Parent protocol.FileID
	Name   string
}

// Code implements codec.Message.
func (n *EntryName) Code(c *codec.Codec) {
	n.Parent.Code(c)
	c.String(&n.Name, protocol.MaxNameSize)
}

// Intent is a resolved mutation. It names files by ID and never by path, and
// has what recovery needs to tell whether it was applied, and to apply it.
type Intent struct {
	Op          protocol.Op
	Credentials protocol.Credentials
	Time        protocol.Timestamp // the mtime that it sets
	// DirectoryTime, if not zero, replaces Time for the directory of a creation. It is stored as PriorModifyTime, which no creation has.
	DirectoryTime protocol.Timestamp
	Durability    Durability
	// ChangeNumber, if not zero, is that of the mark that the intent leaves on file.
	ChangeNumber uint64

	Entry  EntryName       // the name that is created, removed, or renamed to
	Source EntryName       // the name that is renamed
	File   protocol.FileID // the file that is changed, linked, renamed or, by OpCreate, created
	// Orphan is the file that loses its last name or, in a link, gains its first.
	Orphan           protocol.FileID
	RemovedDirectory protocol.FileID
	// MovedDirectories get a new parent and, for their "..", a new mtime.
	MovedDirectories [2]protocol.FileID

	Open session.Open // what the reply's handle may give

	// The state of file before the mutation.
	PriorSize       uint64
	PriorModifyTime protocol.Timestamp
	HadXattr        bool
	IsAppendOnly    bool
	Run             ExtensionRun // not stored

	// The arguments, as in protocol.Request. A write's offset is final.
	IsOpen                          bool // the access to file was checked by an open
	Mode, Umask                     uint32
	Device, Offset, Length, StageID uint64
	Change                          protocol.AttributeChange
	XattrName                       string
	Data                            []byte
}

// IsCreation reports whether the intent makes a new inode.
func (i *Intent) IsCreation() bool {
	return i.Op == protocol.OpCreate || i.Op == protocol.OpMakeNode || i.Op == protocol.OpCreateTemporary
}

// GetDirectoryTime returns the mtime that the intent gives its directories.
func (i *Intent) GetDirectoryTime() protocol.Timestamp { return cmp.Or(i.DirectoryTime, i.Time) }

// SetDirectoryTime sets the result of GetDirectoryTime, for an intent that changes entries. A new file keeps Time.
func (i *Intent) SetDirectoryTime(modifyTime protocol.Timestamp) {
	if !i.IsCreation() {
		i.Time = modifyTime
	} else if modifyTime != i.Time {
		i.DirectoryTime = modifyTime
	}
}

// SetsMark reports whether the session may defer its next changes to File.
func (i *Intent) SetsMark() bool { return i.ChangeNumber != 0 }

// IsCompletedBy reports whether outcome is the intent's full effect.
func (i *Intent) IsCompletedBy(outcome *session.Result) bool {
	return outcome.Errno == 0 && (i.Op != protocol.OpWrite || outcome.Count == i.Length)
}

// NeedsOutcome reports whether recovery cannot repeat even a success of the intent exactly without its outcome.
func (i *Intent) NeedsOutcome() bool {
	return i.MakesWhiteout() || i.Op == protocol.OpMakeNode || i.RemovesEncodedName()
}

// codeMark extends what version 3 has as a boolean.
func (i *Intent) codeMark(c *codec.Codec) {
	const unnumbered, numbered = 1, 2
	var kind uint8
	if i.SetsMark() {
		kind = numbered
	}
	codec.Unsigned(c, &kind)
	switch kind {
	case unnumbered:
		i.ChangeNumber = unnumberedChange
	case numbered:
		codec.Unsigned(c, &i.ChangeNumber)
	}
}

// Code implements codec.Message.
func (i *Intent) Code(c *codec.Codec) {
	codec.Unsigned(c, &i.Op)
	i.Credentials.Code(c)
	i.Time.Code(c)
	isSynced, isUnlogged := i.IsSynced(), i.IsUnlogged()
	c.Bool(&isSynced)
	i.codeMark(c)
	c.Bool(&isUnlogged)
	if c.IsDecoding() && isSynced {
		i.Durability = DurableBySync
	} else if c.IsDecoding() {
		i.OmitPayload(isUnlogged)
	}
	if i.IsCreation() {
		i.DirectoryTime.Code(c)
	} else {
		i.PriorModifyTime.Code(c)
	}
	i.Entry.Code(c)
	i.Source.Code(c)
	i.File.Code(c)
	i.Orphan.Code(c)
	i.RemovedDirectory.Code(c)
	for index := range i.MovedDirectories {
		i.MovedDirectories[index].Code(c)
	}
	i.Open.Code(c)
	codec.Unsigned(c, &i.PriorSize)
	c.Bool(&i.HadXattr)
	c.Bool(&i.IsAppendOnly)
	c.Bool(&i.IsOpen)
	codec.Unsigned(c, &i.Mode)
	codec.Unsigned(c, &i.Umask)
	for _, field := range [...]*uint64{&i.Device, &i.Offset, &i.Length, &i.StageID} {
		codec.Unsigned(c, field)
	}
	i.Change.Code(c)
	c.String(&i.XattrName, protocol.MaxNameSize)
	if !i.IsUnlogged() {
		c.Bytes(&i.Data, protocol.MaxDataSize)
	}
}

// MakePriorMark returns the mark that describes the file before an intent that sets one.
func (i *Intent) MakePriorMark(session uint64) *Mark {
	return &Mark{
		File: i.File, Session: session, Size: i.PriorSize, ModifyTime: i.PriorModifyTime,
		ChangeNumber: i.ChangeNumber - 1,
	}
}

// IsExtension reports whether the intent is a write that recovery can cut off, by a client that retains it.
func (i *Intent) IsExtension() bool {
	return i.Op == protocol.OpWrite && i.SetsMark() && !i.IsSynced() && i.Offset >= i.PriorSize
}

// MakesOrphan reports whether a success leaves a file without a name.
func (i *Intent) MakesOrphan() bool {
	return i.Orphan != (protocol.FileID{}) && i.Op != protocol.OpLink
}

// TimeOmitted leaves a time unchanged.
var TimeOmitted = protocol.Timestamp{Nanoseconds: unix.UTIME_OMIT}

// HasLoggedTime reports whether the intent's time replaces the kernel's. A synced
// change needs none, but a write gets it anyway, so that it can carry a mark. An
// append-only inode accepts no explicit time.
func (i *Intent) HasLoggedTime() bool {
	return !i.IsAppendOnly && (!i.IsSynced() || i.Op == protocol.OpWrite)
}

// GetTimes returns the times that a successful intent leaves on its file.
func (i *Intent) GetTimes() (accessTime, modifyTime protocol.Timestamp) {
	resolve := func(t protocol.Timestamp) protocol.Timestamp {
		if t.Nanoseconds == unix.UTIME_NOW {
			return i.Time
		}
		return t
	}
	switch {
	case i.Change.Mask == protocol.ChangeSize && i.Change.Size != i.PriorSize: // XFS commits the size before the mtime
		return TimeOmitted, i.Time
	case !i.HasLoggedTime():
	case i.IsCreation():
		return i.Time, i.Time
	case i.Op == protocol.OpWrite, i.Change.Mask == protocol.ChangeSize:
		return TimeOmitted, i.Time
	case i.Change.Mask == protocol.ChangeTimes:
		return resolve(i.Change.AccessTime), resolve(i.Change.ModifyTime)
	}
	return TimeOmitted, TimeOmitted
}

// GetFinalSize returns the size that a successful create, write or truncation leaves.
func (i *Intent) GetFinalSize() (size uint64, changesData bool) {
	switch {
	case i.Op == protocol.OpWrite:
		return max(i.PriorSize, i.Offset+i.Length), true
	case i.Change.Mask == protocol.ChangeSize:
		return i.Change.Size, true
	}
	return 0, i.Op == protocol.OpCreate
}

// IsInPlace reports whether the intent is a large write whose data precedes it.
func (i *Intent) IsInPlace() bool { return i.Op == protocol.OpWrite && i.Mode == protocol.WriteInPlace }

// HasPriorMark reports whether deferred changes to an existing file can follow the intent while its outcome is not durable.
func (i *Intent) HasPriorMark() bool {
	return i.SetsMark() && !i.IsSynced() && i.Op != protocol.OpCreate
}

// MakesWhiteout reports whether the intent is a rename with RENAME_WHITEOUT.
func (i *Intent) MakesWhiteout() bool {
	return i.Op == protocol.OpRename && i.Mode&unix.RENAME_WHITEOUT != 0
}

// RemovesEncodedName reports whether the intent removes a name from an fscrypt directory without its key. That name resolves only while the key is absent.
func (i *Intent) RemovesEncodedName() bool {
	return i.IsSynced() && (i.Op == protocol.OpUnlink || i.Op == protocol.OpRemoveDirectory)
}
