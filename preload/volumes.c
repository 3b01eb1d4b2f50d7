#include "volumes.h"

#include <errno.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <unistd.h>

#include "upcall.h"

#define MAX_VOLUME_COUNT 1024
#define MAX_PREFIX_COUNT 32
#define MAX_SYMLINK_COUNT 4
// A search costs a system call for each component. The calls of sample_path
// that make one are the 4th, 8th, 16th and so on, and one in SAMPLE_INTERVAL.
#define FIRST_SAMPLE 4
#define SAMPLE_INTERVAL 127
#define NO_SYMLINKS_FLAG 0x2000 // ST_NOSYMFOLLOW

// A prefix that was found in a path. The rest is constant once length is set.
static struct prefix {
    atomic_size_t length;
    bool is_symlink;      // otherwise it is a volume's root
    unsigned chdir_count; // for which a relative path holds
    char path[BASE_BUFFER_SIZE];
} prefixes[MAX_PREFIX_COUNT];
static atomic_uint prefix_count, chdir_count;

// A copy of NELFS_VOLUMES, since a program may overwrite its environment.
static char volume_list[32768];
static struct {
    const char *path;
    size_t length;
} volumes[MAX_VOLUME_COUNT];
static size_t volume_count;
static size_t common_length; // of the prefix that all volumes share

void load_volumes(void) {
    const char *variable = secure_getenv("NELFS_VOLUMES");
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
static size_t match_listed_volume(const char *path) {
    if (volume_count == 0 || strncmp(path, volumes[0].path, common_length) != 0)
        return 0;
    for (size_t index = 0; index < volume_count; index++) {
        size_t length = volumes[index].length;
        if (strncmp(path, volumes[index].path, length) == 0 && path[length] == '/')
            return length;
    }
    return 0;
}

void forget_relative_prefixes(void) { chdir_count++; }

static const struct prefix *find_prefix(const char *path) {
    for (unsigned index = 0; index < prefix_count && index < MAX_PREFIX_COUNT; index++) {
        const struct prefix *prefix = &prefixes[index];
        size_t length = prefix->length;
        if (length > 0 && strncmp(path, prefix->path, length) == 0 && path[length] == '/' &&
            (path[0] == '/' || prefix->chdir_count == chdir_count))
            return prefix;
    }
    return NULL;
}

// Adds the first length bytes of path, which are fewer than BASE_BUFFER_SIZE.
static void add_prefix(const char *path, size_t length, bool is_symlink) {
    unsigned index = prefix_count < MAX_PREFIX_COUNT && find_prefix(path) == NULL ? prefix_count++ : MAX_PREFIX_COUNT;
    if (index >= MAX_PREFIX_COUNT)
        return;
    memcpy(prefixes[index].path, path, length);
    prefixes[index].is_symlink = is_symlink;
    prefixes[index].chdir_count = chdir_count;
    prefixes[index].length = length;
}

size_t match_volume(const char *path) {
    const struct prefix *prefix = find_prefix(path);
    return prefix != NULL && !prefix->is_symlink ? prefix->length : match_listed_volume(path);
}

static bool read_type(const char *path, struct statx *status) {
    int flags = AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_STATX_DONT_SYNC;
    return syscall(SYS_statx, AT_FDCWD, path, flags, STATX_TYPE, status) == 0;
}

// Writes to output the path that results if the symlink at link is followed by rest, which may be in output.
// Fails for a final symlink, to which flags and fs.protected_symlinks apply.
static bool replace_symlink(const char *link, const char *rest, char output[EXPANDED_PATH_SIZE]) {
    char target[BASE_BUFFER_SIZE];
    long result = syscall(SYS_readlinkat, AT_FDCWD, link, target, sizeof target);
    if (result <= 0 || result == sizeof target || rest[strspn(rest, "/")] == '\0')
        return false;
    size_t parent_length = target[0] == '/' ? 0 : (size_t)(basename(link) - link);
    size_t length = parent_length + (size_t)result, rest_size = strlen(rest) + 1;
    if (length + rest_size > EXPANDED_PATH_SIZE)
        return false;
    memmove(output + length, rest, rest_size);
    memcpy(mempcpy(output, link, parent_length), target, (size_t)result);
    return true;
}

// Returns whether the kernel follows a symlink at path by its text, and statfs can tell so without a network.
static bool is_ordinary_symlink(const char *path) {
    char parent[BASE_BUFFER_SIZE];
    strcpy(mempcpy(parent, path, (size_t)(basename(path) - path)), ".");
    struct statfs status;
    if (statfs(parent, &status) != 0 || (status.f_flags & NO_SYMLINKS_FLAG) != 0)
        return false;
    long type = status.f_type;
    return type == EXT4_SUPER_MAGIC || type == XFS_SUPER_MAGIC || type == BTRFS_SUPER_MAGIC || type == TMPFS_MAGIC ||
           type == OVERLAYFS_SUPER_MAGIC;
}

const char *expand_symlinks(const char *path, char buffer[EXPANDED_PATH_SIZE]) {
    int saved_errno = errno;
    for (int count = 0; count < MAX_SYMLINK_COUNT; count++) {
        const struct prefix *prefix = find_prefix(path);
        if (prefix == NULL || !prefix->is_symlink || !is_ordinary_symlink(prefix->path) ||
            !replace_symlink(prefix->path, path + prefix->length, buffer))
            break;
        path = buffer;
    }
    errno = saved_errno;
    return path;
}

// Returns whether the first length bytes of path name a directory of a volume.
static bool is_in_volume(const char *path, size_t length) {
    struct location location = {.directory_fd = AT_FDCWD, .base = path, .base_length = length};
    struct reply_header reply;
    return identify_base(&location) && make_upcall(&location, (struct request){.operation = OP_PROBE}, "", &reply, sizeof reply) != 0;
}

// Adds the prefixes through which path enters a volume, and returns whether it does. It looks up no name inside one.
static bool search_path(const char *path, int symlink_count) {
    char prefix[BASE_BUFFER_SIZE];
    for (size_t length = 0;;) {
        length += strspn(path + length, "/");
        length += strcspn(path + length, "/");
        if (path[length] != '/' || length >= sizeof prefix)
            return false;
        *(char *)mempcpy(prefix, path, length) = '\0';
        struct statx status;
        if (!read_type(prefix, &status))
            return false;
        if (S_ISLNK(status.stx_mode)) {
            char expanded[EXPANDED_PATH_SIZE];
            bool is_found = symlink_count < MAX_SYMLINK_COUNT && replace_symlink(prefix, path + length, expanded) &&
                            search_path(expanded, symlink_count + 1) && is_ordinary_symlink(prefix);
            if (is_found)
                add_prefix(path, length, true);
            return is_found;
        }
        if ((status.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 && is_in_volume(path, length)) {
            add_prefix(path, length, false);
            return true;
        }
    }
}

void sample_path(const char *path) {
    // Each thread counts by itself, since most paths of a program may come here.
    static _Thread_local __attribute__((tls_model("initial-exec"))) unsigned count;
    if (++count < FIRST_SAMPLE || ((count & (count - 1)) != 0 && count % SAMPLE_INTERVAL != 0))
        return;
    int saved_errno = errno;
    if (path[0] == '/' || !is_in_volume(path, 0))
        search_path(path, 0);
    errno = saved_errno;
}
