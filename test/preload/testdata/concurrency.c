// Checks calls below the directory argv[1] from threads, signal handlers and the
// children of fork and vfork at once. a/b/file has 4 bytes, and a/b/fifo is a FIFO.
#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <signal.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

enum { THREAD_COUNT = 4, ITERATION_COUNT = 60 };
static atomic_int running_count = THREAD_COUNT, signal_count;

static void check_calls(void) {
    struct stat status;
    char data[8];
    errno = EDOM;
    assert(stat("a/b/file", &status) == 0 && status.st_size == 4 && errno == EDOM);
    assert(stat("/", &status) == 0 && errno == EDOM);
    assert(open("a/b/missing", O_RDONLY) < 0 && errno == ENOENT);
    int fd = open("a/b/file", O_RDONLY);
    assert(read(fd, data, sizeof data) == 4 && close(fd) == 0);
}

static void handle_signal(int number) {
    int saved_errno = errno;
    (void)number;
    check_calls();
    signal_count++;
    errno = saved_errno;
}

static void *run_worker(void *argument) {
    char first[32], second[32];
    snprintf(first, sizeof first, "a/b/first%ld", (long)argument);
    snprintf(second, sizeof second, "a/second%ld", (long)argument);
    for (int iteration = 0; iteration < ITERATION_COUNT; iteration++) {
        check_calls();
        assert(close(open(first, O_CREAT | O_EXCL | O_WRONLY, 0600)) == 0);
        assert(rename(first, second) == 0 && access(first, F_OK) < 0 && unlink(second) == 0);
    }
    running_count--;
    return NULL;
}

static void *open_fifo(void *argument) {
    open("a/b/fifo", O_RDONLY);
    return argument;
}

int main(int argument_count, char **arguments) {
    assert(argument_count >= 2 && chdir(arguments[1]) == 0);
    if (argument_count == 3) { // after exec
        check_calls();
        return 0;
    }
    // Without SA_RESTART, any EINTR would show.
    assert(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = handle_signal}, NULL) == 0);
    pthread_t threads[THREAD_COUNT];
    for (long index = 0; index < THREAD_COUNT; index++)
        assert(pthread_create(&threads[index], NULL, run_worker, (void *)index) == 0);
    for (int round = 0; running_count > 0; round++) {
        pthread_kill(threads[round % THREAD_COUNT], SIGUSR1);
        pid_t child = round % 2 == 0 ? fork() : vfork();
        if (child == 0) {
            check_calls();
            execl("/proc/self/exe", "concurrency", arguments[1], "child", NULL);
            _exit(1);
        }
        int status;
        assert(waitpid(child, &status, 0) == child && status == 0);
    }
    for (int index = 0; index < THREAD_COUNT; index++)
        assert(pthread_join(threads[index], NULL) == 0);
    assert(signal_count > 0);

    void *result;
    assert(pthread_create(&threads[0], NULL, open_fifo, NULL) == 0);
    usleep(100000); // either order must work; this makes the blocked one likely
    assert(pthread_cancel(threads[0]) == 0 && pthread_join(threads[0], &result) == 0 && result == PTHREAD_CANCELED);
    return 0;
}
