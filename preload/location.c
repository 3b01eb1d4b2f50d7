#include "location.h"

#include <errno.h>
#include <limits.h>
#include <stdatomic.h>
#include <string.h>
#include <sys/syscall.h>

#include "next.h"
#include "sandbox.h"
#include "volumes.h"

// After a base was outside the volumes, this many calls on it make no request. That
// bounds the cost for relative paths elsewhere; a stale hint costs only time.
#define SKIP_COUNT 64
#define HINT_COUNT 256

static atomic_uchar skip_counts[HINT_COUNT];

// Returns the length of the leading components up to the last ".." among the leading "." and "..".
static size_t match_parents(const char *path) {
    size_t length = 0;
    for (const char *name = path;;) {
        size_t dot_count = strspn(name, ".");
        if (dot_count == 0 || dot_count > 2 || name[dot_count] != '/')
            return length;
        if (dot_count == 2)
            length = (size_t)(name - path) + 2;
        name += dot_count + strspn(name + dot_count, "/");
    }
}

static atomic_uchar *get_skip_count(const struct location *location) {
    return &skip_counts[((size_t)location->directory_fd * 29 + location->base_length) % HINT_COUNT];
}

void skip_base(const struct location *location) {
    atomic_store_explicit(get_skip_count(location), SKIP_COUNT, memory_order_relaxed);
}

void reset_hints(void) {
    for (size_t index = 0; index < HINT_COUNT; index++)
        atomic_store_explicit(&skip_counts[index], 0, memory_order_relaxed);
    forget_relative_prefixes();
}

// Makes the first length bytes of path the base. Returns whether a request is worth its cost.
static bool split_path(int directory_fd, const char *path, size_t length, struct location *location) {
    location->directory_fd = path[0] == '/' ? -1 : directory_fd;
    location->base = path;
    location->base_length = length;
    location->rest = path + length + strspn(path + length, "/");
    location->base_id = (struct base_id){0};
    bool has_name = location->rest[strspn(location->rest, "./")] != '\0';
    if (!has_name || location->rest - path >= BASE_BUFFER_SIZE || strnlen(path, PATH_MAX) == PATH_MAX)
        return false;
    atomic_uchar *skip_count = get_skip_count(location);
    unsigned char count = atomic_load_explicit(skip_count, memory_order_relaxed);
    if (count > 0)
        atomic_store_explicit(skip_count, (unsigned char)(count - 1), memory_order_relaxed);
    return count == 0;
}

bool locate_path(int directory_fd, const char *path, struct location *location) {
    if (path == NULL || !is_enabled())
        return false;
    if (path[0] != '/' && directory_fd != AT_FDCWD)
        return match_parents(path) == 0 && split_path(directory_fd, path, 0, location);
    const char *expanded = expand_symlinks(path, location->expanded);
    size_t length = match_volume(expanded);
    if (length > 0 ? split_path(AT_FDCWD, expanded, length, location)
                   : path[0] != '/' && split_path(AT_FDCWD, path, match_parents(path), location))
        return true;
    sample_path(path);
    return false;
}

const char *format_base(const struct location *location, char buffer[BASE_BUFFER_SIZE]) {
    if (location->base_length == 0)
        return ".";
    memcpy(buffer, location->base, location->base_length);
    buffer[location->base_length] = '\0';
    return buffer;
}

static bool read_cached_status(int directory_fd, const char *path, unsigned type, struct statx *cached) {
    int flags = AT_STATX_DONT_SYNC | AT_EMPTY_PATH;
    return syscall(SYS_statx, directory_fd, path, flags, STATX_BASIC_STATS | STATX_MNT_ID, cached) == 0 &&
           cached->stx_dev_major == 0 && (cached->stx_mode & S_IFMT) == type;
}

bool identify_base(struct location *location) {
    char buffer[BASE_BUFFER_SIZE];
    struct statx cached;
    if (!read_cached_status(location->directory_fd, format_base(location, buffer), S_IFDIR, &cached))
        return false;
    location->base_id = (struct base_id){cached.stx_dev_minor, (int32_t)cached.stx_mnt_id};
    return true;
}

bool is_fuse_file(int fd, struct statx *cached) {
    int saved_errno = errno;
    bool is_found = is_enabled() && read_cached_status(fd, "", S_IFREG, cached);
    errno = saved_errno;
    return is_found;
}
