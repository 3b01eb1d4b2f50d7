#include "upcall.h"

#include <errno.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define NAME_PREFIX "system.nelfs.1."
#define REPLY_MAGIC 0x6e656c31
#define MAX_VOLUME_COUNT 1024
// After an upcall has failed on a base, this many calls on it make none. That
// bounds the cost for relative paths elsewhere; a stale hint costs only time.
#define SKIP_COUNT 64
#define HINT_COUNT 256

// A copy of NELFS_VOLUMES, since a program may overwrite its environment.
static char volume_list[32768];
static struct {
    const char *path;
    size_t length;
} volumes[MAX_VOLUME_COUNT];
static size_t volume_count;
static size_t common_length; // of the prefix that all volumes share

static atomic_uchar skip_counts[HINT_COUNT];

void load_volumes(void) {
    const char *variable = getenv("NELFS_VOLUMES");
    if (variable == NULL || memccpy(volume_list, variable, '\0', sizeof volume_list) == NULL)
        return;
    for (char *rest = volume_list; rest != NULL && volume_count < MAX_VOLUME_COUNT;) {
        const char *path = strsep(&rest, ":");
        if (path[0] != '/')
            continue;
        size_t length = strlen(path);
        volumes[volume_count].path = path;
        volumes[volume_count].length = length;
        if (volume_count++ == 0)
            common_length = length;
        while (strncmp(path, volumes[0].path, common_length) != 0)
            common_length--;
    }
}

// Returns the length of the volume's path with which path starts, or zero.
static size_t match_volume(const char *path) {
    if (volume_count == 0 || strncmp(path, volumes[0].path, common_length) != 0)
        return 0;
    for (size_t index = 0; index < volume_count; index++) {
        size_t length = volumes[index].length;
        if (strncmp(path, volumes[index].path, length) == 0 && path[length] == '/')
            return length;
    }
    return 0;
}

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

void reset_hints(void) {
    for (size_t index = 0; index < HINT_COUNT; index++)
        atomic_store_explicit(&skip_counts[index], 0, memory_order_relaxed);
}

bool locate_path(int directory_fd, const char *path, struct location *location) {
    if (path == NULL)
        return false;
    bool is_absolute = path[0] == '/';
    size_t length = is_absolute ? match_volume(path) : match_parents(path);
    if (is_absolute ? length == 0 : length > 0 && directory_fd != AT_FDCWD)
        return false;
    *location = (struct location){is_absolute ? -1 : directory_fd, path, length, path + length};
    location->rest += strspn(location->rest, "/");
    if (location->rest[0] == '\0' || location->rest - path >= BASE_BUFFER_SIZE)
        return false;
    atomic_uchar *skip_count = get_skip_count(location);
    unsigned char count = atomic_load_explicit(skip_count, memory_order_relaxed);
    if (count > 0)
        atomic_store_explicit(skip_count, (unsigned char)(count - 1), memory_order_relaxed);
    return count == 0;
}

const char *format_base(const struct location *location, char buffer[BASE_BUFFER_SIZE]) {
    if (location->base_length == 0)
        return ".";
    memcpy(buffer, location->base, location->base_length);
    buffer[location->base_length] = '\0';
    return buffer;
}

// Appends value in hexadecimal, and a dot. snprintf is not async-signal-safe.
static char *append_number(char *end, uint32_t value) {
    for (int shift = 28; shift >= 0; shift -= 4) {
        if (value >> shift != 0 || shift == 0)
            *end++ = "0123456789abcdef"[value >> shift & 15];
    }
    *end = '.';
    return end + 1;
}

int send_request(const struct location *location, struct request request, struct reply_header *reply,
                 size_t reply_size) {
    char name[XATTR_NAME_MAX + 1] = NAME_PREFIX, base[BASE_BUFFER_SIZE];
    char *end = name + strlen(NAME_PREFIX);
    const uint32_t fields[] = {request.operation, request.flags, request.mode, request.uid, request.gid};
    for (size_t index = 0; index < sizeof fields / sizeof *fields; index++)
        end = append_number(end, fields[index]);
    if (memccpy(end, location->rest, '\0', sizeof name - (size_t)(end - name)) == NULL)
        return DECLINED;

    int saved_errno = errno;
    long size = location->base_length > 0 || location->directory_fd == AT_FDCWD
                    ? syscall(SYS_getxattr, format_base(location, base), name, reply, reply_size)
                    : syscall(SYS_fgetxattr, location->directory_fd, name, reply, reply_size);
    errno = saved_errno;
    if (size < (long)sizeof *reply || reply->magic != REPLY_MAGIC) {
        atomic_store_explicit(get_skip_count(location), SKIP_COUNT, memory_order_relaxed);
        return DECLINED;
    }
    if (reply->error == DECLINED)
        return DECLINED;
    if (reply->error != 0) {
        errno = reply->error;
        return -1;
    }
    return (int)(size - (long)sizeof *reply);
}

int call_with_ticket(long number, long first, long second, long third, long fourth, uint64_t ticket) {
    int result = (int)syscall(number, first, second, third, fourth, 0L, ticket);
    // A failure may leave answers unused, so no later call may find the ticket in its register.
    if (result < 0)
        syscall(SYS_getpid, 0L, 0L, 0L, 0L, 0L, 0L);
    return result;
}
