// fopen and opendir. The C library would add an fstat, and so a round trip, only to size a buffer.
#include <errno.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

#include "next.h"
#include "open.h"
#include "upcall.h"

#define USER_BUFFER_FLAG 1 // glibc's _IO_USER_BUF
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wanalyzer-malloc-leak" // setvbuf takes a buffer over
#endif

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

// Returns stream, after giving it the buffer that glibc allocates for a regular file with a large st_blksize.
static FILE *allocate_buffer(FILE *stream) {
    struct statx cached;
    if (stream == NULL || !is_fuse_file(fileno(stream), &cached) || cached.stx_blksize < BUFSIZ)
        return stream;
    int saved_errno = errno;
    char *buffer = malloc(BUFSIZ);
    if (buffer != NULL && setvbuf(stream, buffer, _IOFBF, BUFSIZ) == 0)
        stream->_flags &= ~USER_BUFFER_FLAG; // so fclose frees it
    else
        free(buffer);
    errno = saved_errno;
    // cppcheck-suppress memleak ; the stream owns buffer
    return stream;
}

EXPORT FILE *fopen(const char *path, const char *mode) {
    int flags = parse_stream_mode(mode);
    int fd = flags == DECLINED ? DECLINED : forward_open(AT_FDCWD, path, flags, 0666);
    if (fd == DECLINED)
        return get_next()->fopen(path, mode);
    return fd < 0 ? NULL : allocate_buffer(close_on_failure(fdopen(fd, mode), fd));
}
EXPORT_ALIAS(fopen64, fopen);

// This is fdopendir, during which fd refers to a local directory.
static DIR *open_directory_stream(int fd) {
    int saved_errno = errno, saved_fd = fcntl(fd, F_DUPFD_CLOEXEC, 0);
    int local_fd = saved_fd < 0 ? -1 : (int)syscall(SYS_openat, AT_FDCWD, "/proc/self", O_RDONLY | O_CLOEXEC);
    if (local_fd >= 0) {
        dup3(local_fd, fd, O_CLOEXEC);
        syscall(SYS_close, local_fd);
    }
    errno = saved_errno;
    DIR *stream = fdopendir(fd);
    if (saved_fd >= 0) {
        dup3(saved_fd, fd, O_CLOEXEC);
        syscall(SYS_close, saved_fd);
    }
    return stream;
}

EXPORT DIR *opendir(const char *path) {
    int cancel_state; // opendir is no cancellation point
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state);
    int fd = forward_open(AT_FDCWD, path, O_RDONLY | O_NONBLOCK | O_DIRECTORY | O_CLOEXEC, 0);
    pthread_setcancelstate(cancel_state, NULL);
    if (fd == DECLINED)
        return get_next()->opendir(path);
    return fd < 0 ? NULL : close_on_failure(open_directory_stream(fd), fd);
}
