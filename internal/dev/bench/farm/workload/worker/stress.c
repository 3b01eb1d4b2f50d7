// The steps of the stress phases. The benchmark compiles this file as a continuation of worker.c.
//
//   browse DIRECTORY WORKER NANOSECONDS PERCENT   reads hot files, and appends to one in PERCENT of its operations
//   revoke FILE NOTICE NANOSECONDS IS_REVOKED     opens FILE, which a revoked user may not do once the local file NOTICE exists
//   log FILE WORKER NANOSECONDS                   appends records to FILE
//   lock FILE WORKER NANOSECONDS                  writes records at the end of FILE, under a lock and without O_APPEND
//   directory DIRECTORY WORKER NANOSECONDS        creates names, and renames each to a record
//   open DIRECTORY WORKER COUNT                   opens COUNT files, and one that it unlinks
//   reread WORKER                                 reads and closes those
// A record has a worker, a sequence number and a kind. The last record of a step shows how many there must be.

enum { RECORD_SIZE = 20, HOT_FILE_BITS = 8, INITIAL_SIZE = 200 * RECORD_SIZE, MAX_OPEN_COUNT = 10000 };
enum { KIND_INITIAL = 'i', KIND_MIDDLE = 'm', KIND_LAST = 'z' };

// format_record returns a buffer that the next call overwrites.
static const char *format_record(long worker, long sequence, int kind) {
	static char record[64];
	snprintf(record, sizeof record, "%08ld.%08ld.%c\n", worker, sequence, kind);
	return record;
}

static int get_kind(int64_t end) { return read_clock() < end ? KIND_MIDDLE : KIND_LAST; }

static void close_file(const char *path, int descriptor) {
	if (close(descriptor) != 0)
		err(1, "close %s", path);
}

// draw_hot_file returns an index from 1, whose probability is about inversely proportional to it.
static long draw_hot_file(void) {
	long first = 1L << lrand48() % HOT_FILE_BITS;
	return first + lrand48() % first;
}

// advance_size requires that a file is at least as large as an earlier call has shown.
static void advance_size(const char *path, off_t *known_size, off_t size) {
	if (size < *known_size || size < INITIAL_SIZE || size % RECORD_SIZE != 0)
		errx(1, "%s has size %jd, after an earlier call has shown %jd", path, (intmax_t)size, (intmax_t)*known_size);
	*known_size = size;
}

// read_hot_file checks the records before end.
static void read_hot_file(const char *path, long index, off_t end) {
	char data[INITIAL_SIZE];
	off_t start = end > INITIAL_SIZE ? end - INITIAL_SIZE : 0;
	int descriptor = (int)TIME_CALL("open", path, open(path, O_RDONLY));
	if (TIME_CALL("read", path, pread(descriptor, data, INITIAL_SIZE, start)) != INITIAL_SIZE)
		errx(1, "short read of %s at offset %jd", path, (intmax_t)start);
	const char *initial = format_record(index, 0, KIND_INITIAL);
	for (off_t offset = 0; offset < INITIAL_SIZE; offset += RECORD_SIZE)
		if (start + offset < INITIAL_SIZE ? memcmp(data + offset, initial, RECORD_SIZE) != 0 : data[offset + RECORD_SIZE - 1] != '\n')
			errx(1, "%s has a damaged record at offset %jd", path, (intmax_t)(start + offset));
	close_file(path, descriptor);
}

static void browse_files(const char *directory, long worker, int64_t end, long mutation_percent) {
	static off_t known_sizes[1 << HOT_FILE_BITS];
	srand48(worker + end);
	for (long sequence = 0, kind = KIND_MIDDLE; kind != KIND_LAST;) {
		char path[PATH_MAX];
		long index = draw_hot_file();
		snprintf(path, sizeof path, "%s/%ld", directory, index);
		kind = get_kind(end);
		if (mutation_percent > 0 && (kind == KIND_LAST || lrand48() % 100 < mutation_percent)) {
			int descriptor = (int)TIME_CALL("open(O_APPEND)", path, open(path, O_WRONLY | O_APPEND));
			write_all("append", path, descriptor, format_record(worker, sequence++, (int)kind), RECORD_SIZE);
			advance_size(path, &known_sizes[index], lseek(descriptor, 0, SEEK_CUR));
			close_file(path, descriptor);
		} else if (lrand48() % 4 == 0) {
			read_hot_file(path, index, known_sizes[index]);
		} else {
			struct stat attributes;
			TIME_CALL("stat", path, stat(path, &attributes));
			advance_size(path, &known_sizes[index], attributes.st_size);
		}
	}
}

// check_access reports a call that began at call_start. must_deny is from before that, and may_deny holds for a revoked user.
static int check_access(const char *path, long result, int may_deny, int must_deny) {
	if (result >= 0 && must_deny)
		errx(1, "a call on %s has succeeded after the revocation", path);
	if (result < 0 && !(may_deny && errno == EACCES))
		err(1, "access %s", path);
	finish_call(result < 0 ? "denied" : "allowed", path, call_start, 0, 0);
	return result < 0;
}

