#!/usr/bin/python3
# reproduction: bug=journal-1 set=quick expected=pass
"""Rows 1 and 12 of part 3: appends from a caller whose system call the mount does not decode overwrite or interleave.

Two mounts append fixed-size records to one file. CALL=rwf_append (row 1): pwritev2(RWF_APPEND) without O_APPEND.
CALL=writev (row 12): writev of 1,000 one-byte buffers with O_APPEND. CALLER=32bit is a 32-bit program;
CALLER=coroutine is a 64-bit non-PIE program on a makecontext stack from malloc. CONTROL=1: an ordinary 64-bit program.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option, write_file

CALL, CALLER = get_option("CALL", "rwf_append"), "64bit" if get_option("CONTROL", 0) else get_option("CALLER", "coroutine")
RECORD_COUNT, RECORD_SIZE = 200, 1000
SOURCE = r"""
struct buffer { char *base; unsigned long size; };
static struct buffer buffers[RECORD_SIZE];
static char record[RECORD_SIZE];
static int exit_status;
#ifdef __i386__
static long write_vector(long count, long flags) {
    long result;
    __asm__ volatile("push %%ebp; mov %%eax, %%ebp; mov $379, %%eax; int $0x80; pop %%ebp"
                     : "=a"(result) : "a"(flags), "b"(1), "c"(buffers), "d"(count), "S"(-1), "D"(-1) : "memory");
    return result;
}
#else
#include <stdlib.h>
#include <ucontext.h>
#include <unistd.h>
static long write_vector(long count, long flags) { return syscall(328, 1L, buffers, count, -1L, 0L, flags); }
#endif
static void append_records(void) {
    for (int index = 0; index < RECORD_SIZE; index++) {
        record[index] = LETTER;
        buffers[index] = (struct buffer){record + index, IS_RWF_APPEND ? RECORD_SIZE : 1};
    }
    for (int index = 0; index < RECORD_COUNT; index++)
        exit_status |= write_vector(IS_RWF_APPEND ? 1 : RECORD_SIZE, IS_RWF_APPEND ? 0x10 : 0) != RECORD_SIZE;
}
#ifdef __i386__
void _start(void) { append_records(); __asm__ volatile("int $0x80" : : "a"(1), "b"(exit_status)); }
#else
int main(void) {
    static ucontext_t caller, coroutine;
    getcontext(&coroutine);
    coroutine.uc_stack = (stack_t){.ss_sp = malloc(65536), .ss_size = 65536};
    coroutine.uc_link = &caller;
    makecontext(&coroutine, append_records, 0);
    if (IS_COROUTINE) swapcontext(&caller, &coroutine); else append_records();
    return exit_status;
}
#endif
"""


def build_program(path, letter):
    definitions = {
        "RECORD_SIZE": RECORD_SIZE,
        "RECORD_COUNT": RECORD_COUNT,
        "LETTER": ord(letter),
        "IS_RWF_APPEND": int(CALL == "rwf_append"),
        "IS_COROUTINE": int(CALLER == "coroutine"),
    }
    options = ["-m32", "-nostdlib", "-static"] if CALLER == "32bit" else []
    subprocess.run(
        ["gcc", "-xc", "-", "-o", path, "-fno-pie", "-no-pie", *options, *(f"-D{name}={value}" for name, value in definitions.items())],
        input=SOURCE,
        text=True,
        check=True,
    )
    return path


def run_appenders(cluster):
    write_file(cluster.get_path(0, "log"))
    programs = [build_program(f"{cluster.local_directory}/append-{letter}", letter) for letter in "ab"]
    descriptors = [
        os.open(cluster.get_path(index, "log"), os.O_WRONLY | (0 if CALL == "rwf_append" else os.O_APPEND)) for index in range(2)
    ]
    processes = [subprocess.Popen([program], stdout=descriptor) for program, descriptor in zip(programs, descriptors)]
    statuses = [process.wait(120) for process in processes]
    assert statuses == [0, 0], f"the appenders exited with {statuses}"
    for descriptor in descriptors:
        os.close(descriptor)
    with open(cluster.get_path(0, "log"), "rb") as log:
        return log.read()


try:
    with Cluster(2) as cluster:
        content = run_appenders(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
intact_count = sum(len(set(content[offset : offset + RECORD_SIZE])) == 1 for offset in range(0, len(content), RECORD_SIZE))
print(f"call={CALL} caller={CALLER} intact_record_count={intact_count} of {2 * RECORD_COUNT} acknowledged; size={len(content)}")
sys.exit(int(intact_count != 2 * RECORD_COUNT))
