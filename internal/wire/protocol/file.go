package protocol

import (
	"slices"

	"cmp"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/wire/codec"
)

// FileID names an inode of one volume for as long as that inode exists. Clients
// treat it as opaque, and report Inode as st_ino. Two files that exist at the
// same time never share an Inode.
type FileID struct {
	Inode      uint64
	Generation uint64
}

// Code implements codec.Message.
func (id *FileID) Code(c *codec.Codec) {
	codec.Unsigned(c, &id.Inode)
	codec.Unsigned(c, &id.Generation)
}

// Authenticator proves that the server issued a Node or Handle to this host.
type Authenticator [16]byte

// Node is a reference to a file that the host reached by a permitted lookup.
// The zero Node is the volume's root.
type Node struct {
	ID            FileID
	Authenticator Authenticator
}

// Code implements codec.Message.
func (n *Node) Code(c *codec.Codec) {
	n.ID.Code(c)
	c.Array(n.Authenticator[:])
}

// Location is a whole relative path from a base node. Components are separated
// by one slash, and none is "." or "..". An empty Path names Base itself.
type Location struct {
	Base Node
	Path string
}

// Code implements codec.Message.
func (l *Location) Code(c *codec.Codec) {
	l.Base.Code(c)
	c.String(&l.Path, MaxPathSize)
}

// Credentials identify a calling process.
type Credentials struct {
	UID, GID uint32
	Groups   []uint32
	// MissingCapabilities are the FileCapabilities that a caller with uid 0 lacks. Other uids have none.
	MissingCapabilities uint32
	// OwnerCapabilities are the ModeCapabilities that the caller has in a user namespace. In a request they apply only to
	// the files with UID and GID. In a log record they apply to the whole system call. Release 06d6d31 ignores them.
	OwnerCapabilities uint32
}

// ModeCapabilities override a file's mode. On its own files, they give a caller nothing that chmod does not.
const ModeCapabilities uint32 = 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH

// ownerCapabilityShift puts OwnerCapabilities above MissingCapabilities in one encoded word.
const ownerCapabilityShift = 16

// FileCapabilities are the capabilities that override a file's owner and mode.
// The client's kernel checks the others.
const FileCapabilities uint32 = 1<<unix.CAP_CHOWN | 1<<unix.CAP_DAC_OVERRIDE | 1<<unix.CAP_DAC_READ_SEARCH | 1<<unix.CAP_FOWNER | 1<<unix.CAP_FSETID

// capabilityMarker is (gid_t)-1, which no process can have as a group.
const capabilityMarker = 1<<32 - 1

// GetEncodedGroups returns Groups, followed by a marker and both sets of capabilities
// if there are any. Requests, handles and log records share this encoding.
func (r *Credentials) GetEncodedGroups() []uint32 {
	capabilities := r.MissingCapabilities | r.OwnerCapabilities<<ownerCapabilityShift
	if capabilities == 0 {
		return r.Groups
	}
	return append(slices.Clip(r.Groups), capabilityMarker, capabilities)
}

// Code implements codec.Message.
func (r *Credentials) Code(c *codec.Codec) {
	codec.Unsigned(c, &r.UID)
	codec.Unsigned(c, &r.GID)
	groups := r.GetEncodedGroups()
	for index := range codec.List(c, &groups, MaxGroupCount+2) {
		codec.Unsigned(c, &groups[index])
	}
	if !c.IsDecoding() {
		return
	}
	r.Groups, r.MissingCapabilities, r.OwnerCapabilities = groups, 0, 0
	if count := len(groups) - 2; count >= 0 && groups[count] == capabilityMarker && groups[count+1] != 0 {
		r.Groups, r.OwnerCapabilities = groups[:count], groups[count+1]>>ownerCapabilityShift
		r.MissingCapabilities = groups[count+1] & (1<<ownerCapabilityShift - 1)
	}
	c.CheckLength(len(r.Groups), MaxGroupCount) // the marker and the capabilities do not count
}

// Handle is an open file. It is self-contained: the server keeps no record of
// it, and the client returns it unchanged together with the file's Node.
type Handle struct {
	Access        uint32 // the bits of R_OK, W_OK and X_OK that the open checked
	Opener        Credentials
	Authenticator Authenticator
}

// Code implements codec.Message.
func (h *Handle) Code(c *codec.Codec) {
	codec.Unsigned(c, &h.Access)
	h.Opener.Code(c)
	c.Array(h.Authenticator[:])
}

// Timestamp is a time since the Unix epoch. In an AttributeChange, Nanoseconds
// may be unix.UTIME_NOW or unix.UTIME_OMIT.
type Timestamp struct {
	Seconds     int64
	Nanoseconds uint32
}

// Code implements codec.Message.
func (t *Timestamp) Code(c *codec.Codec) {
	codec.Signed(c, &t.Seconds)
	codec.Unsigned(c, &t.Nanoseconds)
}

// Compare orders timestamps as cmp.Compare does.
func (t Timestamp) Compare(other Timestamp) int {
	return cmp.Or(cmp.Compare(t.Seconds, other.Seconds), cmp.Compare(t.Nanoseconds, other.Nanoseconds))
}

