// The prefixes through which paths enter volumes: those in NELFS_VOLUMES, and those that
// the library finds in the program's paths. A wrong or missing one costs only time.
#ifndef NELFS_VOLUMES_H
#define NELFS_VOLUMES_H

#include "location.h"

// Reads NELFS_VOLUMES.
void load_volumes(void);

// Returns the length of the prefix of path that names a volume's root, or zero. Makes no system call.
size_t match_volume(const char *path);

// Returns path, or an equivalent one in buffer without the symlinks that are known to lead into a volume.
const char *expand_symlinks(const char *path, char buffer[EXPANDED_PATH_SIZE]);

// Takes a path that was not found in a volume. A few calls search it for new prefixes.
void sample_path(const char *path);

// Follows a change of the working directory.
void forget_relative_prefixes(void);

#endif
