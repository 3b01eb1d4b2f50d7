// The open family. Only the kernel makes descriptors: a
// request reports a failed walk, or prepares the answers to the real openat.
#include "open.h"

#include <errno.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <string.h>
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

static atomic_bool reader_hints[1024];

bool has_reader_hint(int fd) { return (size_t)fd < sizeof reader_hints && reader_hints[fd]; }

static void set_reader_hint(int fd, bool is_set) {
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

// A request saves the upcalls of an open that fails, and adds one to an open that succeeds.
// So after MIN_SUCCESS_COUNT of the latter in a row, opens make no request until one fails.
#define MIN_SUCCESS_COUNT 8
static atomic_uint success_count;

int forward_open(int directory_fd, const char *path, int flags, mode_t mode) {
    struct location location;
    struct reply_header reply = {0};
    if (is_temporary(flags) || !locate_path(directory_fd, path, &location))
        return DECLINED;
    struct request request = {.operation = (flags & O_CREAT) != 0 ? OP_CREATE : OP_OPEN, .flags = (uint32_t)flags};
    pthread_testcancel();
    bool is_reading = request.operation == OP_OPEN && (flags & O_ACCMODE) == O_RDONLY;
    bool needs_request = !is_reading || success_count < MIN_SUCCESS_COUNT;
    int size = needs_request ? send_request(&location, request, &reply, sizeof reply) : 0;
    if (size < 0) {
        success_count = 0;
        return size == DECLINED || has_free_descriptor() ? size : DECLINED;
    }
    int fd = open_with_ticket(directory_fd, path, flags, mode, reply.ticket);
    if (fd < 0)
        success_count = 0;
    else if (is_reading && (reply.ticket & TICKET_IS_OPTIONAL) != 0)
        success_count++;
    // Any further request discards the unused answers, whose open for writing would give other clients ETXTBSY.
    if (fd < 0 && (flags & O_ACCMODE) != O_RDONLY && request.operation == OP_OPEN) {
        int saved_errno = errno;
        send_request(&location, (struct request){.operation = OP_PROBE}, &reply, sizeof reply);
        errno = saved_errno;
    }
    set_reader_hint(fd, (flags & O_ACCMODE) == O_RDONLY);
    return fd;
}

static int open_path(int directory_fd, const char *path, int flags, mode_t mode) {
    // The kernel makes one LOOKUP for a single name, so a request would save none.
    bool is_single_name = (flags & O_CREAT) == 0 && path != NULL && strchr(path, '/') == NULL;
    int fd = is_single_name ? DECLINED : forward_open(directory_fd, path, flags, mode);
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
