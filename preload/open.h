#ifndef NELFS_OPEN_H
#define NELFS_OPEN_H

#include <stdbool.h>
#include <sys/types.h>

// Returns the result of openat, or DECLINED.
int forward_open(int directory_fd, const char *path, int flags, mode_t mode);

// A hint for each descriptor number: whether forward_open has opened it for reading only.
bool has_reader_hint(int fd);

#endif
