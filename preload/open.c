// The open family, fopen and opendir. Only the kernel makes descriptors: an
// upcall reports a failed walk, or prepares the answers to the real openat.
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

// The upcall spares a failed open the kernel's walk, and is one more for an open
// that succeeds. So it is left out after MAX_SUCCESS_COUNT successes in a row.
#define MAX_SUCCESS_COUNT 8
static atomic_uchar success_count;

static int count_result(int fd) {
    unsigned char count = atomic_load_explicit(&success_count, memory_order_relaxed);
    if (fd < 0 || count < MAX_SUCCESS_COUNT)
        atomic_store_explicit(&success_count, fd < 0 ? 0 : (unsigned char)(count + 1), memory_order_relaxed);
    return fd;
}

static int forward_open(int directory_fd, const char *path, int flags, mode_t mode) {
    struct location location;
    struct reply_header reply;
    if (is_temporary(flags) || !locate_path(directory_fd, path, &location))
        return DECLINED;
    struct request request = {.operation = (flags & O_CREAT) != 0 ? OP_CREATE : OP_OPEN, .flags = (uint32_t)flags};
    if (request.operation == OP_OPEN && strchr(location.rest, '/') == NULL) // the kernel's first upcall does as well
        return DECLINED;
    if (request.operation == OP_OPEN && atomic_load_explicit(&success_count, memory_order_relaxed) == MAX_SUCCESS_COUNT)
        return count_result(get_next()->openat(directory_fd, path, flags));
    pthread_testcancel();
    int result = send_request(&location, request, &reply, sizeof reply);
    return count_result(result < 0 ? result : open_with_ticket(directory_fd, path, flags, mode, reply.ticket));
}

static int open_path(int directory_fd, const char *path, int flags, mode_t mode) {
    int fd = forward_open(directory_fd, path, flags, mode);
    return fd == DECLINED ? get_next()->openat(directory_fd, path, flags, mode) : fd;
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

// Returns the flags for a mode with which fdopen gives the same stream as fopen, or DECLINED.
static int parse_stream_mode(const char *mode) {
    size_t length = strlen(mode);
    if ((mode[0] != 'r' && mode[0] != 'w') || length > 4 || strspn(mode + 1, "be+") != length - 1)
        return DECLINED;
    int access_mode = mode[0] == 'r' ? O_RDONLY : O_WRONLY;
    return (strchr(mode, '+') != NULL ? O_RDWR : access_mode) | (mode[0] == 'w' ? O_CREAT | O_TRUNC : 0) |
           (strchr(mode, 'e') != NULL ? O_CLOEXEC : 0);
}

// Returns stream, after closing fd if stream is NULL.
static void *close_on_failure(void *stream, int fd) {
    if (stream == NULL) {
        int saved_errno = errno;
        close(fd);
        errno = saved_errno;
    }
    return stream;
}

EXPORT FILE *fopen(const char *path, const char *mode) {
    int flags = parse_stream_mode(mode);
    int fd = flags == DECLINED ? DECLINED : forward_open(AT_FDCWD, path, flags, 0666);
    if (fd == DECLINED)
        return get_next()->fopen(path, mode);
    return fd < 0 ? NULL : close_on_failure(fdopen(fd, mode), fd);
}
EXPORT_ALIAS(fopen64, fopen);

EXPORT DIR *opendir(const char *path) {
    int cancel_state; // opendir is no cancellation point
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
    int fd = forward_open(AT_FDCWD, path, O_RDONLY | O_NONBLOCK | O_DIRECTORY | O_CLOEXEC, 0);
    pthread_setcancelstate(cancel_state, NULL);
    if (fd == DECLINED)
        return get_next()->opendir(path);
    return fd < 0 ? NULL : close_on_failure(fdopendir(fd), fd);
}
