// Package history records the system calls that concurrent processes make on
// one volume and checks that a single, local file system could have given the
// same results. docs/design/testing.md relates the check to the promises.
//
// A history is divided into partitions that share no file, so each is checked
// alone. A partition is two directories with two names in each: few enough that
// calls conflict all the time and that every effect is soon observed.
package history

import (
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Call is the name of a system call.
type Call string

// The calls that the workload makes and the model describes.
const (
	Open     Call = "open"
	Close    Call = "close"
	Read     Call = "read"
	Write    Call = "write"
	Append   Call = "append"
	Truncate Call = "ftruncate"
	Sync     Call = "fsync"
	Stat     Call = "stat"
	Access   Call = "access"
	List     Call = "readdir"
	Readlink Call = "readlink"
	Mkdir    Call = "mkdir"
	Symlink  Call = "symlink"
	Link     Call = "link"
	Rename   Call = "rename"
	Unlink   Call = "unlink"
	Rmdir    Call = "rmdir"
	Chmod    Call = "chmod"
	Chown    Call = "chown"
)

// The calls that only the shared-file workload makes. Those with an Offset transfer the first byte of that block.
const (
	SeekEnd     Call = "lseek-end"
	Tell        Call = "lseek-current" // after an Append under the lock
	Lock        Call = "flock"         // exclusive and non-blocking
	Unlock      Call = "unlock"
	ReadLetters Call = "read-letters" // the first byte of every block
	Sendfile    Call = "sendfile"
	CopyRange   Call = "copy_file_range"
	Load        Call = "load"  // from a shared mapping
	Store       Call = "store" // to a shared mapping, with msync
	Install     Call = "install"
	Execute     Call = "execve"
	Exit        Call = "exit"
)

// Path selects a file within a partition.
type Path int

// The paths of a partition. Descriptor is the file that the worker has open.
const (
	Descriptor Path = iota
	DirectoryX
	DirectoryY
	NameXA
	NameXB
	NameYA
	NameYB
	pathCount
)

func (p Path) String() string {
	return [pathCount]string{"descriptor", "x", "y", "x/a", "x/b", "y/a", "y/b"}[p]
}

// getParent returns the directory that contains p, and false if p is not a
// name within one of the partition's directories.
func (p Path) getParent() (Path, bool) {
	return DirectoryX + (p-NameXA)/2, p >= NameXA
}

// Attributes is the part of stat's result that the model constrains.
type Attributes struct {
	Inode uint64
	Mode  uint32
	Owner User
	Links uint64 // 0 for a directory, whose count depends on the file system
	Size  int64  // 0 unless the file is regular
	// ModifyTime, in nanoseconds, must stay the same until the file changes.
	ModifyTime int64
	// ChangeTime must also stay the same until its attributes or names change. It is 0 if it is not checked.
	ChangeTime int64 `json:",omitzero"`
}

// Record is one system call with its arguments and result.
type Record struct {
	Worker    string
	Partition string
	// Start and End, in nanoseconds, enclose the call.
	Start, End int64

	Call   Call
	User   User   `json:",omitzero"`
	Path   Path   `json:",omitzero"`
	Target Path   `json:",omitzero"` // of Link and Rename
	Flags  int    `json:",omitzero"` // of Open, Rename and Access; see also markUnsyncedWrites
	Mode   uint32 `json:",omitzero"` // of Open, Mkdir and Chmod
	Owner  User   `json:",omitzero"` // of Chown
	Offset int    `json:",omitzero"` // of Write and Truncate, in blocks
	// Data is a symlink's target, or file content with one character for each
	// block; see encodeBlocks. It is a result of Read and Readlink.
	Data string `json:",omitzero"`

	Errno      unix.Errno `json:",omitzero"`
	Attributes Attributes `json:",omitzero"` // result of Stat
	Listed     int        `json:",omitzero"` // result of List: how often the parent listed Path
	Position   int64      `json:",omitzero"` // result of SeekEnd and Tell, in bytes
}

// IsOutcomeUnknown reports whether the call failed with an error
// that leaves open whether it took effect.
func (r *Record) IsOutcomeUnknown() bool {
	return r.Errno == unix.ETIMEDOUT || r.Errno == unix.EIO || r.hasLostMount()
}

// hasLostMount reports whether the mount process died before the call returned.
func (r *Record) hasLostMount() bool {
	return r.Errno == unix.ENOTCONN || r.Errno == unix.ECONNABORTED
}

func (r *Record) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%s %v %s(%v", r.Worker, r.User, r.Call, r.Path)
	appendIf := func(present bool, format string, values ...any) {
		if present {
			fmt.Fprintf(&text, format, values...)
		}
	}
	appendIf(r.Target != Descriptor, ", %v", r.Target)
	appendIf(r.Flags != 0, ", flags %#o", r.Flags)
	appendIf(r.Mode != 0, ", mode %#o", r.Mode)
	appendIf(r.Call == Chown, ", %v", r.Owner)
	appendIf(slices.Contains([]Call{Write, Truncate, Sendfile, CopyRange, Load, Store}, r.Call), ", block %d", r.Offset)
	appendIf(r.Data != "", ", %q", r.Data)
	text.WriteString(")")
	appendIf(r.Errno != 0, " = %s", unix.ErrnoName(r.Errno))
	appendIf(r.Errno == 0 && r.Call == Stat, " = %v", r.Attributes)
	appendIf(r.Errno == 0 && r.Call == List, " = %d", r.Listed)
	appendIf(r.Errno == 0 && (r.Call == SeekEnd || r.Call == Tell), " = %d", r.Position)
	return text.String()
}

func (a Attributes) String() string {
	return fmt.Sprintf("inode %d, mode %#o, owner %v, %d links, %d bytes, mtime %d, ctime %d",
		a.Inode, a.Mode, a.Owner, a.Links, a.Size, a.ModifyTime, a.ChangeTime)
}

// ReadRecords decodes a sequence of JSON records, as a Worker writes them.
func ReadRecords(input io.Reader) ([]*Record, error) {
	var records []*Record
	for decoder := json.NewDecoder(input); decoder.More(); {
		record := new(Record)
		if err := decoder.Decode(record); err != nil {
			return nil, fmt.Errorf("record %d: %w", len(records)+1, err)
		}
		if phases[record.Call] == nil || min(record.Path, record.Target) < 0 || max(record.Path, record.Target) >= pathCount {
			return nil, fmt.Errorf("record %d: call %q, path %d or target %d is not defined",
				len(records)+1, record.Call, record.Path, record.Target)
		}
		records = append(records, record)
	}
	return records, nil
}
