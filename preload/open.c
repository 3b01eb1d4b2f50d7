// The open family. Only the kernel makes descriptors: a
// request reports a failed walk, or prepares the answers to the real openat.
#include "open.h"

#include <errno.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>

#include "next.h"
#include "upcall.h"

// Like the C library's openat, this is a cancellation point.
static int open_with_ticket(int directory_fd, const char *path, int flags, mode_t mode, uint64_t ticket) {
    int cancel_type;
    pthread_setcanceltype(PTHREAD_CANCEL_ASYNCHRONOUS, &cancel_type);
    int fd = call_with_ticket(SYS_openat, directory_fd, (long)path, flags, mode, ticket);
    pthread_setcanceltype(cancel_type, NULL);
    return fd;
}

static bool is_temporary(int flags) { return (flags & O_TMPFILE & ~O_DIRECTORY) != 0; }

// The mount may split an open, so that the kernel looks up only the last component, from a
// descriptor of its parent. See internal/mount/library/splitopen.go.
enum parent_source { OPEN_PARENT = 1, RECEIVE_PARENT };

struct open_reply {
    struct reply_header header;
    uint8_t parent_source; // absent if the open is not split
};

// Shows the mount the parent's descriptor, or a socket for it. Returns the ticket for the last component, or zero.
static uint64_t enter_parent(struct location *location, int fd, uint64_t socket_cookie) {
    struct request request = {OP_ENTER_PARENT, .flags = (uint32_t)socket_cookie, .mode = (uint32_t)fd, .needs_channel = true};
    struct reply_header reply;
    return send_request(location, request, &reply, sizeof reply) == 0 ? reply.ticket : 0;
}

// These two return a descriptor of the parent or -1, and replace ticket. They leave the lowest
// free descriptor number to the file: moving that later would release the process's POSIX locks.
static int receive_parent(struct location *location, uint64_t *ticket) {
    int sockets[2], parent_fd = -1;
    if (socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, sockets) != 0)
        return -1;
    union {
        struct cmsghdr header;
        char bytes[CMSG_SPACE(sizeof parent_fd)];
    } control = {0};
    struct msghdr message = {.msg_control = &control, .msg_controllen = sizeof control};
    uint64_t cookie = 0;
    getsockopt(sockets[0], SOL_SOCKET, SO_COOKIE, &cookie, &(socklen_t){sizeof cookie});
    *ticket = enter_parent(location, sockets[0], cookie);
    if (*ticket != 0 && syscall(SYS_recvmsg, sockets[1], &message, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) >= 0 &&
        control.header.cmsg_len == CMSG_LEN(sizeof parent_fd))
        memcpy(&parent_fd, CMSG_DATA(&control.header), sizeof parent_fd);
    syscall(SYS_close, sockets[0]);
    syscall(SYS_close, sockets[1]);
    return parent_fd;
}

// Not inlined, so that other opens need no large stack frame.
__attribute__((noinline)) static int open_parent(struct location *location, const char *name, uint64_t *ticket) {
    char path[PATH_MAX];
    *(char *)mempcpy(path, location->base, (size_t)(name - location->base)) = '\0';
    int lowest_fd = call_with_ticket(SYS_openat, location->directory_fd, (long)path, O_PATH | O_CLOEXEC, 0, *ticket);
    if (lowest_fd < 0)
        return -1;
    int parent_fd = (int)syscall(SYS_fcntl, lowest_fd, F_DUPFD_CLOEXEC, lowest_fd);
    syscall(SYS_close, lowest_fd);
    *ticket = enter_parent(location, parent_fd, 0);
    return parent_fd;
}

static int open_from_parent(struct location *location, int flags, const struct open_reply *reply) {
    const char *name = basename(location->rest);
    uint64_t ticket = reply->header.ticket;
    int saved_errno = errno;
    int parent_fd = reply->parent_source == RECEIVE_PARENT ? receive_parent(location, &ticket)
                                                           : open_parent(location, name, &ticket);
    int fd = -1;
    if (parent_fd >= 0) {
        fd = call_with_ticket(SYS_openat, parent_fd, (long)name, flags, 0, ticket);
        syscall(SYS_close, parent_fd);
    }
    errno = saved_errno;
    return fd < 0 ? DECLINED : fd; // the error may be one of the split, such as EMFILE
}

