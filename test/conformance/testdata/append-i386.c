// Appends 40 records of 1,000 buffers to "file", and exits with 1 after a short write.
enum { EXIT = 1, OPEN = 5, WRITEV = 146, WRITE_AND_APPEND = 02001 };
enum { RECORD_COUNT = 40, BUFFER_COUNT = 1000, BUFFER_SIZE = 3 };

static const char buffer[BUFFER_SIZE] = {LETTER, LETTER, LETTER};
static struct {
	const char *base;
	unsigned length;
} vector[BUFFER_COUNT];

static long call_kernel(long number, long first, long second, long third) {
	__asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
	return number;
}

void _start(void) {
	long descriptor = call_kernel(OPEN, (long)"file", WRITE_AND_APPEND, 0);
	for (int index = 0; index < BUFFER_COUNT; index++) {
		vector[index].base = buffer;
		vector[index].length = BUFFER_SIZE;
	}
	for (int index = 0; index < RECORD_COUNT; index++) {
		if (call_kernel(WRITEV, descriptor, (long)vector, BUFFER_COUNT) != BUFFER_COUNT * BUFFER_SIZE)
			call_kernel(EXIT, 1, 0, 0);
	}
	call_kernel(EXIT, 0, 0, 0);
}
