// readlink and realpath.
#include <errno.h>
#include <stdlib.h>
#include <string.h>

#include "next.h"
#include "upcall.h"

struct path_reply {
    struct reply_header header;
    char path[PATH_MAX];
};

// Not inlined, so that a path outside the volumes needs no large stack frame.
__attribute__((noinline)) static int request_link(struct location *location, char *output, size_t size) {
    struct path_reply reply;
    int length = send_request(location, (struct request){.operation = OP_READLINK}, &reply.header, sizeof reply);
    if (length > (int)size)
        length = (int)size;
    if (length > 0)
        memcpy(output, reply.path, (size_t)length);
    return length;
}

static int forward_readlink(int directory_fd, const char *path, char *output, size_t size) {
    struct location location;
    if (output == NULL || size == 0 || size > INT_MAX || !locate_path(directory_fd, path, &location))
        return DECLINED;
    return request_link(&location, output, size);
}

EXPORT ssize_t readlink(const char *path, char *output, size_t size) {
    int length = forward_readlink(AT_FDCWD, path, output, size);
    return length == DECLINED ? get_next()->readlink(path, output, size) : length;
}

EXPORT ssize_t readlinkat(int directory_fd, const char *path, char *output, size_t size) {
    int length = forward_readlink(directory_fd, path, output, size);
    return length == DECLINED ? get_next()->readlinkat(directory_fd, path, output, size) : length;
}

EXPORT ssize_t __readlink_chk(const char *path, char *output, size_t size, size_t output_size) {
    if (size > output_size)
        __chk_fail();
    return readlink(path, output, size);
}

EXPORT ssize_t __readlinkat_chk(int directory_fd, const char *path, char *output, size_t size, size_t output_size) {
    if (size > output_size)
        __chk_fail();
    return readlinkat(directory_fd, path, output, size);
}

// Writes the canonical form of the location's base to output, and returns its end or NULL.
static char *resolve_base(const struct location *location, char output[PATH_MAX]) {
    char base[BASE_BUFFER_SIZE];
    int saved_errno = errno;
    const char *resolved = get_next()->__realpath_chk(format_base(location, base), output, PATH_MAX);
    errno = saved_errno;
    return resolved == NULL ? NULL : strchr(output, '\0');
}

// Appends text at end, unless the PATH_MAX bytes of buffer are too few.
static bool append_path(const char *buffer, char *end, const char *text) {
    return memccpy(end, text, '\0', (size_t)(buffer + PATH_MAX - end)) != NULL;
}

// As in glibc, a relative path is appended to the working directory's name, and
// a failure leaves the part that was resolved in output.
__attribute__((noinline)) static int request_realpath(struct location *location, char **output) {
    // cppcheck-suppress variableScope ; location points into absolute
    char absolute[PATH_MAX] = "", resolved[PATH_MAX];
    if (location->base[0] != '/') {
        char *end = resolve_base(location, absolute);
        if (end == NULL || !append_path(absolute, end, "/") || !append_path(absolute, end + 1, location->rest) ||
            !locate_path(AT_FDCWD, absolute, location))
            return DECLINED;
    }
    char *end = resolve_base(location, resolved);
    if (end == NULL || end == resolved + 1)
        return DECLINED;
    struct path_reply reply = {0};
    int result = send_request(location, (struct request){.operation = OP_REALPATH}, &reply.header, sizeof reply - 1);
    if (result == DECLINED || !append_path(resolved, end, reply.path))
        return DECLINED;
    if (*output != NULL)
        strcpy(*output, resolved);
    else if (result >= 0)
        *output = strdup(resolved);
    return result;
}

static char *resolve_path(const char *path, char *output) {
    struct location location;
    int result = locate_path(AT_FDCWD, path, &location) ? request_realpath(&location, &output) : DECLINED;
    if (result == DECLINED)
        return get_next()->__realpath_chk(path, output, PATH_MAX);
    return result < 0 ? NULL : output;
}

EXPORT char *realpath(const char *path, char *output) { return resolve_path(path, output); }

EXPORT char *canonicalize_file_name(const char *path) { return resolve_path(path, NULL); }

EXPORT char *__realpath_chk(const char *path, char *output, size_t output_size) {
    if (output_size < PATH_MAX)
        __chk_fail();
    return resolve_path(path, output);
}
