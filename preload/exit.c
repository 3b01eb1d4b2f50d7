// The end of a program. An open channel occupies a thread of the mount, and may keep the volume
// busy. The mount notices an exit by itself, but possibly after the parent's wait has returned.
#include "channel.h"
#include "next.h"
#include "sandbox.h"

__attribute__((destructor)) static void finalize_library(void) {
    if (is_enabled())
        close_channels();
}

EXPORT void _exit(int status) {
    finalize_library();
    get_next()->_exit(status);
    __builtin_unreachable();
}
EXPORT_ALIAS(_Exit, _exit);

EXPORT int execve(const char *path, char *const arguments[], char *const environment[]) {
    finalize_library();
    return get_next()->execve(path, arguments, environment);
}

EXPORT int execv(const char *path, char *const arguments[]) { return execve(path, arguments, environ); }

EXPORT int execvp(const char *file, char *const arguments[]) {
    finalize_library();
    return get_next()->execvp(file, arguments);
}
