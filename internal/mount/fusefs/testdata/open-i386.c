// Usage: open-i386 PATH
// Exits with the errno of a 32-bit system call NUMBER, which is open or openat, with FLAGS. It needs no 32-bit C library.
enum { SYS_EXIT = 1, SYS_OPEN = 5, AT_FDCWD = -100 };

static int make_system_call(int number, int first, int second, int third) {
	int result;
	__asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third) : "memory");
	return result;
}

// The arguments are the top of the initial stack.
void open_path(int argument_count, const char *program, const char *path) {
	int result = NUMBER == SYS_OPEN ? make_system_call(NUMBER, (int)path, FLAGS, 0) : make_system_call(NUMBER, AT_FDCWD, (int)path, FLAGS);
	make_system_call(SYS_EXIT, result < 0 ? -result : 0, 0, 0);
}

__asm__(".globl _start\n_start: call open_path");
