// Usage: watch-i386 PATH
// Exits with the errno of a 32-bit inotify_add_watch. It needs no 32-bit C library.
enum { SYS_EXIT = 1, SYS_INOTIFY_INIT = 291, SYS_INOTIFY_ADD_WATCH = 292, IN_MODIFY = 2 };

static int make_system_call(int number, int first, int second, int third) {
	int result;
	__asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second), "d"(third) : "memory");
	return result;
}

// The arguments are the top of the initial stack.
void add_watch(int argument_count, const char *program, const char *path) {
	int result = make_system_call(SYS_INOTIFY_ADD_WATCH, make_system_call(SYS_INOTIFY_INIT, 0, 0, 0), (int)path, IN_MODIFY);
	make_system_call(SYS_EXIT, result < 0 ? -result : 0, 0, 0);
}

__asm__(".globl _start\n_start: call add_watch");
