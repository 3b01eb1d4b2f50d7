//go:build libc

package libc

/*
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <sys/stat.h>
#include <unistd.h>

static int open_with_mode(int directory_fd, const char *path, int flags, mode_t mode) { return openat(directory_fd, path, flags, mode); }
*/
import "C"

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

func convertPath(path string) *C.char { return (*C.char)(unsafe.Pointer(&append([]byte(path), 0)[0])) }

func convertResult[T C.int | C.ssize_t](result T, errno error) (int, error) {
	if result < 0 {
		return -1, errno
	}
	return int(result), nil
}

func convertError(result C.int, errno error) error {
	_, err := convertResult(result, errno)
	return err
}

func Faccessat2(directory int, path string, mode uint32, flags int) error {
	result, errno := C.faccessat(C.int(directory), convertPath(path), C.int(mode), C.int(flags))
	return convertError(result, errno)
}

func Fstat(descriptor int, status *unix.Stat_t) error {
	result, errno := C.fstat(C.int(descriptor), (*C.struct_stat)(unsafe.Pointer(status)))
	return convertError(result, errno)
}

func Fstatat(directory int, path string, status *unix.Stat_t, flags int) error {
	result, errno := C.fstatat(C.int(directory), convertPath(path), (*C.struct_stat)(unsafe.Pointer(status)), C.int(flags))
	return convertError(result, errno)
}

func Mkdirat(directory int, path string, mode uint32) error {
	result, errno := C.mkdirat(C.int(directory), convertPath(path), C.mode_t(mode))
	return convertError(result, errno)
}

func Openat(directory int, path string, flags int, mode uint32) (int, error) {
	result, errno := C.open_with_mode(C.int(directory), convertPath(path), C.int(flags), C.mode_t(mode))
	return convertResult(result, errno)
}

func Readlinkat(directory int, path string, buffer []byte) (int, error) {
	result, errno := C.readlinkat(C.int(directory), convertPath(path), (*C.char)(unsafe.Pointer(&buffer[0])), C.size_t(len(buffer)))
	return convertResult(result, errno)
}

func Renameat2(oldDirectory int, oldPath string, newDirectory int, newPath string, flags uint) error {
	result, errno := C.renameat2(C.int(oldDirectory), convertPath(oldPath), C.int(newDirectory), convertPath(newPath), C.uint(flags))
	return convertError(result, errno)
}

func Statx(directory int, path string, flags, mask int, status *unix.Statx_t) error {
	result, errno := C.statx(C.int(directory), convertPath(path), C.int(flags), C.uint(mask), (*C.struct_statx)(unsafe.Pointer(status)))
	return convertError(result, errno)
}

func Unlinkat(directory int, path string, flags int) error {
	result, errno := C.unlinkat(C.int(directory), convertPath(path), C.int(flags))
	return convertError(result, errno)
}
