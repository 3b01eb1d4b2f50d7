// The library's side of an upcall: one getxattr on a directory of the mount,
// whose name holds the request. It needs no descriptor, lock or allocation, so
// it works after fork and in signal handlers. internal/fusefs/library.go answers.
#ifndef NELFS_UPCALL_H
#define NELFS_UPCALL_H

#include <limits.h>
#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// DECLINED is a result that tells a wrapper to call the C library instead.
#define DECLINED (-2)

enum operation {
    OP_ACCESS = 1,
    OP_READLINK,
    OP_REALPATH,
    OP_STAT,
    // These prepare the real system call, and return its ticket.
    OP_OPEN,
    OP_CREATE,
    OP_MKDIR,
    OP_UNLINK,
    OP_RENAME_SOURCE,
    OP_RENAME_TARGET,
};

// A path split into a directory, which the kernel resolves, and the rest. Any
// split gives the right result; a useful one ends the base inside a volume.
struct location {
    int directory_fd;
    const char *base; // base_length bytes; if there are none, directory_fd itself
    size_t base_length;
    const char *rest;
};

struct request {
    enum operation operation;
    uint32_t flags;    // O_ flags for OP_OPEN, otherwise AT_ flags
    uint32_t mode;     // OP_ACCESS: the access mode
    uint32_t uid, gid; // OP_ACCESS without AT_EACCESS: the real IDs
};

// The start of every reply. The operation's data follows it.
struct reply_header {
    uint32_t magic;
    int32_t error;   // an errno, zero, or DECLINED
    uint64_t ticket; // identifies the system call that the reply prepared
};

// Reads NELFS_VOLUMES. Until then, no absolute path is in a volume.
void load_volumes(void);

// Returns whether path may be in a volume, without any system call.
bool locate_path(int directory_fd, const char *path, struct location *location);

// Forgets which bases were outside the volumes.
void reset_hints(void);

// Copies the base to buffer, as "." if it is empty.
#define BASE_BUFFER_SIZE 256
const char *format_base(const struct location *location, char buffer[BASE_BUFFER_SIZE]);

// Fills reply, which has reply_size bytes, and returns the length of its data.
// Otherwise returns -1 with the call's errno, or DECLINED with errno unchanged.
int send_request(const struct location *location, struct request request, struct reply_header *reply,
                 size_t reply_size);

// Makes a system call with ticket as its sixth argument, where the mount reads it.
int call_with_ticket(long number, long first, long second, long third, long fourth, uint64_t ticket);

#endif
