// The library's requests, which internal/mount/library/library.go answers. Each is one upcall: a
// getxattr on a directory of the mount, whose name holds the request. That neither waits for a lock
// nor calls malloc, so it works after fork and in signal handlers.
#ifndef NELFS_UPCALL_H
#define NELFS_UPCALL_H

#include <limits.h>

#include "location.h"

// DECLINED is a result that tells a wrapper to call the C library instead.
#define DECLINED (-2)

enum operation {
    OP_PROBE, // a mount declines it
    OP_ACCESS,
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

struct request {
    enum operation operation;
    uint32_t flags; // O_ flags for OP_OPEN, otherwise AT_ flags
    uint32_t mode;  // the access mode of OP_ACCESS
};

// The start of every reply. The operation's data follows it.
struct reply_header {
    uint32_t magic;
    int32_t error;   // an errno, zero, or DECLINED
    uint64_t ticket; // identifies the system call that the reply prepared
};

// This bit of the ticket for OP_OPEN says that the mount would make as few round trips without the request.
#define TICKET_IS_OPTIONAL 2

// Fills reply, which has reply_size bytes, and returns the length of its data.
// Otherwise returns -1 with the call's errno, or DECLINED with errno unchanged.
int send_request(struct location *location, struct request request, struct reply_header *reply, size_t reply_size);

// Makes an upcall for path below the location's base. Returns the size of the whole reply, or zero. Changes errno.
size_t make_upcall(const struct location *location, struct request request, const char *path,
                   struct reply_header *reply, size_t reply_size);

// Makes a system call with ticket as its sixth argument, where the mount reads it. May return DECLINED.
int call_with_ticket(long number, long first, long second, long third, long fourth, uint64_t ticket);

#endif
