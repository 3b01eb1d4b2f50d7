package caller

import "golang.org/x/sys/unix"

// Kind classifies system calls by the FUSE requests that they cause.
type Kind uint8

// The kinds of system call.
const (
	KindUnknown Kind = iota
	KindStat
	KindAccess
	KindOpen     // with its flags in a register
	KindOpenHow  // openat2, whose flags are in memory that another thread can change
	KindExecute  //
	KindReadLink //
	KindRename   //
	KindChangeOwner
	KindGetXattr
	KindOtherPath // takes a path, and opens nothing
	KindSocket    // takes a socket address
	KindWrite
	KindWriteVector
	KindResize // changes a file through a descriptor in another way
)

// signature gives the positions of a call's arguments, counted from one.
type signature struct {
	kind                          Kind
	path, secondPath, flags, mask int
	impliedFlags, impliedMask     uint32
	usesTargetAttributes          bool // see SystemCall.UsesTargetAttributes
}

// signatures has the calls of every 64-bit architecture, by number.
var signatures = map[uint64]signature{
	unix.SYS_NEWFSTATAT: {kind: KindStat, path: 2, flags: 4, impliedMask: unix.STATX_BASIC_STATS},
	unix.SYS_STATX:      {kind: KindStat, path: 2, flags: 3, mask: 4},
	unix.SYS_FACCESSAT:  {kind: KindAccess, path: 2, mask: 3},
	unix.SYS_FACCESSAT2: {kind: KindAccess, path: 2, mask: 3, flags: 4},
	unix.SYS_CHDIR:      {kind: KindAccess, path: 1, impliedMask: unix.X_OK},
	unix.SYS_OPENAT:     {kind: KindOpen, path: 2, flags: 3},
	unix.SYS_OPENAT2:    {kind: KindOpenHow, path: 2},
	unix.SYS_EXECVE:     {kind: KindExecute, path: 1},
	unix.SYS_EXECVEAT:   {kind: KindExecute, path: 2, flags: 5},
	unix.SYS_READLINKAT: {kind: KindReadLink, path: 2},
	unix.SYS_RENAMEAT:   {kind: KindRename, path: 2, secondPath: 4},
	unix.SYS_RENAMEAT2:  {kind: KindRename, path: 2, secondPath: 4, flags: 5},
	unix.SYS_FCHOWN:     {kind: KindChangeOwner},
	unix.SYS_FCHOWNAT:   {kind: KindChangeOwner, path: 2},
	unix.SYS_GETXATTR:   {kind: KindGetXattr, path: 1},
	unix.SYS_LGETXATTR:  {kind: KindGetXattr, path: 1, impliedFlags: unix.AT_SYMLINK_NOFOLLOW},
	unix.SYS_FGETXATTR:  {kind: KindGetXattr},
	unix.SYS_GETXATTRAT: {kind: KindGetXattr, path: 2},

	unix.SYS_MKDIRAT:           {kind: KindOtherPath, path: 2},
	unix.SYS_MKNODAT:           {kind: KindOtherPath, path: 2},
	unix.SYS_SYMLINKAT:         {kind: KindOtherPath, path: 3},
	unix.SYS_LINKAT:            {kind: KindOtherPath, path: 2, secondPath: 4},
	unix.SYS_UNLINKAT:          {kind: KindOtherPath, path: 2},
	unix.SYS_FCHMODAT:          {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	unix.SYS_FCHMODAT2:         {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	unix.SYS_UTIMENSAT:         {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	unix.SYS_TRUNCATE:          {kind: KindOtherPath, path: 1},
	unix.SYS_STATFS:            {kind: KindOtherPath, path: 1},
	unix.SYS_SETXATTR:          {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
	unix.SYS_LSETXATTR:         {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
	unix.SYS_SETXATTRAT:        {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	unix.SYS_LISTXATTR:         {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
	unix.SYS_LLISTXATTR:        {kind: KindOtherPath, path: 1, impliedFlags: unix.AT_SYMLINK_NOFOLLOW, usesTargetAttributes: true},
	unix.SYS_LISTXATTRAT:       {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	unix.SYS_REMOVEXATTR:       {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
	unix.SYS_LREMOVEXATTR:      {kind: KindOtherPath, path: 1, usesTargetAttributes: true},
	unix.SYS_REMOVEXATTRAT:     {kind: KindOtherPath, path: 2, usesTargetAttributes: true},
	unix.SYS_INOTIFY_ADD_WATCH: {kind: KindOtherPath, path: 2},
	unix.SYS_BIND:              {kind: KindOtherPath},

	unix.SYS_CONNECT:  {kind: KindSocket},
	unix.SYS_SENDTO:   {kind: KindSocket},
	unix.SYS_SENDMSG:  {kind: KindSocket},
	unix.SYS_SENDMMSG: {kind: KindSocket},

	unix.SYS_WRITE:           {kind: KindWrite},
	unix.SYS_PWRITE64:        {kind: KindWrite},
	unix.SYS_WRITEV:          {kind: KindWriteVector},
	unix.SYS_PWRITEV:         {kind: KindWriteVector},
	unix.SYS_PWRITEV2:        {kind: KindWriteVector, flags: 6},
	unix.SYS_FTRUNCATE:       {kind: KindResize},
	unix.SYS_FALLOCATE:       {kind: KindResize},
	unix.SYS_COPY_FILE_RANGE: {kind: KindResize},
}
