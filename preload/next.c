#include "next.h"

#include <dlfcn.h>

#include "sandbox.h"
#include "volumes.h"

static struct next_functions next;
static bool is_resolved;

// Another library's constructor may get here before this library's has run.
const struct next_functions *get_next(void) {
    if (!is_resolved) {
#define RESOLVE_NEXT(name) next.name = dlsym(RTLD_NEXT, #name);
        FOR_EACH_NEXT(RESOLVE_NEXT)
        is_resolved = true;
    }
    return &next;
}

// dlsym is not async-signal-safe, so it runs before the program does.
__attribute__((constructor)) static void initialize_library(void) {
    get_next();
    load_volumes();
    inspect_sandbox();
}