// Attributes are the results of statx.
type Attributes struct {
	Mode, LinkCount, UID, GID, BlockSize          uint32
	Device, Size, BlockCount                      uint64 // Device as unix.Mkdev encodes it
	AccessTime, ModifyTime, ChangeTime, BirthTime Timestamp
}

// GetType returns the S_IFMT bits of Mode.
func (a *Attributes) GetType() uint32 { return a.Mode & unix.S_IFMT }

// IsDirectory reports whether the file is a directory.
func (a *Attributes) IsDirectory() bool { return a.GetType() == unix.S_IFDIR }

// Code implements codec.Message.
func (a *Attributes) Code(c *codec.Codec) {
	for _, field := range [...]*uint32{&a.Mode, &a.LinkCount, &a.UID, &a.GID, &a.BlockSize} {
		codec.Unsigned(c, field)
	}
	for _, field := range [...]*uint64{&a.Device, &a.Size, &a.BlockCount} {
		codec.Unsigned(c, field)
	}
	for _, field := range [...]*Timestamp{&a.AccessTime, &a.ModifyTime, &a.ChangeTime, &a.BirthTime} {
		field.Code(c)
	}
}

// Entry describes one file that a call reached.
type Entry struct {
	Node       Node
	Attributes Attributes

	encoded *EncodedAttributes // may be nil; it is used only while it equals Attributes
}

// EncodedAttributes are Attributes that many replies carry, such as a directory's, with their encoding. They are immutable.
type EncodedAttributes struct {
	attributes Attributes
	encoding   []byte
}

// EncodeAttributes returns attributes with their encoding.
func EncodeAttributes(attributes Attributes) EncodedAttributes {
	return EncodedAttributes{attributes, codec.Append(make([]byte, 0, 64), &attributes)}
}

// GetAttributes returns the argument of EncodeAttributes.
func (a *EncodedAttributes) GetAttributes() Attributes { return a.attributes }

// FillEntry makes entry describe the file id, without an authenticator.
func (a *EncodedAttributes) FillEntry(entry *Entry, id FileID) {
	entry.Node, entry.Attributes, entry.encoded = Node{ID: id}, a.attributes, a
}

// Code implements codec.Message.
func (e *Entry) Code(c *codec.Codec) {
	e.Node.Code(c)
	if e.encoded != nil && !c.IsDecoding() && e.encoded.attributes == e.Attributes {
		c.Array(e.encoded.encoding)
	} else {
		e.Attributes.Code(c)
	}
}

// ChangeMask selects fields of an AttributeChange.
type ChangeMask uint8

// The fields of an AttributeChange.
const (
	ChangeMode  ChangeMask = 1 << iota
	ChangeOwner            // UID and GID; 0xffffffff leaves one unchanged
	ChangeSize
	ChangeTimes // AccessTime and ModifyTime
)

// AttributeChange is one chmod, chown, truncate or utimensat. Mask has exactly
// one bit, since only a single system call is atomic through a power loss.
type AttributeChange struct {
	Mask                   ChangeMask
	Mode, UID, GID         uint32
	Size                   uint64
	AccessTime, ModifyTime Timestamp
}

// IsUndoneByWrite reports whether a later write would undo the change. The writeback of earlier stores must precede it then.
func (a *AttributeChange) IsUndoneByWrite() bool {
	return a.Mask == ChangeTimes || a.Mask == ChangeMode && a.Mode&(unix.S_ISUID|unix.S_ISGID) != 0
}

// Code implements codec.Message.
func (a *AttributeChange) Code(c *codec.Codec) {
	codec.Unsigned(c, &a.Mask)
	codec.Unsigned(c, &a.Mode)
	codec.Unsigned(c, &a.UID)
	codec.Unsigned(c, &a.GID)
	codec.Unsigned(c, &a.Size)
	a.AccessTime.Code(c)
	a.ModifyTime.Code(c)
}

// DirectoryEntry is one result of getdents.
type DirectoryEntry struct {
	Name       string
	Inode      uint64
	Type       uint8  // a DT_ constant
	NextOffset uint64 // where the listing continues after this entry
}

// Code implements codec.Message.
func (e *DirectoryEntry) Code(c *codec.Codec) {
	c.String(&e.Name, MaxNameSize)
	codec.Unsigned(c, &e.Inode)
	codec.Unsigned(c, &e.Type)
	codec.Unsigned(c, &e.NextOffset)
}

// Usage is the result of statfs.
type Usage struct {
	BlockSize, BlockCount, FreeBlockCount, AvailableBlockCount, FileCount, FreeFileCount uint64
}

// Code implements codec.Message.
func (u *Usage) Code(c *codec.Codec) {
	for _, field := range [...]*uint64{
		&u.BlockSize, &u.BlockCount, &u.FreeBlockCount, &u.AvailableBlockCount, &u.FileCount, &u.FreeFileCount,
	} {
		codec.Unsigned(c, field)
	}
}
