// Usage: corners CASE DIRECTORY OTHER_DIRECTORY
// Prints the errno of one call in an unusual process state. Both directories are the same one, perhaps on two mounts.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <linux/capability.h>
#include <spawn.h>
#include <stdio.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define REQUIRE(call) ((call) < 0 ? err(1, #call) : (void)0)

// Returns the errno of an open with a full descriptor table.
static int open_without_descriptors(const char *path, int flags) {
    struct rlimit limit;
    REQUIRE(getrlimit(RLIMIT_NOFILE, &limit));
    REQUIRE(setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, limit.rlim_max}));
    int error = open(path, flags) < 0 ? errno : 0;
    REQUIRE(setrlimit(RLIMIT_NOFILE, &limit));
    return error;
}

static int run_case(const char *name, const char *other_directory) {
    if (strcmp(name, "missing-file-without-descriptors") == 0)
        return open_without_descriptors("root/missing", O_RDONLY);
    if (strcmp(name, "execve-after-failed-open") == 0) {
        char path[4096];
        snprintf(path, sizeof path, "%s/root/true", other_directory);
        open_without_descriptors("root/true", O_WRONLY);
        int error = posix_spawn(&(pid_t){0}, path, NULL, NULL, (char *[]){"true", NULL}, (char *[]){NULL});
        wait(NULL);
        return error;
    }
    if (strcmp(name, "access-without-effective-capabilities") == 0) {
        struct __user_cap_header_struct header = {_LINUX_CAPABILITY_VERSION_3, 0};
        struct __user_cap_data_struct sets[2];
        REQUIRE(syscall(SYS_capget, &header, sets));
        sets[0].effective = sets[1].effective = 0;
        REQUIRE(syscall(SYS_capset, &header, sets));
        return access("root/private", R_OK) < 0 ? errno : 0;
    }
    if (strcmp(name, "dotdot-at-root") == 0) {
        REQUIRE(chroot("root"));
        return access("root/../outside", F_OK) < 0 ? errno : 0;
    }
    if (strcmp(name, "access-in-detached-mount") == 0) {
        int tree = (int)syscall(SYS_open_tree, AT_FDCWD, ".", OPEN_TREE_CLONE);
        REQUIRE(syscall(SYS_mount_setattr, tree, "", AT_EMPTY_PATH, &(struct mount_attr){.attr_set = MOUNT_ATTR_RDONLY}, sizeof(struct mount_attr)));
        REQUIRE(fchdir(tree));
        return access("root/true", W_OK) < 0 ? errno : 0;
    }
    errx(1, "unknown case %s", name);
}

int main(int argument_count, char **arguments) {
    if (argument_count != 4)
        errx(1, "expected 3 arguments");
    REQUIRE(chdir(arguments[2]));
    int error = run_case(arguments[1], arguments[3]);
    printf("%s", error == 0 ? "ok" : strerrorname_np(error));
    return 0;
}
