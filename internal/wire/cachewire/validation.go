package cachewire

import (
	"time"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// KeyKind says what a change affects.
type KeyKind uint8

// The kinds of key.
const (
	KeyInode    KeyKind = iota + 1 // the attributes, ACL, data, target and listings of Inode
	KeyContents                    // the listings of the directory Inode, and its times, size and link count
	KeyName                        // which file Name in the directory Inode refers to
	KeyAll                         // every entry except accounts
)

// Key names what a change affects. It has no generation: it stands for every file that has had that inode number.
type Key struct {
	Kind  KeyKind
	Inode uint64 // protocol.FileID.Inode
	Name  string
}

// Code implements codec.Message.
func (k *Key) Code(c *codec.Codec) {
	codec.Unsigned(c, &k.Kind)
	codec.Unsigned(c, &k.Inode)
	c.String(&k.Name, protocol.MaxNameSize)
}

// Validation asks whether computed replies may be sent.
type Validation struct {
	Cursor uint64 // the cache has applied all changes before this position
	Checks []Check
}

// Code implements codec.Message.
func (v *Validation) Code(c *codec.Codec) {
	codec.Unsigned(c, &v.Cursor)
	for index := range codec.List(c, &v.Checks, MaxCheckCount) {
		v.Checks[index].Code(c)
	}
}

// Check is one computed reply.
type Check struct {
	Client ClientID
	Slot   uint32 // of the mount's request, like Tag
	Tag    uint64
	// UID is whom the call claims to run as (auth.FindClaim), and AccountVersion that of its Account, or zero if it is squashed.
	UID            uint32
	AccountVersion uint64
	// Holds and File are the reply's Granted and GrantedFile. Only HoldReference, HoldRead and HoldPages are possible.
	Holds protocol.HoldSet
	File  protocol.FileID
	// NeedsDataVersion: the call is a protocol.ReadPart or ReadAhead of File.
	NeedsDataVersion bool
}

// Code implements codec.Message.
func (k *Check) Code(c *codec.Codec) {
	codec.Unsigned(c, &k.Client)
	codec.Unsigned(c, &k.Slot)
	codec.Unsigned(c, &k.Tag)
	codec.Unsigned(c, &k.UID)
	codec.Unsigned(c, &k.AccountVersion)
	codec.Unsigned(c, &k.Holds)
	if c.Bool(&k.NeedsDataVersion); k.Holds != 0 || k.NeedsDataVersion {
		k.File.Code(c)
	}
}

// Verdict is the primary's part of the decision on a reply.
type Verdict uint8

// The verdicts. After any but VerdictValid the cache forwards or declines the call, which takes back any holds.
const (
	VerdictValid        Verdict = iota + 1 // the reply may be sent, unless a change has invalidated one of its entries
	VerdictRefused                         // only the primary can answer this call now
	VerdictStaleAccount                    // the cache also discards the Account of UID
	VerdictEnded                           // the client has ended
)

// CheckResult answers a Check.
type CheckResult struct {
	Verdict     Verdict
	RecallCount uint64 // for the reply
	DataVersion uint64 // for its Count, if NeedsDataVersion
}

// ValidationResult answers a Validation.
type ValidationResult struct {
	// Cursor is the position after Changes: element i has the position Cursor - len(Changes) + i. They start at
	// the Validation's Cursor, unless the first is KeyAll. If the feed has more than MaxChangeCount, no Verdict is valid.
	Cursor  uint64
	Changes []Key
	// These are for the replies.
	Clock          time.Duration
	Position, Seal uint64
	Results        []CheckResult // one for each Check
}

// Code implements codec.Message.
func (v *ValidationResult) Code(c *codec.Codec) {
	codec.Unsigned(c, &v.Cursor)
	for index := range codec.List(c, &v.Changes, MaxChangeCount) {
		v.Changes[index].Code(c)
	}
	codec.Signed(c, &v.Clock)
	codec.Unsigned(c, &v.Position)
	codec.Unsigned(c, &v.Seal)
	for index := range codec.List(c, &v.Results, MaxCheckCount) {
		codec.Unsigned(c, &v.Results[index].Verdict)
		codec.Unsigned(c, &v.Results[index].RecallCount)
		codec.Unsigned(c, &v.Results[index].DataVersion)
	}
}
