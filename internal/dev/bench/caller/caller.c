// Times one operation through the C library, which a Go program bypasses.
//
// Usage: caller stat|failed-open|open-close|open-read-close DURATION COMPUTE_TIME
// Each input line is "SIZE PATH". The lines repeat for DURATION, with COMPUTE_TIME
// of computation between two. Those and the output are in nanoseconds: each
// operation's latency, as a native 64-bit integer. A wrong answer gives exit status 1.
// Without arguments, it is a busy loop that ends with its parent.
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { MAX_FILE_COUNT = 1 << 14 };

static struct file {
	long size;
	char path[256];
} files[MAX_FILE_COUNT];

static int64_t read_clock(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static bool check_stat(const struct file *file) {
	struct stat attributes;
	return stat(file->path, &attributes) == 0 && attributes.st_size == file->size;
}

static bool check_failed_open(const struct file *file) { return open(file->path, O_RDONLY) < 0 && errno == ENOENT; }

static bool check_open(const struct file *file) { return close(open(file->path, O_RDONLY)) == 0; }

static bool check_read(const struct file *file) {
	char buffer[8192];
	int descriptor = open(file->path, O_RDONLY);
	return descriptor >= 0 && read(descriptor, buffer, sizeof buffer) == file->size && close(descriptor) == 0;
}

int main(int argument_count, char **arguments) {
	if (argument_count == 1)
		for (prctl(PR_SET_PDEATHSIG, SIGKILL);;)
			read_clock();
	if (argument_count != 4)
		errx(2, "expected an operation, a duration and a compute time");
	bool (*check)(const struct file *) = check_read;
	if (strcmp(arguments[1], "stat") == 0)
		check = check_stat;
	else if (strcmp(arguments[1], "failed-open") == 0)
		check = check_failed_open;
	else if (strcmp(arguments[1], "open-close") == 0)
		check = check_open;
	size_t file_count = 0;
	while (file_count < MAX_FILE_COUNT && scanf("%ld %255s", &files[file_count].size, files[file_count].path) == 2)
		file_count++;

	int64_t deadline = read_clock() + atoll(arguments[2]), compute_time = atoll(arguments[3]);
	for (size_t index = 0;; index = (index + 1) % file_count) {
		errno = 0;
		int64_t start = read_clock();
		if (!check(&files[index]))
			err(1, "wrong answer: %s of %s", arguments[1], files[index].path);
		int64_t latency = read_clock() - start;
		fwrite(&latency, sizeof latency, 1, stdout);
		if (start + latency >= deadline)
			return 0;
		while (read_clock() < start + latency + compute_time) {
		}
	}
}
