// Splits a path into a base, which the kernel resolves, and the rest, which the mount resolves.
#ifndef NELFS_LOCATION_H
#define NELFS_LOCATION_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>
#include <sys/stat.h>

#define BASE_BUFFER_SIZE 256
#define EXPANDED_PATH_SIZE 512

// A directory of a FUSE mount, as the kernel identifies it.
struct base_id {
    uint32_t device; // the minor number, which is never zero
    int32_t mount_id;
};

// A path split into a directory, which the kernel resolves, and the rest. Any
// split gives the right result; a useful one ends the base inside a volume.
struct location {
    int directory_fd;
    const char *base; // base_length bytes; if there are none, directory_fd itself
    size_t base_length;
    const char *rest;
    struct base_id base_id;         // send_request sets it
    char expanded[EXPANDED_PATH_SIZE]; // the path, if a symlink in it was replaced by its target
};

// Returns whether path may be in a volume.
bool locate_path(int directory_fd, const char *path, struct location *location);

// Sets location->base_id, without an upcall. Returns false if the base cannot be on a FUSE mount.
bool identify_base(struct location *location);

// Returns whether fd is a regular file that may be on a FUSE mount, and fills cached with what the kernel knows of it, without an upcall.
bool is_fuse_file(int fd, struct statx *cached);

// Notes that the location's base is outside the volumes.
void skip_base(const struct location *location);

// Forgets what is known about relative paths.
void reset_hints(void);

// Copies the base to buffer, as "." if it is empty.
const char *format_base(const struct location *location, char buffer[BASE_BUFFER_SIZE]);

#endif
