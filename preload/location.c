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
#define HANDLE_FID_FLAG 0x200 // AT_HANDLE_FID
#define FUSE_HANDLE_TYPE 0x81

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

// Returns the FUSE node ID of a file on the mount with that ID, or zero.
static uint64_t read_node_id(int directory_fd, const char *path, int expected_mount_id) {
    struct {
        uint32_t size, type, words[3];
    } handle = {.size = sizeof handle.words};
    int mount_id = -1, flags = AT_SYMLINK_FOLLOW | AT_EMPTY_PATH;
    long result = syscall(SYS_name_to_handle_at, directory_fd, path, &handle, &mount_id, flags | HANDLE_FID_FLAG);
    if (result != 0 && errno == EINVAL) // before Linux 6.5
        result = syscall(SYS_name_to_handle_at, directory_fd, path, &handle, &mount_id, flags);
    bool is_valid = result == 0 && handle.type == FUSE_HANDLE_TYPE && mount_id == expected_mount_id;
    return is_valid ? (uint64_t)handle.words[0] << 32 | handle.words[1] : 0;
}

static bool identify_file(int directory_fd, const char *path, unsigned type, struct base_id *id, struct statx *cached) {
    int flags = AT_STATX_DONT_SYNC | AT_EMPTY_PATH;
    if (syscall(SYS_statx, directory_fd, path, flags, STATX_BASIC_STATS | STATX_MNT_ID, cached) != 0 ||
        cached->stx_dev_major != 0 || (cached->stx_mode & S_IFMT) != type)
        return false;
    int mount_id = (int)cached->stx_mnt_id;
    *id = (struct base_id){cached->stx_dev_minor, mount_id, read_node_id(directory_fd, path, mount_id)};
    return true;
}

bool identify_base(struct location *location) {
    char buffer[BASE_BUFFER_SIZE];
    struct statx cached;
    return identify_file(location->directory_fd, format_base(location, buffer), S_IFDIR, &location->base_id, &cached);
}

bool locate_file(int fd, struct location *location, struct statx *cached) {
    *location = (struct location){.directory_fd = fd, .base = "", .rest = ""};
    int saved_errno = errno;
    bool is_found = is_enabled() && identify_file(fd, "", S_IFREG, &location->base_id, cached);
    errno = saved_errno;
    return is_found;
}
