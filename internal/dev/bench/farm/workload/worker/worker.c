// One worker of the farm benchmark. It is in C so that `nelfs run` can intercept its calls.
//
// Usage: worker SHOW_DIRECTORY
// Each input line is a step, whose words are separated by tabs:
//   run PROGRAM ARGUMENT...   runs a program, which shares this process's output
//   load ASSET...             finds and reads each asset, and prints its checksum
//   publish SEED FRAME...     locks, writes, renames, logs and unlocks each frame
//   report                    prints "@done CLOCK CPU", in nanoseconds
// stress.c has further steps. Each timed call prints "@call CLOCK NANOSECONDS NAME". A failure ends the process.
#define _GNU_SOURCE
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { COLLECTION_COUNT = 8, READ_SIZE = 16 << 10, WRITE_SIZE = 64 << 10, FRAME_SIZE = 128 << 10, MAX_WORD_COUNT = 2048 };

static const char *show_directory;

static int64_t read_clock(void) {
	struct timespec now;
	clock_gettime(CLOCK_MONOTONIC, &now);
	return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static int64_t read_cpu_time(int who) {
	struct rusage usage;
	getrusage(who, &usage);
	return (usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * INT64_C(1000000000) + (usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) * 1000;
}

// finish_call reports a call that began at start. Any error but ENOENT, if that is allowed, is fatal.
static long finish_call(const char *name, const char *path, int64_t start, long result, int allows_absence) {
	if (result < 0 && !(allows_absence && errno == ENOENT))
		err(1, "%s %s", name, path);
	printf("@call %" PRId64 " %" PRId64 " %s\n", start, read_clock() - start, name);
	return result;
}

static int64_t call_start;
#define TIME_CALL(name, path, call) (call_start = read_clock(), finish_call(name, path, call_start, call, 0))
#define TIME_SEARCH(name, path, call) (call_start = read_clock(), finish_call(name, path, call_start, call, 1))

static void run_program(char **arguments) {
	pid_t pid;
	int status;
	fflush(stdout);
	if ((errno = posix_spawnp(&pid, arguments[0], NULL, NULL, arguments, environ)) != 0 || waitpid(pid, &status, 0) < 0)
		err(1, "run %s", arguments[0]);
	if (status != 0)
		errx(1, "%s ended with wait status %#x", arguments[0], status);
}

static void load_asset(const char *asset) {
	static uint64_t block[READ_SIZE / sizeof(uint64_t)];
	char path[PATH_MAX];
	struct stat attributes;
	for (int collection = 0; collection < COLLECTION_COUNT; collection++) {
		snprintf(path, sizeof path, "%s/library/collection%d/latest/asset%s.usd", show_directory, collection, asset);
		if (TIME_SEARCH("stat", path, stat(path, &attributes)) != 0)
			continue;
		int descriptor = (int)TIME_CALL("open", path, open(path, O_RDONLY));
		uint64_t checksum = 0;
		for (off_t offset = 0; offset < attributes.st_size; offset += READ_SIZE) {
			if (TIME_CALL("read", path, read(descriptor, block, READ_SIZE)) != READ_SIZE)
				errx(1, "short read of %s", path);
			for (size_t index = 0; index < READ_SIZE / sizeof checksum; index++)
				checksum = checksum * 1000003 + block[index];
		}
		TIME_CALL("close", path, close(descriptor));
		printf("%" PRIu64 "\n", checksum);
		return;
	}
	errx(1, "asset %s is in no collection of %s", asset, show_directory);
}

static void write_all(const char *name, const char *path, int descriptor, const void *data, size_t size) {
	if (TIME_CALL(name, path, write(descriptor, data, size)) != (long)size)
		errx(1, "short write to %s", path);
}

static void publish_frame(uint64_t seed, uint64_t frame) {
	static uint64_t words[FRAME_SIZE / sizeof(uint64_t)];
	for (size_t index = 0; index < FRAME_SIZE / sizeof seed; index++)
		words[index] = seed * (frame << 32 | (index + 1));
	char lock_path[PATH_MAX], temporary_path[PATH_MAX], path[PATH_MAX], log_path[PATH_MAX], line[64];
	snprintf(lock_path, PATH_MAX, "%s/frames/%" PRIu64 ".lock", show_directory, frame);
	snprintf(temporary_path, PATH_MAX, "%s/frames/%" PRIu64 ".tmp", show_directory, frame);
	snprintf(path, PATH_MAX, "%s/frames/%" PRIu64 ".exr", show_directory, frame);
	snprintf(log_path, PATH_MAX, "%s/render.log", show_directory);

	int lock = (int)TIME_CALL("create", lock_path, open(lock_path, O_WRONLY | O_CREAT | O_EXCL, 0644));
	TIME_CALL("close", lock_path, close(lock));
	int output = (int)TIME_CALL("create", temporary_path, open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0644));
	for (size_t offset = 0; offset < FRAME_SIZE; offset += WRITE_SIZE)
		write_all("write", temporary_path, output, (char *)words + offset, WRITE_SIZE);
	TIME_CALL("close", temporary_path, close(output));
	TIME_CALL("rename", path, rename(temporary_path, path));
	int log = (int)TIME_CALL("open", log_path, open(log_path, O_WRONLY | O_APPEND));
	for (int part = 0; part < 2; part++)
		write_all("append", log_path, log, line, (size_t)snprintf(line, sizeof line, "frame %" PRIu64 " part %d\n", frame, part));
	TIME_CALL("close", log_path, close(log));
	TIME_CALL("unlink", lock_path, unlink(lock_path));
}

static void run_stress_step(char **words);

static void run_step(char **words) {
	if (strcmp(words[0], "run") == 0) {
		run_program(words + 1);
	} else if (strcmp(words[0], "load") == 0) {
		while (*++words)
			load_asset(*words);
	} else if (strcmp(words[0], "publish") == 0) {
		for (char **frame = words + 2; *frame; frame++)
			publish_frame(strtoull(words[1], NULL, 10), strtoull(*frame, NULL, 10));
	} else if (strcmp(words[0], "report") == 0) {
		printf("@done %" PRId64 " %" PRId64 "\n", read_clock(), read_cpu_time(RUSAGE_SELF) + read_cpu_time(RUSAGE_CHILDREN));
		fflush(stdout);
	} else {
		run_stress_step(words);
	}
}

int main(int argument_count, char **arguments) {
	if (argument_count != 2)
		errx(2, "usage: worker SHOW_DIRECTORY");
	show_directory = arguments[1];
	char *line = NULL, *words[MAX_WORD_COUNT + 1] = {0};
	for (size_t capacity = 0; getline(&line, &capacity, stdin) > 1;) {
		size_t count = 0;
		for (char *word = strtok(line, "\t\n"); word && count < MAX_WORD_COUNT; word = strtok(NULL, "\t\n"))
			words[count++] = word;
		words[count] = NULL;
		run_step(words);
	}
}
