// Usage: io-uring-position-users DIRECTORY CASE IS_CONTROL
// Prints how many repetitions of CASE had a result that a local disk does not give.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/io_uring.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <signal.h>

#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

static struct io_uring_params parameters;
static struct io_uring_sqe *entries;
static char *rings;
static int ring_fd;

static void set_up_ring(void) {
    if ((ring_fd = syscall(SYS_io_uring_setup, 64, &parameters)) < 0)
        perror("io_uring_setup"), exit(2);
    rings = mmap(NULL, parameters.sq_off.array + 64 * sizeof(unsigned), PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, 0);
    entries = mmap(NULL, 64 * sizeof *entries, PROT_READ | PROT_WRITE, MAP_SHARED, ring_fd, IORING_OFF_SQES);
}

static void queue_request(int opcode, int fd, const void *buffer, unsigned length, long offset, int flags) {
    unsigned *tail = (unsigned *)(rings + parameters.sq_off.tail), index = *tail % 64;
    entries[index] = (struct io_uring_sqe){
        .opcode = opcode, .flags = flags, .fd = fd, .addr = (long)buffer, .len = length, .off = offset, .user_data = *tail};
    ((unsigned *)(rings + parameters.sq_off.array))[index] = index;
    __atomic_add_fetch(tail, 1, __ATOMIC_RELEASE);
}

static void submit_requests(int count) { syscall(SYS_io_uring_enter, ring_fd, count, 0, 0, NULL, 0); }

static int wait_for_completion(void) {
    unsigned *head = (unsigned *)(rings + parameters.cq_off.head);
    while (*head == __atomic_load_n((unsigned *)(rings + parameters.cq_off.tail), __ATOMIC_ACQUIRE))
        syscall(SYS_io_uring_enter, ring_fd, 0, 1, IORING_ENTER_GETEVENTS, NULL, 0);
    int result = ((struct io_uring_cqe *)(rings + parameters.cq_off.cqes))[*head % parameters.cq_entries].res;
    __atomic_add_fetch(head, 1, __ATOMIC_RELEASE);
    return result;
}

// Makes one request at the file position, and returns its result.
static int run_request(int opcode, int fd, const void *buffer, unsigned length) {
    queue_request(opcode, fd, buffer, length, -1, 0);
    submit_requests(1);
    return wait_for_completion();
}

static int is_control;

static double get_seconds(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec + now.tv_nsec / 1e9;
}

// Writes a header through io_uring, copies a body to the file position with call, and writes a trailer.
static int check_copy(const char *call, char *result) {
    int source = open("source", O_CREAT | O_TRUNC | O_RDWR, 0600), target = open("target", O_CREAT | O_TRUNC | O_RDWR, 0600), ends[2];
    if (pwrite(source, "body", 4, 0) != 4 || pipe(ends) != 0 || write(ends[1], "body", 4) != 4)
        perror("setup"), exit(2);
    int header_count = is_control ? write(target, "HEADER", 6) : run_request(IORING_OP_WRITE, target, "HEADER", 6);
    int body_count = strcmp(call, "sendfile") == 0 ? sendfile(target, source, NULL, 4)
                     : strcmp(call, "splice") == 0 ? splice(ends[0], NULL, target, NULL, 4, 0)
                                                   : copy_file_range(source, NULL, target, NULL, 4, 0);
    int is_confirmed = header_count == 6 && body_count == 4 && write(target, "END", 3) == 3 && fsync(target) == 0;
    pread(target, result, 32, 0);
    close(source), close(target), close(ends[0]), close(ends[1]);
    return is_confirmed && strcmp(result, "HEADERbodyEND") != 0;
}

// Submits a write, closes its descriptor, and opens the file again, which reuses the number.
static int check_reopen(char *result) {
    int fd = open("target", O_CREAT | O_TRUNC | O_RDWR, 0600);
    queue_request(IORING_OP_WRITE, fd, "HEADER", 6, -1, 0);
    submit_requests(1);
    int count = is_control ? wait_for_completion() : 0;
    close(fd);
    fd = open("target", O_RDWR);
    if (!is_control)
        count = wait_for_completion();
    double start = get_seconds();
    long position = lseek(fd, 0, SEEK_CUR);
    sprintf(result, "write=%d new_descriptor_position=%ld lseek_seconds=%.1f", count, position, get_seconds() - start);
    close(fd);
    return count != 6 || position != 0;
}

// Makes a small write, and then one that RLIMIT_FSIZE shortens.
static int check_size_limit(char *result) {
    static char data[2000000];
    struct rlimit limit = {1500000, RLIM_INFINITY};
    signal(SIGXFSZ, SIG_IGN);
    setrlimit(RLIMIT_FSIZE, &limit);
    int fd = open("target", O_CREAT | O_TRUNC | O_RDWR, 0600);
    is_control ? write(fd, data, 6) : run_request(IORING_OP_WRITE, fd, data, 6);
    int count = is_control ? write(fd, data, sizeof data) : run_request(IORING_OP_WRITE, fd, data, sizeof data);
    double start = get_seconds();
    long size = lseek(fd, 0, SEEK_END);
    double duration = get_seconds() - start;
    sprintf(result, "write=%d size=%ld lseek_seconds=%.1f", count, size, duration);
    close(fd);
    return size > 1500000 || duration > 5;
}

int main(int argc, char **argv) {
    if (argc != 4 || chdir(argv[1]) != 0)
        return 2;
    is_control = atoi(argv[3]);
    set_up_ring();
    int failure_count = 0, total_count = 0;
    char example[128] = "";
    for (double start = get_seconds(); total_count < 20 && get_seconds() - start < 5; total_count++) {
        char result[128] = "";
        if (strcmp(argv[2], "reopen") == 0       ? check_reopen(result)
            : strcmp(argv[2], "size_limit") == 0 ? check_size_limit(result)
                                                 : check_copy(argv[2], result))
            failure_count++, strcpy(example, result);
    }
    printf("%s: %d of %d %s\n", argv[2], failure_count, total_count, example);
    return failure_count > 0;
}
