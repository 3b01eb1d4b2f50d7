// Makes one 32-bit write of FRAGMENT_COUNT MiB to standard output. Each byte is STEP times the index of its MiB.
// It needs no 32-bit C library.
enum { SYS_EXIT = 1, SYS_WRITE = 4 };

static char buffer[FRAGMENT_COUNT << 20];

void _start(void) {
	int result;
	for (unsigned index = 0; index < sizeof buffer; index++) buffer[index] = (index >> 20) * STEP;
	__asm__ volatile("int $0x80" : "=a"(result) : "a"(SYS_WRITE), "b"(1), "c"(buffer), "d"(sizeof buffer) : "memory");
	__asm__ volatile("int $0x80" : : "a"(SYS_EXIT), "b"(result < 0));
}
