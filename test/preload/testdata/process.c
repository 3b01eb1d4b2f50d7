// Runs the case argv[2] under libnelfs.so, as root, in the directory argv[1].
// a/b/c/file has 4 bytes, and only group 77 may search a/group.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <pthread.h>
#include <sched.h>
#include <stddef.h>
#include <stdio.h>
#include <stdio_ext.h>
#include <stdlib.h>
#include <string.h>
#include <sys/inotify.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#define FAILS(call, expected) ((call) < 0 && errno == (expected))

static struct stat status;
static const char *argument;
static unsigned forbidden_action = SECCOMP_RET_ERRNO | EPERM;

// The mount then has what it keeps about the thread's credentials and namespaces.
static void make_requests(void) {
    for (int count = 0; count < 8; count++)
        assert(stat("a/b/c/file", &status) == 0 && status.st_size == 4);
}

// Makes a system call fail with EPERM if the argument at index is at least minimum, and the first at least first_minimum.
static void forbid_call(unsigned number, unsigned first_minimum, unsigned index, unsigned minimum) {
    struct sock_filter filter[] = {
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0),
        BPF_JUMP(BPF_JMP | BPF_JEQ, number, 0, 5),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args)),
        BPF_JUMP(BPF_JMP | BPF_JGE, first_minimum, 0, 3),
        BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(struct seccomp_data, args) + 8 * index),
        BPF_JUMP(BPF_JMP | BPF_JGE, minimum, 0, 1),
        BPF_STMT(BPF_RET, forbidden_action),
        BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
    };
    // prctl would disable the library.
    assert(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, 0, &(struct sock_fprog){sizeof filter / sizeof *filter, filter}) == 0);
}

// After this, only the library can answer stat.
static void forbid_kernel_stat(void) { forbid_call(SYS_newfstatat, 0, 0, 0); }

// Repeats a call while it is forbidden, since the library finds a volume by sampling, and skips a base that has refused.
#define REPEAT(call) \
    ({ \
        int result, attempt_count = 0; \
        while (FAILS(result = (call), EPERM)) \
            assert(++attempt_count < 500); \
        result; \
    })

static void run_command(const char *format) {
    char command[4096];
    snprintf(command, sizeof command, format, argument);
    assert(system(command) == 0);
}

static void *drop_group_in_thread(void *unused) {
    make_requests();
    assert(syscall(SYS_setresuid, 0, 0, 0) == 0 && syscall(SYS_setgroups, 0, NULL) == 0 && syscall(SYS_setresuid, 1000, 1000, 0) == 0);
    for (int count = 0; count < 16; count++)
        assert(FAILS(stat("a/group/file", &status), EACCES) && FAILS(open("a/group/file", O_RDONLY), EACCES));
    return unused;
}

static void check_credentials(void) {
    make_requests();
    assert(setgroups(0, NULL) == 0 && setgid(1000) == 0 && setresuid(1000, 1000, 0) == 0);
    assert(FAILS(stat("a/group/file", &status), EACCES));

    assert(seteuid(0) == 0 && setgroups(1, &(gid_t){77}) == 0 && seteuid(1000) == 0);
    make_requests();
    assert(close(open("a/group/file", O_RDONLY)) == 0);
    pthread_t thread;
    assert(pthread_create(&thread, NULL, drop_group_in_thread, NULL) == 0 && pthread_join(thread, NULL) == 0);
    for (int round = 0; round < 2; round++) {
        make_requests();
        pid_t child = round == 0 ? fork() : vfork();
        if (child == 0) {
            assert(syscall(SYS_setresuid, 0, 0, 0) == 0 && syscall(SYS_setgroups, 0, NULL) == 0 && syscall(SYS_setuid, 1000) == 0);
            _exit(FAILS(stat("a/group/file", &status), EACCES) ? 0 : 1);
        }
        int child_status;
        assert(waitpid(child, &child_status, 0) == child && child_status == 0);
        assert(stat("a/group/file", &status) == 0);
    }
}

static void check_process_state(void) {
    cpu_set_t before, after;
    int lowest_fd = dup(0);
    assert(close(lowest_fd) == 0 && sched_getaffinity(0, sizeof before, &before) == 0);
    assert(setrlimit(RLIMIT_FSIZE, &(struct rlimit){0, 0}) == 0);
    for (rlim_t free_count = 5; free_count > 0; free_count--) {
        assert(setrlimit(RLIMIT_NOFILE, &(struct rlimit){lowest_fd + free_count, 100}) == 0);
        make_requests();
        errno = EDOM;
        assert(open("a/b/c/file", O_RDONLY) == lowest_fd && close(lowest_fd) == 0 && errno == EDOM);
        for (int fd = lowest_fd; fd < lowest_fd + 5; fd++)
            assert(FAILS(fcntl(fd, F_GETFD), EBADF));
    }
    assert(sched_getaffinity(0, sizeof after, &after) == 0 && CPU_EQUAL(&before, &after));
}

