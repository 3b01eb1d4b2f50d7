// The definitions that the wrappers hide, normally the C library's.
#ifndef NELFS_NEXT_H
#define NELFS_NEXT_H

#include <dirent.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

_Static_assert(sizeof(long) == 8, "the 64-bit variants are aliases, so the platform must be 64-bit");

// glibc declares these only under _FORTIFY_SOURCE.
int __openat_2(int directory_fd, const char *path, int flags);
char *__realpath_chk(const char *path, char *resolved, size_t resolved_size);
_Noreturn void __chk_fail(void);

// clang-format off
#define FOR_EACH_NEXT(apply) \
    apply(access) apply(chdir) apply(faccessat) apply(fchdir) apply(fopen) apply(fstatat) apply(mkdir) apply(mkdirat) \
    apply(openat) apply(opendir) apply(readlink) apply(readlinkat) apply(rename) apply(renameat2) apply(statx) \
    apply(isatty) apply(prctl) apply(unlink) apply(unlinkat) apply(__openat_2) apply(__realpath_chk) \
    apply(open)
// clang-format on

#define DECLARE_NEXT(name) __typeof__(name) *name;
struct next_functions {
    FOR_EACH_NEXT(DECLARE_NEXT)
};

const struct next_functions *get_next(void);

#define EXPORT __attribute__((visibility("default")))
// Exports the function target under a second name, whatever type a header gives that name.
#define EXPORT_ALIAS(name, target) __asm__(".globl " #name "\n.set " #name ", " #target)

#endif
