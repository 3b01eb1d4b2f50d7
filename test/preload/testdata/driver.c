// Executes one call for each input line "OPERATION NUMBER PATH [PATH]", and prints
// one line with everything that a program can observe of it. "-" is the empty path.
#define _GNU_SOURCE
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <limits.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define IS(name) (strcmp(operation, name) == 0)

static int directory_fd = AT_FDCWD, kept_fd = -1, watch_fd = -1;

static void print_bytes(const void *data, size_t size) {
    for (size_t index = 0; index < size; index++)
        printf("%02x", ((const unsigned char *)data)[index]);
}

static int print_descriptor(int fd) {
    char link[64], target[PATH_MAX] = "";
    if (fd < 0)
        return fd;
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    syscall(SYS_readlinkat, AT_FDCWD, link, target, sizeof target - 1);
    printf("fd=%d flags=%o,%d link=%s", fd, fcntl(fd, F_GETFL), fcntl(fd, F_GETFD), target);
    return 0;
}

static int print_and_close(int fd) { return print_descriptor(fd) < 0 ? -1 : close(fd); }

// Makes every system call on a path that the library should replace fail with EPERM.
static int forbid_path_calls(void) {
#define FORBID(number) \
    BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 1), BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EPERM)
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        FORBID(SYS_newfstatat), FORBID(SYS_openat), FORBID(SYS_readlinkat), FORBID(SYS_faccessat), FORBID(SYS_faccessat2),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    // prctl would disable the library.
    return (int)syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &(struct sock_fprog){sizeof filter / sizeof *filter, filter});
}

static int print_events(void) {
    _Alignas(struct inotify_event) char buffer[65536];
    ssize_t size = read(watch_fd, buffer, sizeof buffer);
    for (char *next = buffer; next < buffer + size;) {
        const struct inotify_event *event = (void *)next;
        printf("%x:%s ", event->mask, event->len > 0 ? event->name : "");
        next += sizeof *event + event->len;
    }
    return 0;
}

static long execute(const char *operation, int number, const char *path, const char *other) {
    char text[PATH_MAX] = "";
    struct stat status = {0};
    struct statx extended = {0};
    long result;
    if (IS("stat") || IS("lstat") || IS("fstatat")) {
        result = IS("stat") ? stat(path, &status) : IS("lstat") ? lstat(path, &status) : fstatat(directory_fd, path, &status, number);
        print_bytes(&status, sizeof status);
    } else if (IS("describe")) { // the attributes that two copies of a tree share
        result = lstat(path, &status);
        printf("mode=%o links=%lu uid=%u", status.st_mode, (unsigned long)status.st_nlink, status.st_uid);
    } else if (IS("statx")) {
        result = statx(directory_fd, path, number, (unsigned)atoi(other), &extended);
        print_bytes(&extended, sizeof extended);
    } else if (IS("readlink") || IS("readlinkat")) {
        result = IS("readlink") ? readlink(path, text, (size_t)number) : readlinkat(directory_fd, path, text, (size_t)number);
    } else if (IS("realpath")) {
        result = realpath(path, text) == NULL ? -1 : 0;
    } else if (IS("canonicalize")) {
        char *name = canonicalize_file_name(path);
        result = name == NULL ? -1 : printf("%s", name);
        free(name);
    } else if (IS("fopen")) {
        FILE *stream = fopen(path, other);
        result = stream == NULL ? -1 : print_descriptor(fileno(stream)) + fclose(stream);
    } else if (IS("fgetc")) {
        FILE *stream = fopen(path, "r");
        result = stream == NULL ? -1 : printf("%d", fgetc(stream)) < 0 || fclose(stream) != 0 ? -1 : 0;
    } else if (IS("opendir") || IS("list")) {
        DIR *stream = opendir(path);
        for (struct dirent *entry; IS("list") && stream != NULL && (entry = readdir(stream)) != NULL;)
            printf("%s ", entry->d_name);
        result = stream == NULL ? -1 : print_descriptor(dirfd(stream)) + closedir(stream);
    } else if (IS("keep")) {
        close(kept_fd);
        result = print_descriptor(kept_fd = open(path, number));
    } else if (IS("write")) {
        int fd = open(path, O_CREAT | O_WRONLY | O_TRUNC, 0644);
        result = fd < 0 ? -1 : write(fd, "data", 4) + close(fd);
    } else if (IS("watch")) {
        result = inotify_add_watch(watch_fd = inotify_init1(IN_NONBLOCK), path, IN_CREATE | IN_DELETE | IN_MOVE);
    } else if (IS("user")) { // the real user is the second number
        result = setgroups(1, &(gid_t){77}) + setgid((gid_t)number) + setreuid((uid_t)atoi(path), (uid_t)number);
    } else {
        result = IS("access")      ? access(path, number)
                 : IS("faccessat") ? faccessat(directory_fd, path, number, atoi(other))
                 : IS("open")      ? print_and_close(open(path, number, 0644))
                 : IS("openat")    ? print_and_close(openat(directory_fd, path, number, 0644))
                 : IS("mkdir")     ? mkdir(path, (mode_t)number)
                 : IS("mkdirat")   ? mkdirat(directory_fd, path, (mode_t)number)
                 : IS("unlink")    ? unlink(path)
                 : IS("unlinkat")  ? unlinkat(directory_fd, path, number)
                 : IS("rename")    ? rename(path, other)
                 : IS("renameat")  ? renameat(directory_fd, path, AT_FDCWD, other)
                 : IS("link")      ? link(path, other)
                 : IS("chdir")     ? chdir(path)
                 : IS("chroot")    ? chroot(path)
                 : IS("unshare")   ? unshare(number)
                 : IS("base")      ? (directory_fd = open(path, number))
                 : IS("kept")      ? print_descriptor(kept_fd)
                 : IS("events")    ? print_events()
                 : IS("forbid")    ? forbid_path_calls()
                 : IS("null")      ? stat(getenv("no such variable"), &status)
                                   : (abort(), 0);
    }
    printf("%s", text);
    return result;
}

int main(void) {
    char line[3 * PATH_MAX], operation[16], path[PATH_MAX + 1], other[PATH_MAX + 1] = "";
    int number;
    setlinebuf(stdout);
    while (fgets(line, sizeof line, stdin) != NULL && sscanf(line, "%15s %d %4096s %4096s", operation, &number, path, other) >= 3) {
        errno = 0;
        long result = execute(operation, number, strcmp(path, "-") == 0 ? "" : path, other);
        printf(" => %s\n", result < 0 ? strerrorname_np(errno) : "ok");
    }
    return 0;
}