// probe_revocation opens path, and reads it through a descriptor from before the revocation, until end and at least once after the notice.
static void probe_revocation(const char *path, const char *notice_path, int64_t end, int is_revoked) {
	call_start = read_clock();
	int early = open(path, O_RDONLY), is_denied = check_access(path, early, is_revoked, 0);
	for (int has_notice = 0; !has_notice || read_clock() < end;) {
		char byte;
		has_notice = access(notice_path, F_OK) == 0;
		call_start = read_clock();
		int descriptor = open(path, O_RDONLY);
		if (!(is_denied = check_access(path, descriptor, is_revoked, is_denied || (is_revoked && has_notice))))
			close_file(path, descriptor);
		call_start = read_clock();
		if (early >= 0)
			is_denied = check_access(path, pread(early, &byte, 1, 0), is_revoked, is_denied);
	}
	if (early >= 0)
		close_file(path, early);
}

static void write_records(const char *path, long worker, int64_t end, int takes_lock) {
	int descriptor = (int)TIME_CALL("open", path, open(path, O_WRONLY | (takes_lock ? 0 : O_APPEND)));
	for (long sequence = 0, kind = KIND_MIDDLE; kind != KIND_LAST; sequence++) {
		if (takes_lock) {
			TIME_CALL("lock", path, flock(descriptor, LOCK_EX));
			TIME_CALL("lseek", path, lseek(descriptor, 0, SEEK_END));
		}
		kind = get_kind(end);
		write_all(takes_lock ? "write" : "append", path, descriptor, format_record(worker, sequence, (int)kind), RECORD_SIZE);
		if (takes_lock)
			TIME_CALL("unlock", path, flock(descriptor, LOCK_UN));
	}
	TIME_CALL("close", path, close(descriptor));
}

static void create_names(const char *directory, long worker, int64_t end) {
	char temporary_path[PATH_MAX], path[PATH_MAX];
	snprintf(temporary_path, sizeof temporary_path, "%s/%ld.tmp", directory, worker);
	for (long sequence = 0, kind = KIND_MIDDLE; kind != KIND_LAST; sequence++) {
		close_file(temporary_path, (int)TIME_CALL("create", temporary_path, open(temporary_path, O_WRONLY | O_CREAT | O_EXCL, 0644)));
		kind = get_kind(end);
		snprintf(path, sizeof path, "%s/%.*s", directory, RECORD_SIZE - 1, format_record(worker, sequence, (int)kind));
		TIME_CALL("rename", path, renameat2(AT_FDCWD, temporary_path, AT_FDCWD, path, RENAME_NOREPLACE));
	}
}

// open_descriptors has open_count files of the inputs, and then the unlinked one.
static int open_descriptors[MAX_OPEN_COUNT + 1];
static long open_count;

static void open_files(const char *directory, long worker, long count) {
	char path[PATH_MAX];
	if (setrlimit(RLIMIT_NOFILE, &(struct rlimit){(rlim_t)count + 64, (rlim_t)count + 64}) != 0)
		err(1, "set the descriptor limit for %ld files", count);
	for (open_count = 0; open_count < count; open_count++) {
		snprintf(path, sizeof path, "%s/%ld", directory, open_count);
		open_descriptors[open_count] = (int)TIME_CALL("open", path, open(path, O_RDONLY | O_CLOEXEC));
	}
	snprintf(path, sizeof path, "%s/unlinked%ld", directory, worker);
	open_descriptors[count] = (int)TIME_CALL("create", path, open(path, O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0644));
	write_all("write", path, open_descriptors[count], format_record(worker, 0, KIND_LAST), RECORD_SIZE);
	TIME_CALL("unlink", path, unlink(path));
}

static void reread_files(long worker) {
	for (long index = 0; index <= open_count; index++) {
		char data[RECORD_SIZE + 1];
		const char *expected = index < open_count ? format_record(index, 0, KIND_INITIAL) : format_record(worker, 0, KIND_LAST);
		if (TIME_CALL("read", "an open file", pread(open_descriptors[index], data, sizeof data, 0)) != RECORD_SIZE || memcmp(data, expected, RECORD_SIZE) != 0)
			errx(1, "open file %ld does not have the record %s", index, expected);
		close_file("an open file", open_descriptors[index]);
	}
}

static void run_stress_step(char **words) {
	if (strcmp(words[0], "reread") == 0) {
		reread_files(atol(words[1]));
	} else if (strcmp(words[0], "open") == 0) {
		open_files(words[1], atol(words[2]), atol(words[3]));
	} else if (strcmp(words[0], "browse") == 0) {
		browse_files(words[1], atol(words[2]), read_clock() + atoll(words[3]), atol(words[4]));
	} else if (strcmp(words[0], "revoke") == 0) {
		probe_revocation(words[1], words[2], read_clock() + atoll(words[3]), strcmp(words[4], "true") == 0);
	} else if (strcmp(words[0], "directory") == 0) {
		create_names(words[1], atol(words[2]), read_clock() + atoll(words[3]));
	} else {
		write_records(words[1], atol(words[2]), read_clock() + atoll(words[3]), strcmp(words[0], "lock") == 0);
	}
}
