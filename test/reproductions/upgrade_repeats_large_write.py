#!/usr/bin/env python3
# reproduction: bug=handoffs-1 set=release expected=pass
"""handoffs-1, B2, E10, U2: `nelfs upgrade` during a write above 1 MiB of a 32-bit program, a coroutine or io_uring repeats that write.

Each writer empties its file, makes one write of 8 MiB, and compares the file with its buffer, in a loop.
CONTROL=1 makes no upgrade. CALLERS selects among 32-bit, coroutine, io_uring and 64-bit, which is correct.
The first upgrade is from the release's mount, unless FROM_RELEASE=0.
"""
import os
import subprocess
import time
import upgrade_from_release
from deployment import IS_CONTROL, SetupError, read_file, run_command, wait_until, write_file
from io_uring_ring import OP_WRITE, Ring, get_address

WRITE_SIZE, UPGRADE_COUNT = 8 << 20, int(os.environ.get("UPGRADE_COUNT", 10))
CALLERS = os.environ.get("CALLERS", "32-bit,coroutine,io_uring,64-bit").split(",")
# For each byte on standard input, write to descriptor 2 once, and put the result on standard output.
SOURCE = """
static unsigned buffer[WRITE_SIZE / 4];
#ifdef __i386__
static long read(int descriptor, void *data, long size) {
    long result;
    asm volatile("int $0x80" : "=a"(result) : "a"(3), "b"(descriptor), "c"(data), "d"(size) : "memory");
    return result;
}
static long write(int descriptor, void *data, long size) {
    long result;
    asm volatile("int $0x80" : "=a"(result) : "a"(4), "b"(descriptor), "c"(data), "d"(size) : "memory");
    return result;
}
#else
#include <ucontext.h>
#include <unistd.h>
#endif

void serve_requests(void) {
    for (unsigned index = 0; index < WRITE_SIZE / 4; index++) buffer[index] = index >> 18;
    for (int result; read(0, &result, 1) == 1; write(1, &result, 4)) result = write(2, buffer, WRITE_SIZE);
}

#ifndef __i386__
int main(void) {
    static char stack[1 << 16];
    ucontext_t context;
    getcontext(&context);
    context.uc_stack.ss_sp = stack, context.uc_stack.ss_size = sizeof stack, context.uc_link = 0;
    makecontext(&context, serve_requests, 0);
    if (USES_COROUTINE) setcontext(&context);
    serve_requests();
}
#endif
"""
COMPILER_OPTIONS = {
    "32-bit": ["-m32", "-nostdlib", "-static", "-fno-pie", "-Wl,-e,serve_requests"],
    "coroutine": ["-no-pie", "-DUSES_COROUTINE=1"],
    "64-bit": ["-DUSES_COROUTINE=0"],
}


def list_blocks(data):
    """Return the index in the buffer of each MiB of data."""
    return "".join(str(value) for value in data[:: 1 << 20])


def write_and_compare(worker, volume_path, caller, flags):
    path, buffer = f"{volume_path}/{worker.name}", bytearray(b"".join(bytes([index, 0, 0, 0]) * (1 << 18) for index in range(8)))
    descriptor, worker.state["failures"] = os.open(path, os.O_WRONLY | os.O_CREAT | flags), []
    if caller == "io_uring":
        ring = Ring()
    else:
        executable = f"{os.path.dirname(worker.local_directory)}/{caller}"
        program = subprocess.Popen([executable], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=descriptor, bufsize=0)
    for _ in worker.iterate(0):
        os.ftruncate(descriptor, 0)
        os.lseek(descriptor, 0, os.SEEK_SET)
        if caller == "io_uring":
            count = ring.run_request(OP_WRITE, descriptor, get_address(buffer), WRITE_SIZE, 0)
        else:
            program.stdin.write(b"1")
            count = int.from_bytes(program.stdout.read(4), "little", signed=True)
        if (data := read_file(path)) != buffer or count != WRITE_SIZE:
            worker.state["failures"].append(f"count={count} blocks={list_blocks(data)}")
    if caller != "io_uring":
        program.kill()


def main(cluster):
    cluster.binary = cluster.new_binary
    cluster.create_volumes({"plain": [0]}, server_count=1)
    cluster.binary = cluster.old_binary if os.environ.get("FROM_RELEASE") != "0" else cluster.new_binary
    workstation = cluster.add_workstation()
    cluster.binary = cluster.new_binary
    write_file(source_path := cluster.directory + "/writer.c", SOURCE.encode())
    for caller in CALLERS:
        if caller != "io_uring":
            run_command("cc", f"-DWRITE_SIZE={WRITE_SIZE}", *COMPILER_OPTIONS[caller], "-o", f"{cluster.directory}/{caller}", source_path)
    workers = {
        f"{caller} {name}": cluster.start_worker(write_and_compare, workstation, "plain", caller, flags)
        for caller in CALLERS
        for name, flags in (("write", 0), ("append", os.O_APPEND))
    }
    for _ in range(UPGRADE_COUNT):
        for worker in workers.values():
            count = worker.get_count()
            wait_until(lambda: worker.get_count() > count or worker.poll_result(), f"{worker.name} has made a write")
        if not IS_CONTROL:
            cluster.upgrade_mount(workstation)
        time.sleep(0.1)
    for worker in workers.values():
        if worker.poll_result():
            raise SetupError(f"{worker.name}: {worker.result}")
    cluster.stop_workers()
    failures = {name: worker.result["failures"] for name, worker in workers.items() if worker.result["failures"]}
    summary = {name: f"{len(results)} such as {results[0]}" for name, results in failures.items()}
    write_count = sum(worker.get_count() for worker in workers.values())
    return bool(failures), f"of {write_count} writes of the blocks 01234567, these were wrong: {summary}"


upgrade_from_release.run_reproduction(main)
