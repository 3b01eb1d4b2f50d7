package cachewire

import (
	"time"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FillKind says what a Fill reads.
type FillKind uint8

// The kinds of fill, with their fields, their results, and the keys that invalidate those.
const (
	// FillInode: File; Inodes has one element.
	FillInode FillKind = iota + 1
	// FillPath: File, a directory whose Inode is usable, and Path; Inodes and IsAbsent. Each element of Inodes is one
	// component, and gives two entries: its name (KeyName), and its Inode if that is usable. They may be fewer than
	// the components, and end at the first that is not a usable directory.
	FillPath
	// FillListing: File, Offset and Length as in OpReadDirectory; Listing. KeyContents and KeyInode of File.
	FillListing
	// FillData: File, Offset and Length; Data, which is shorter only at the end of the file, and PageVersion. KeyInode of File.
	FillData
	// FillAccount: UID, which may be 0; Account. No key: each Check has its version.
	FillAccount
)

// Fill asks for entries. The primary reads them with privilege, changes no atime, and never waits for a mutation.
type Fill struct {
	Kind           FillKind
	File           protocol.FileID
	Path           string
	Offset, Length uint64 // Length is at most protocol.MaxDataSize
	UID            uint32
}

// Code implements codec.Message.
func (f *Fill) Code(c *codec.Codec) {
	codec.Unsigned(c, &f.Kind)
	f.File.Code(c)
	c.String(&f.Path, protocol.MaxPathSize)
	codec.Unsigned(c, &f.Offset)
	codec.Unsigned(c, &f.Length)
	codec.Unsigned(c, &f.UID)
}

// AbsenceLifetime replaces FillResult.Lifetime for an absent name. The feed announces every creation, so it only frees memory.
const AbsenceLifetime = time.Hour

// FillResult has the entries of a Fill.
type FillResult struct {
	// Position is that of the feed before anything was read. Every change from Position on invalidates
	// the entries of its key, also if the cache has received it before this result.
	Position uint64
	// Lifetime bounds the use of the names, listing, data or account, from when the cache sent the Fill. A name may
	// last as long as its Inode.
	// If it is zero, the primary refuses: the result has nothing, and the calls that need it are forwarded.
	Lifetime time.Duration

	Inodes   []Inode
	IsAbsent bool // the component after those of Inodes does not exist (KeyName)
	Listing  []protocol.DirectoryEntry
	Account  Account
	// PageVersion must equal that of the Inode with which Data is used. So Data may outlive several Inodes.
	PageVersion uint64
	Data        []byte
}

// Code implements codec.Message.
func (f *FillResult) Code(c *codec.Codec) {
	codec.Unsigned(c, &f.Position)
	codec.Signed(c, &f.Lifetime)
	for index := range codec.List(c, &f.Inodes, MaxPathInodeCount) {
		f.Inodes[index].Code(c)
	}
	c.Bool(&f.IsAbsent)
	for index := range codec.List(c, &f.Listing, protocol.MaxDataSize/24) {
		f.Listing[index].Code(c)
	}
	f.Account.Code(c)
	codec.Unsigned(c, &f.PageVersion)
	c.Bytes(&f.Data, protocol.MaxDataSize)
}

// Inode is what a cache needs of a file. KeyInode invalidates it.
type Inode struct {
	ID protocol.FileID
	// Lifetime is as in FillResult. If it is zero the Inode is not usable, and has only its ID. That is so while a change
	// is running, and for an orphan, an encrypted file, one with a page owner, and a directory that ignores case.
	Lifetime   time.Duration
	Attributes protocol.Attributes
	ACL        []byte // system.posix_acl_access; empty if it has none
	// PermittedAccess has those of R_OK and X_OK that nothing but the mode and ACL can deny, such as a noexec mount or a security module.
	PermittedAccess uint32

	// HasContents is for a directory: its times, size and link count are valid until KeyContents too. Without
	// that, it may only be a base or an inner component of a path, and its attributes may be the reply's there.
	HasContents bool
	// IsReadable: a read, listing or readlink, or a walk through this symlink, would not update the atime. Otherwise
	// the cache forwards those, which invalidates the Inode. For a directory it counts only while HasContents does.
	IsReadable bool
	// If IsReadable, a symlink has its Target, and a regular file the page version of protocol.ReadPart, which is not zero.
	Target      []byte
	PageVersion uint64
}

// Code implements codec.Message.
func (n *Inode) Code(c *codec.Codec) {
	n.ID.Code(c)
	codec.Signed(c, &n.Lifetime)
	n.Attributes.Code(c)
	c.Bytes(&n.ACL, MaxACLSize)
	codec.Unsigned(c, &n.PermittedAccess)
	c.Bool(&n.HasContents)
	c.Bool(&n.IsReadable)
	c.Bytes(&n.Target, protocol.MaxPathSize)
	codec.Unsigned(c, &n.PageVersion)
}

// Account is a user's entry in the primary's database, without what the cluster map has revoked.
type Account struct {
	Version    uint64 // a hash of the other fields; not zero
	IsTrusted  bool   // every claim is granted, as for uid 0; the other fields are zero
	PrimaryGID uint32
	Groups     []uint32
}

// Code implements codec.Message.
func (a *Account) Code(c *codec.Codec) {
	codec.Unsigned(c, &a.Version)
	c.Bool(&a.IsTrusted)
	codec.Unsigned(c, &a.PrimaryGID)
	for index := range codec.List(c, &a.Groups, protocol.MaxGroupCount) {
		codec.Unsigned(c, &a.Groups[index])
	}
}
