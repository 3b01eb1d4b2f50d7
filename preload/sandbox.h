// A seccomp filter may kill a process for a system call that the program itself never
// makes. So the library makes none under a filter that is not known to tolerate them.
#ifndef NELFS_SANDBOX_H
#define NELFS_SANDBOX_H

#include <stdbool.h>

// Enables the library, unless the process has more filters than NELFS_SECCOMP_FILTERS, or runs under ThreadSanitizer.
void inspect_sandbox(void);

bool is_enabled(void);

#endif
