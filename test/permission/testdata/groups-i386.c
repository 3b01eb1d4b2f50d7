// Usage: groups-i386 PATH
// Opens PATH as USER_ID with the group GROUP_ID, drops that by each 32-bit setgroups, and opens it again.
// Exits with 0 if exactly the opens with the group succeed. It needs no 32-bit C library.
enum { SYS_EXIT = 1, SYS_OPEN = 5, SYS_SETGROUPS = 81, SYS_SETGROUPS32 = 206, SYS_SETFSUID32 = 215, SYS_SETFSGID32 = 216, EACCES = 13 };

static int make_system_call(int number, int first, int second) {
	int result;
	__asm__ volatile("int $0x80" : "=a"(result) : "a"(number), "b"(first), "c"(second) : "memory");
	return result;
}

static int is_group_dropped(const char *path, int setgroups_number) {
	static const int group = GROUP_ID;
	make_system_call(SYS_SETGROUPS32, 1, (int)&group);
	int first_result = make_system_call(SYS_OPEN, (int)path, 0);
	make_system_call(setgroups_number, 0, 0);
	return first_result >= 0 && make_system_call(SYS_OPEN, (int)path, 0) == -EACCES;
}

// The arguments are the top of the initial stack.
void check_groups(int argument_count, const char *program, const char *path) {
	make_system_call(SYS_SETFSGID32, USER_ID, 0);
	make_system_call(SYS_SETFSUID32, USER_ID, 0);
	make_system_call(SYS_EXIT, !is_group_dropped(path, SYS_SETGROUPS) || !is_group_dropped(path, SYS_SETGROUPS32), 0);
}

__asm__(".globl _start\n_start: call check_groups");
