//go:build !libc

package libc

import "golang.org/x/sys/unix"

// The functions that libnelfs.so replaces.
var (
	Faccessat2 = unix.Faccessat2
	Fstat      = unix.Fstat
	Fstatat    = unix.Fstatat
	Mkdirat    = unix.Mkdirat
	Openat     = unix.Openat
	Readlinkat = unix.Readlinkat
	Renameat2  = unix.Renameat2
	Statx      = unix.Statx
	Unlinkat   = unix.Unlinkat
)