static atomic_bool reader_hints[1024];

bool has_reader_hint(int fd) { return (size_t)fd < sizeof reader_hints && reader_hints[fd]; }

void set_reader_hint(int fd, bool is_set) {
    if ((size_t)fd < sizeof reader_hints)
        reader_hints[fd] = is_set;
}

// The kernel allocates the descriptor before it walks the path, so EMFILE precedes any error of the walk.
static bool has_free_descriptor(void) {
    int saved_errno = errno;
    long fd = syscall(SYS_openat, AT_FDCWD, "/", O_PATH | O_CLOEXEC);
    bool is_full = fd < 0 && errno == EMFILE;
    if (fd >= 0)
        syscall(SYS_close, fd);
    errno = saved_errno;
    return !is_full;
}

int forward_open(int directory_fd, const char *path, int flags, mode_t mode) {
    struct location location;
    struct open_reply reply = {0};
    if (is_temporary(flags) || !locate_path(directory_fd, path, &location))
        return DECLINED;
    struct request request = {.operation = (flags & O_CREAT) != 0 ? OP_CREATE : OP_OPEN, .flags = (uint32_t)flags};
    request.needs_channel = request.operation == OP_OPEN && strchr(location.rest, '/') == NULL;
    pthread_testcancel();
    int size = send_request(&location, request, &reply.header, sizeof reply);
    if (size < 0)
        return size == DECLINED || has_free_descriptor() ? size : DECLINED;
    int fd = size > 0 ? open_from_parent(&location, flags, &reply)
                      : open_with_ticket(directory_fd, path, flags, mode, reply.header.ticket);
    // Any further request discards the unused answers, whose open for writing would give other clients ETXTBSY.
    if (fd < 0 && (flags & O_ACCMODE) != O_RDONLY && request.operation == OP_OPEN) {
        int saved_errno = errno;
        send_request(&location, (struct request){.operation = OP_PROBE}, &reply.header, sizeof reply);
        errno = saved_errno;
    }
    set_reader_hint(fd, (flags & O_ACCMODE) == O_RDONLY);
    return fd;
}

static int open_path(int directory_fd, const char *path, int flags, mode_t mode) {
    int fd = forward_open(directory_fd, path, flags, mode);
    if (fd != DECLINED)
        return fd;
    // A sanitizer behind this library may intercept open and not openat.
    return directory_fd == AT_FDCWD ? get_next()->open(path, flags, mode)
                                    : get_next()->openat(directory_fd, path, flags, mode);
}

static bool needs_mode(int flags) { return (flags & O_CREAT) != 0 || is_temporary(flags); }

EXPORT int open(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    return open_path(AT_FDCWD, path, flags, mode);
}
EXPORT_ALIAS(open64, open);

EXPORT int openat(int directory_fd, const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    mode_t mode = needs_mode(flags) ? va_arg(arguments, mode_t) : 0;
    va_end(arguments);
    return open_path(directory_fd, path, flags, mode);
}
EXPORT_ALIAS(openat64, openat);

EXPORT int creat(const char *path, mode_t mode) {
    return open_path(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, mode);
}
EXPORT_ALIAS(creat64, creat);

// The C library's version ends the program if the flags need a mode.
EXPORT int __openat_2(int directory_fd, const char *path, int flags) {
    return needs_mode(flags) ? get_next()->__openat_2(directory_fd, path, flags)
                             : open_path(directory_fd, path, flags, 0);
}
EXPORT_ALIAS(__openat64_2, __openat_2);

EXPORT int __open_2(const char *path, int flags) { return __openat_2(AT_FDCWD, path, flags); }
EXPORT_ALIAS(__open64_2, __open_2);
