// Lists the working directory in small batches, and again after a seek back. Exits with 1 if an
// offset has over 31 bits, for which glibc's readdir gives EOVERFLOW, and with 2 for a wrong count.
enum { EXIT = 1, OPEN = 5, LSEEK = 19, GETDENTS64 = 220 };
enum { SEEK_INDEX = 100 };

struct entry {
	unsigned long long inode, next_offset;
	unsigned short length;
};

static long call_kernel(long number, long first, long second, long third) {
	__asm__ volatile("int $0x80" : "+a"(number) : "b"(first), "c"(second), "d"(third) : "memory");
	return number;
}

static long saved_offset;

static int count_entries(long descriptor) {
	static char buffer[1000] __attribute__((aligned(8)));
	int count = 0;
	for (long size; (size = call_kernel(GETDENTS64, descriptor, (long)buffer, sizeof buffer)) > 0;) {
		for (char *next = buffer; next < buffer + size; next += ((struct entry *)next)->length) {
			unsigned long long offset = ((struct entry *)next)->next_offset;
			if (offset >> 31 != 0)
				call_kernel(EXIT, 1, 0, 0);
			if (++count == SEEK_INDEX && saved_offset == 0)
				saved_offset = (long)offset;
		}
	}
	return count;
}

void _start(void) {
	long descriptor = call_kernel(OPEN, (long)".", 0, 0);
	int is_right = count_entries(descriptor) == ENTRY_COUNT;
	call_kernel(LSEEK, descriptor, 0, 0);
	is_right = is_right && count_entries(descriptor) == ENTRY_COUNT;
	call_kernel(LSEEK, descriptor, saved_offset, 0);
	is_right = is_right && count_entries(descriptor) == ENTRY_COUNT - SEEK_INDEX;
	call_kernel(EXIT, is_right ? 0 : 2, 0, 0);
}