static void check_long_path(void) {
    char path[5000] = "a/";
    memset(path + 2, '/', 4085);
    strcat(path, "b/c/file");
    assert(strlen(path) == 4095 && stat(path, &status) == 0 && status.st_size == 4);
    assert(FAILS(access(strcat(path, "/"), F_OK), ENAMETOOLONG));
}

// The argument is a path of the file, from outside the volume.
static void check_entry(void) {
    forbid_kernel_stat();
    assert(REPEAT(stat(argument, &status)) == 0 && status.st_size == 4);
}

static void check_own_sandbox(void) {
    make_requests();
    assert(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) == 0);
    forbid_call(SYS_newfstatat, 0, 0, 0);
    assert(FAILS(stat("a/b/c/file", &status), EPERM));
    forbidden_action = SECCOMP_RET_KILL_PROCESS;
    forbid_call(SYS_getxattr, 0, 0, 0);
    assert(FAILS(stat("a/b/c/file", &status), EPERM));
}

// These two run the command in the argument under a filter.
static void check_refusing_filter(void) {
    forbid_call(SYS_fgetxattr, 0, 0, 0);
    run_command("%s");
}

static void check_killing_filter(void) {
    forbidden_action = SECCOMP_RET_KILL_PROCESS;
    check_refusing_filter();
}

// Prints what answers a stat.
static void check_opens(void) {
    for (int count = 0; count < 16; count++)
        assert(close(open("a/b/c/file", O_RDONLY)) == 0);
    forbid_kernel_stat();
    puts(stat("a/b/c/file", &status) == 0 ? "library" : "kernel");
}

// The argument is the working directory, a bind mount.
static void check_unmount(void) {
    check_opens();
    assert(chdir("/") == 0 && umount(argument) == 0);
}

enum ending { BY_EXIT, BY_IMMEDIATE_EXIT, BY_EXECV, BY_EXECVP, BY_KILL, BY_STOP, ENDING_COUNT };

static void end_process(enum ending ending) {
    char *arguments[] = {"/bin/true", NULL};
    switch (ending) {
    case BY_EXIT:
        exit(0);
    case BY_IMMEDIATE_EXIT:
        _exit(0);
    case BY_EXECV:
        _exit(execv(arguments[0], arguments));
    case BY_EXECVP:
        _exit(execvp(arguments[0], arguments));
    default:
        _exit(raise(ending == BY_KILL ? SIGKILL : SIGSTOP));
    }
}

// Binds the working directory to the argument, and unmounts that directly after a child's opens.
static void check_unmount_after_child(void) {
    for (int index = 0; index < 10 * ENDING_COUNT; index++) {
        enum ending ending = index % ENDING_COUNT;
        assert(mount(".", argument, NULL, MS_BIND, NULL) == 0);
        pid_t child = fork();
        assert(child >= 0);
        if (child == 0) {
            assert(prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && chdir(argument) == 0);
            make_requests();
            assert(close(open("a/b/c/file", O_RDONLY)) == 0 && chdir("/") == 0);
            end_process(ending);
        }
        int child_status;
        assert(waitpid(child, &child_status, WUNTRACED) == child);
        assert(child_status == (ending == BY_STOP ? W_STOPCODE(SIGSTOP) : ending == BY_KILL ? SIGKILL : 0));
        assert(syscall(SYS_umount2, argument, 0) == 0);
        if (ending == BY_STOP)
            assert(kill(child, SIGKILL) == 0 && waitpid(child, NULL, 0) == child);
    }
}

static void check_terminal(void) {
    assert(symlink("/dev/ptmx", "a/terminal") == 0);
    FILE *stream = fopen("a/terminal", "r+");
    assert(stream != NULL && fputc('x', stream) == 'x' && __flbf(stream));
}

// The argument is the same directory on another mount.
static void check_fstat(void) {
    char other[4096];
    snprintf(other, sizeof other, "%s/a/owned", argument);
    int writer = (int)syscall(SYS_openat, AT_FDCWD, other, O_WRONLY);
    make_requests();
    int fd = open("a/owned", O_RDONLY);
    struct stat expected = {0};
    assert(fstat(fd, &status) == 0 && syscall(SYS_fstat, fd, &expected) == 0 && memcmp(&status, &expected, sizeof status) == 0);
    assert(!isatty(fd) && errno == ENOTTY);
    assert(fchmod(writer, 0700) == 0 && fstat(fd, &status) == 0 && status.st_mode == (S_IFREG | 0700));
    assert(close(fd) == 0 && FAILS(fstat(fd, &status), EBADF));
}

