// Usage: uring-groups FILE UID GID GROUP [personality]
// Opens FILE through one io_uring worker, alternately with and without GROUP.
// With the last argument, each request has the registered credentials of the first.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <grp.h>
#include <linux/io_uring.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { REQUEST_COUNT = 4 };

int main(int argc, char **argv) {
	if (argc != 5 && argc != 6)
		errx(2, "expected FILE UID GID GROUP [personality]");
	struct io_uring_params parameters = {0};
	int ring = syscall(SYS_io_uring_setup, REQUEST_COUNT, &parameters);
	char *queues = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
	struct io_uring_sqe *submission = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
	if (queues == MAP_FAILED || submission == MAP_FAILED)
		err(1, "create a ring");
	gid_t group = atoi(argv[4]);
	int personality = 0;
	for (unsigned index = 0; index < REQUEST_COUNT; index++) {
		if (seteuid(0) || setgroups(index % 2 == 0, &group) || setegid(atoi(argv[3])) || seteuid(atoi(argv[2])))
			err(1, "change credentials");
		if (argc == 6 && index == 0 && (personality = syscall(SYS_io_uring_register, ring, IORING_REGISTER_PERSONALITY, NULL, 0)) < 0)
			err(1, "register a personality");
		// Every element of the index array is zero.
		*submission = (struct io_uring_sqe){
			.opcode = IORING_OP_OPENAT, .flags = IOSQE_ASYNC, .fd = AT_FDCWD, .addr = (uintptr_t)argv[1], .personality = personality};
		*(unsigned *)(queues + parameters.sq_off.tail) = index + 1;
		if (syscall(SYS_io_uring_enter, ring, 1, index + 1, IORING_ENTER_GETEVENTS, NULL, 0) != 1)
			err(1, "io_uring_enter");
		const struct io_uring_cqe *completions = (struct io_uring_cqe *)(queues + parameters.cq_off.cqes);
		int result = completions[index].res;
		printf("%s ", result >= 0 ? "allowed" : result == -EOPNOTSUPP ? "unsupported" : "denied");
	}
	return 0;
}
