// mkdir, unlink and rename. The kernel makes the real system call, with all its
// checks and events; an upcall before it saves the round trip of its lookups.
#include <sys/syscall.h>

#include "next.h"
#include "upcall.h"

// Returns the ticket, or zero.
static uint64_t prepare_mutation(enum operation operation, int directory_fd, const char *path) {
    struct location location;
    struct reply_header reply;
    bool is_prepared = locate_path(directory_fd, path, &location) &&
                       send_request(&location, (struct request){.operation = operation}, &reply, sizeof reply) == 0;
    return is_prepared ? reply.ticket : 0;
}

static int forward_mkdir(int directory_fd, const char *path, mode_t mode) {
    uint64_t ticket = prepare_mutation(OP_MKDIR, directory_fd, path);
    return ticket == 0 ? DECLINED : call_with_ticket(SYS_mkdirat, directory_fd, (long)path, mode, 0, ticket);
}

EXPORT int mkdir(const char *path, mode_t mode) {
    int result = forward_mkdir(AT_FDCWD, path, mode);
    return result == DECLINED ? get_next()->mkdir(path, mode) : result;
}

EXPORT int mkdirat(int directory_fd, const char *path, mode_t mode) {
    int result = forward_mkdir(directory_fd, path, mode);
    return result == DECLINED ? get_next()->mkdirat(directory_fd, path, mode) : result;
}

static int forward_unlink(int directory_fd, const char *path) {
    uint64_t ticket = prepare_mutation(OP_UNLINK, directory_fd, path);
    return ticket == 0 ? DECLINED : call_with_ticket(SYS_unlinkat, directory_fd, (long)path, 0, 0, ticket);
}

EXPORT int unlink(const char *path) {
    int result = forward_unlink(AT_FDCWD, path);
    return result == DECLINED ? get_next()->unlink(path) : result;
}

EXPORT int unlinkat(int directory_fd, const char *path, int flags) {
    int result = flags != 0 ? DECLINED : forward_unlink(directory_fd, path);
    return result == DECLINED ? get_next()->unlinkat(directory_fd, path, flags) : result;
}

static int forward_rename(int old_fd, const char *old_path, int new_fd, const char *new_path) {
    uint64_t ticket = prepare_mutation(OP_RENAME_SOURCE, old_fd, old_path);
    if (ticket == 0 || prepare_mutation(OP_RENAME_TARGET, new_fd, new_path) != ticket)
        return DECLINED;
    return call_with_ticket(SYS_renameat, old_fd, (long)old_path, new_fd, (long)new_path, ticket);
}

EXPORT int rename(const char *old_path, const char *new_path) {
    int result = forward_rename(AT_FDCWD, old_path, AT_FDCWD, new_path);
    return result == DECLINED ? get_next()->rename(old_path, new_path) : result;
}

EXPORT int renameat2(int old_fd, const char *old_path, int new_fd, const char *new_path, unsigned flags) {
    int result = flags != 0 ? DECLINED : forward_rename(old_fd, old_path, new_fd, new_path);
    return result == DECLINED ? get_next()->renameat2(old_fd, old_path, new_fd, new_path, flags) : result;
}

EXPORT int renameat(int old_fd, const char *old_path, int new_fd, const char *new_path) {
    return renameat2(old_fd, old_path, new_fd, new_path, 0);
}

// After a change of directory, relative paths may be in a volume.
EXPORT int chdir(const char *path) {
    reset_hints();
    return get_next()->chdir(path);
}

EXPORT int fchdir(int fd) {
    reset_hints();
    return get_next()->fchdir(fd);
}