static void check_link(const char *path) {
    char link[64], target[4096] = "";
    int fd = open(path, O_RDONLY);
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    assert(readlink(link, target, sizeof target - 1) > 0 && close(fd) == 0);
    assert(strcmp(target + strlen(target) - strlen(path), path) == 0);
}

// The argument is the same directory on another mount.
static void check_moved_directory(void) {
    make_requests();
    check_link("a/b/c/file");
    run_command("cd %s/a && mv b moved && mkdir -p b/c && printf DATA >b/c/file");
    make_requests();
    check_link("a/moved/c/file");
    char data[5] = "";
    int fd = open("a/b/c/file", O_RDONLY);
    assert(read(fd, data, 4) == 4 && strcmp(data, "DATA") == 0 && close(fd) == 0);

    int watch_fd = inotify_init1(IN_NONBLOCK);
    struct inotify_event event;
    assert(inotify_add_watch(watch_fd, "a/moved/c", IN_DELETE_SELF) >= 0 && unlink("a/moved/c/file") == 0 && rmdir("a/moved/c") == 0);
    assert(read(watch_fd, &event, sizeof event) == sizeof event && event.mask == IN_DELETE_SELF);
}

static void write_file(const char *path, const char *text) {
    int fd = open(path, O_WRONLY);
    assert(write(fd, text, strlen(text)) > 0 && close(fd) == 0);
}

// The argument is an empty local directory.
static void check_container(void) {
    assert(setgroups(0, NULL) == 0 && setgid(1000) == 0 && setuid(1000) == 0 && prctl(PR_SET_DUMPABLE, 1) == 0);
    make_requests();
    assert(unshare(CLONE_NEWUSER | CLONE_NEWNS) == 0);
    assert(stat("a/owned", &status) == 0 && status.st_uid == 65534);
    write_file("/proc/self/setgroups", "deny");
    write_file("/proc/self/uid_map", "5 1000 1");
    write_file("/proc/self/gid_map", "6 1000 1");
    assert(mount(".", argument, NULL, MS_BIND, NULL) == 0 && chdir(argument) == 0);
    forbid_kernel_stat();
    assert(REPEAT(stat("a/owned", &status)) == 0 && status.st_uid == 5 && status.st_gid == 6);
    assert(access("a/owned", W_OK | X_OK) == 0);
    assert(mount(NULL, ".", NULL, MS_REMOUNT | MS_BIND | MS_RDONLY | MS_NOEXEC | MS_NOSUID | MS_NODEV, NULL) == 0);
    assert(FAILS(access("a/owned", W_OK), EROFS) && FAILS(access("a/owned", X_OK), EACCES) && FAILS(open("a/new", O_CREAT, 0), EROFS));
    assert(REPEAT(stat("a/b/c/file", &status)) == 0 && status.st_uid == 65534);
    assert(mount("/usr", "a/b", NULL, MS_BIND | MS_REC, NULL) == 0);
    assert(FAILS(access("a/b/c/file", F_OK), ENOENT) && access("a/b/bin", F_OK) == 0);
}

// Prints a line after its first requests, and then the first error.
static void check_until_error(void) {
    make_requests();
    assert(write(1, "open\n", 5) == 5);
    while (stat("a/b/c/file", &status) == 0)
        assert(status.st_size == 4);
    puts(strerrorname_np(errno));
}

int main(int argument_count, char **arguments) {
    assert(argument_count >= 3 && chdir(arguments[1]) == 0);
    argument = arguments[3];
#define RUN_CASE(name) \
    if (strcmp(arguments[2], #name) == 0) \
    return check_##name(), 0
    RUN_CASE(credentials);
    RUN_CASE(process_state);
    RUN_CASE(long_path);
    RUN_CASE(entry);
    RUN_CASE(refusing_filter);
    RUN_CASE(killing_filter);
    RUN_CASE(opens);
    RUN_CASE(unmount);
    RUN_CASE(unmount_after_child);
    RUN_CASE(terminal);
    RUN_CASE(fstat);
    RUN_CASE(own_sandbox);
    RUN_CASE(moved_directory);
    RUN_CASE(container);
    RUN_CASE(until_error);
    return 2;
}
