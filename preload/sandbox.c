#include "sandbox.h"

#include <errno.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>

#include "next.h"

#define FILTER_COUNT_LABEL "\nSeccomp_filters:"

// ThreadSanitizer sees neither the library's atomic operations nor its opens, and would report false races.
extern void __tsan_init(void) __attribute__((weak, visibility("default")));

static atomic_bool is_tolerated;

bool is_enabled(void) { return is_tolerated; }

// The dynamic linker has made the first three of these system calls too.
static int count_filters(void) {
    char status[8192];
    long fd = syscall(SYS_openat, AT_FDCWD, "/proc/self/status", O_RDONLY | O_CLOEXEC), size = 0;
    if (fd >= 0) {
        size = syscall(SYS_read, fd, status, sizeof status - 1);
        syscall(SYS_close, fd);
    }
    status[size < 0 ? 0 : size] = '\0';
    const char *line = strstr(status, FILTER_COUNT_LABEL);
    return line != NULL ? atoi(line + strlen(FILTER_COUNT_LABEL)) : get_next()->prctl(PR_GET_SECCOMP) > 0;
}

void inspect_sandbox(void) {
    int saved_errno = errno;
    const char *tolerant_count = secure_getenv("NELFS_SECCOMP_FILTERS");
    is_tolerated = __tsan_init == NULL && count_filters() <= (tolerant_count == NULL ? 0 : atoi(tolerant_count));
    errno = saved_errno;
}

// libseccomp, and any unprivileged program, sets no_new_privs before it installs a filter.
EXPORT int prctl(int option, ...) {
    unsigned long values[4];
    va_list arguments;
    va_start(arguments, option);
    for (size_t index = 0; index < 4; index++)
        values[index] = va_arg(arguments, unsigned long);
    va_end(arguments);
    if (option == PR_SET_NO_NEW_PRIVS || option == PR_SET_SECCOMP)
        is_tolerated = false;
    return get_next()->prctl(option, values[0], values[1], values[2], values[3]);
}
