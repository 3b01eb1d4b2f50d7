// The stat and access families.
#include <errno.h>
#include <sys/sysmacros.h>

#include "next.h"
#include "open.h"
#include "upcall.h"

struct stat_reply {
    struct reply_header header;
    struct statx attributes;
};

static int forward_stat(int directory_fd, const char *path, int flags, struct location *location,
                        struct stat_reply *reply) {
    if ((flags & ~(AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | AT_EMPTY_PATH)) != 0 ||
        !locate_path(directory_fd, path, location))
        return DECLINED;
    int size = send_request(location, (struct request){.operation = OP_STAT, .flags = (uint32_t)flags}, &reply->header,
                            sizeof *reply);
    return size < 0 ? size : 0;
}

static struct timespec convert_time(struct statx_timestamp time) {
    return (struct timespec){time.tv_sec, time.tv_nsec};
}

static struct stat convert_attributes(const struct statx *found) {
    return (struct stat){
        .st_dev = makedev(found->stx_dev_major, found->stx_dev_minor),
        .st_ino = found->stx_ino,
        .st_nlink = found->stx_nlink,
        .st_mode = found->stx_mode,
        .st_uid = found->stx_uid,
        .st_gid = found->stx_gid,
        .st_rdev = makedev(found->stx_rdev_major, found->stx_rdev_minor),
        .st_size = (off_t)found->stx_size,
        .st_blksize = (blksize_t)found->stx_blksize,
        .st_blocks = (blkcnt_t)found->stx_blocks,
        .st_atim = convert_time(found->stx_atime),
        .st_mtim = convert_time(found->stx_mtime),
        .st_ctim = convert_time(found->stx_ctime),
    };
}

static int stat_path(int directory_fd, const char *path, struct stat *output, int flags) {
    struct location location;
    struct stat_reply reply;
    int result = output == NULL ? DECLINED : forward_stat(directory_fd, path, flags, &location, &reply);
    if (result != 0)
        return result == DECLINED ? get_next()->fstatat(directory_fd, path, output, flags) : result;
    *output = convert_attributes(&reply.attributes);
    return 0;
}

EXPORT int fstatat(int directory_fd, const char *path, struct stat *output, int flags) {
    return stat_path(directory_fd, path, output, flags);
}
EXPORT_ALIAS(fstatat64, fstatat);

EXPORT int stat(const char *path, struct stat *output) { return stat_path(AT_FDCWD, path, output, 0); }
EXPORT_ALIAS(stat64, stat);

EXPORT int lstat(const char *path, struct stat *output) {
    return stat_path(AT_FDCWD, path, output, AT_SYMLINK_NOFOLLOW);
}
EXPORT_ALIAS(lstat64, lstat);

// Interpreters ask this of each file that they open, and the kernel would make an upcall.
EXPORT int isatty(int fd) {
    struct statx cached;
    if (!has_reader_hint(fd) || !is_fuse_file(fd, &cached) || (fcntl(fd, F_GETFL) & O_PATH) != 0)
        return get_next()->isatty(fd);
    errno = ENOTTY;
    return 0;
}

// Programs built for glibc before 2.33 call these. A 64-bit platform has one struct stat.
EXPORT int __fxstatat(int version, int directory_fd, const char *path, struct stat *output, int flags) {
    (void)version;
    return stat_path(directory_fd, path, output, flags);
}
EXPORT_ALIAS(__fxstatat64, __fxstatat);

EXPORT int __xstat(int version, const char *path, struct stat *output) {
    return __fxstatat(version, AT_FDCWD, path, output, 0);
}
EXPORT_ALIAS(__xstat64, __xstat);

EXPORT int __lxstat(int version, const char *path, struct stat *output) {
    return __fxstatat(version, AT_FDCWD, path, output, AT_SYMLINK_NOFOLLOW);
}
EXPORT_ALIAS(__lxstat64, __lxstat);

// Completes the mount's attributes with the fields that only the kernel knows.
// It reports them for the base, on the same mount, without an upcall.
static int merge_statx(const struct location *location, unsigned mask, const struct statx *found,
                       struct statx *output) {
    char base[BASE_BUFFER_SIZE];
    int saved_errno = errno;
    if (get_next()->statx(location->directory_fd, format_base(location, base), AT_STATX_DONT_SYNC, mask, output) != 0 ||
        output->stx_dev_major != found->stx_dev_major || output->stx_dev_minor != found->stx_dev_minor) {
        errno = saved_errno;
        return DECLINED;
    }
    output->stx_mask &= ~(STATX_BASIC_STATS | STATX_BTIME);
    output->stx_mask |= found->stx_mask & (STATX_BASIC_STATS | mask);
    output->stx_attributes &= ~(uint64_t)STATX_ATTR_MOUNT_ROOT;
    output->stx_btime = (output->stx_mask & STATX_BTIME) != 0 ? found->stx_btime : (struct statx_timestamp){0};
#define COPY_FIELD(name) output->stx_##name = found->stx_##name
    COPY_FIELD(blksize), COPY_FIELD(nlink), COPY_FIELD(uid), COPY_FIELD(gid), COPY_FIELD(mode), COPY_FIELD(ino);
    COPY_FIELD(size), COPY_FIELD(blocks), COPY_FIELD(atime), COPY_FIELD(ctime), COPY_FIELD(mtime);
    COPY_FIELD(rdev_major), COPY_FIELD(rdev_minor);
    return 0;
}

EXPORT int statx(int directory_fd, const char *path, int flags, unsigned mask, struct statx *output) {
    struct location location;
    struct stat_reply reply;
    int result = DECLINED;
    if (output != NULL && (mask & STATX__RESERVED) == 0 && (mask & (STATX_BASIC_STATS | STATX_BTIME)) != 0)
        result = forward_stat(directory_fd, path, flags, &location, &reply);
    if (result == 0)
        result = merge_statx(&location, mask, &reply.attributes, output);
    return result == DECLINED ? get_next()->statx(directory_fd, path, flags, mask, output) : result;
}

static int forward_access(int directory_fd, const char *path, int mode, int flags) {
    struct location location;
    struct reply_header reply;
    if ((mode & ~(R_OK | W_OK | X_OK)) != 0 || (flags & ~(AT_EACCESS | AT_SYMLINK_NOFOLLOW)) != 0 ||
        !locate_path(directory_fd, path, &location))
        return DECLINED;
    struct request request = {OP_ACCESS, (uint32_t)flags, (uint32_t)mode};
    return send_request(&location, request, &reply, sizeof reply);
}

EXPORT int access(const char *path, int mode) {
    int result = forward_access(AT_FDCWD, path, mode, 0);
    return result == DECLINED ? get_next()->access(path, mode) : result;
}

EXPORT int faccessat(int directory_fd, const char *path, int mode, int flags) {
    int result = forward_access(directory_fd, path, mode, flags);
    return result == DECLINED ? get_next()->faccessat(directory_fd, path, mode, flags) : result;
}
