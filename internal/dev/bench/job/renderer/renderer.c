// Makes the file calls of a renderer.
//
// Usage: renderer, in the show's directory.
// Each input line is "FRAME TEXTURE...", all numbers. For each line it searches
// the library for the textures and reads them, maps the scene, computes, writes
// the frame under a temporary name, renames it, and appends to the shared log.
// A frame holds the sum of the bytes that it has used, as a repeated 64-bit integer.
#include <err.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

enum { SEARCH_DIRECTORY_COUNT = 8, BLOCK_SIZE = 64 << 10, FRAME_BLOCK_COUNT = 4, SHADING_STEP_COUNT = 2000000 };

static uint64_t sum_bytes(const unsigned char *data, size_t size) {
	uint64_t sum = 0;
	for (size_t index = 0; index < size; index++)
		sum += data[index];
	return sum;
}

static uint64_t read_texture(long texture) {
	static unsigned char block[BLOCK_SIZE];
	char path[128];
	struct stat attributes;
	for (int directory = 0; directory < SEARCH_DIRECTORY_COUNT; directory++) {
		snprintf(path, sizeof path, "library/collection%d/published/textures/texture%ld.tx", directory, texture);
		if (stat(path, &attributes) != 0) {
			if (errno != ENOENT)
				err(1, "stat %s", path);
			continue;
		}
		int descriptor = open(path, O_RDONLY);
		uint64_t sum = 0;
		for (off_t remaining = attributes.st_size; remaining > 0;) {
			ssize_t size = read(descriptor, block, sizeof block);
			if (size <= 0)
				err(1, "read %s", path);
			sum += sum_bytes(block, (size_t)size);
			remaining -= size;
		}
		close(descriptor);
		return sum;
	}
	errx(1, "texture %ld is in no directory", texture);
}

static uint64_t map_scene(void) {
	struct stat attributes;
	int descriptor = open("scene.usdc", O_RDONLY);
	if (fstat(descriptor, &attributes) != 0)
		err(1, "open scene.usdc");
	size_t size = (size_t)attributes.st_size;
	unsigned char *data = mmap(NULL, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
	if (data == MAP_FAILED)
		err(1, "map scene.usdc");
	uint64_t sum = sum_bytes(data, size);
	munmap(data, size);
	close(descriptor);
	return sum;
}

static void publish_frame(long frame, uint64_t sum) {
	static uint64_t block[BLOCK_SIZE / sizeof sum];
	for (size_t index = 0; index < sizeof block / sizeof sum; index++)
		block[index] = sum;
	char temporary_path[64], path[64];
	snprintf(temporary_path, sizeof temporary_path, "frames/%ld.tmp", frame);
	snprintf(path, sizeof path, "frames/%ld.exr", frame);
	int descriptor = open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0644);
	for (int index = 0; index < FRAME_BLOCK_COUNT; index++)
		if (write(descriptor, block, sizeof block) != (ssize_t)sizeof block)
			err(1, "write %s", temporary_path);
	if (close(descriptor) != 0 || rename(temporary_path, path) != 0)
		err(1, "publish %s", path);
}

int main(void) {
	int log = open("render.log", O_WRONLY | O_APPEND);
	char line[4096];
	while (fgets(line, sizeof line, stdin)) {
		long frame = atol(strtok(line, " "));
		uint64_t sum = map_scene();
		for (const char *word; (word = strtok(NULL, " "));)
			sum += read_texture(atol(word));
		for (volatile int step = 0; step < SHADING_STEP_COUNT; step++) {
		}
		publish_frame(frame, sum);
		int size = snprintf(line, sizeof line, "%ld\n", frame);
		if (write(log, line, (size_t)size) != size)
			err(1, "append to render.log");
	}
	if (close(log) != 0)
		err(1, "close render.log");
}
