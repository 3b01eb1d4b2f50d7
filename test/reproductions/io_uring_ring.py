"""A minimal io_uring client for the reproduction scripts, with one request at a time."""
import ctypes
import mmap
import os
import struct

OP_NOP, OP_OPENAT, OP_STATX, OP_READ, OP_WRITE, OP_RENAME = 0, 18, 21, 22, 23, 35
AT_FDCWD, FILE_POSITION, ENTRY_LINK = -100, -1, 4
SYS_SETUP, SYS_ENTER, ENTRIES_OFFSET = 425, 426, 0x10000000
libc = ctypes.CDLL(None, use_errno=True)


def get_address(buffer):
    return ctypes.addressof(ctypes.c_char.from_buffer(buffer))


class Ring:
    def __init__(self, entry_count=8):
        parameters = ctypes.create_string_buffer(120)
        self.descriptor = libc.syscall(SYS_SETUP, entry_count, parameters)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        self.entry_count, self.completion_count = struct.unpack_from("2I", parameters)
        _, self.tail_offset, _, _, _, _, self.array_offset = struct.unpack_from("7I", parameters, 40)
        self.head_offset, _, _, _, _, self.completions_offset = struct.unpack_from("6I", parameters, 80)
        self.header = mmap.mmap(self.descriptor, self.array_offset + 4 * self.entry_count)
        self.entries = mmap.mmap(self.descriptor, 64 * self.entry_count, offset=ENTRIES_OFFSET)
        self.tail = self.submitted_tail = self.head = 0

    def queue_request(self, opcode, descriptor, address, length, offset, flags=0, index=None, operation_flags=0):
        """Fill the entry at index, by default the next one in turn, and put it into the index array."""
        position = self.tail % self.entry_count
        index = position if index is None else index
        struct.pack_into("BBHiqQIIQ24x", self.entries, 64 * index, opcode, flags, 0, descriptor, offset, address, length, operation_flags, self.tail)
        struct.pack_into("I", self.header, self.array_offset + 4 * position, index)
        self.tail += 1
        struct.pack_into("I", self.header, self.tail_offset, self.tail)

    def submit_requests(self, completion_count=0):
        """Submit the queued requests, and wait until completion_count results are available."""
        count, self.submitted_tail = self.tail - self.submitted_tail, self.tail
        if libc.syscall(SYS_ENTER, self.descriptor, count, completion_count, 1, None, ctypes.c_size_t(0)) != count:
            raise OSError(ctypes.get_errno(), "io_uring_enter")

    def submit_blocked_request(self, *arguments, **options):
        """Submit a request that starts only in unblock_and_wait, and return the index of its entry."""
        self.pipe, self.token = os.pipe(), bytearray(1)
        self.queue_request(OP_READ, self.pipe[0], get_address(self.token), 1, FILE_POSITION, ENTRY_LINK)
        index = self.tail % self.entry_count
        self.queue_request(*arguments, **options)
        self.submit_requests()
        return index

    def unblock_and_wait(self):
        self.submit_requests()
        os.write(self.pipe[1], b"1")
        return self.wait_for_results()

    def wait_for_results(self):
        """Submit the queued requests, and return their results."""
        results = []
        self.submit_requests(self.tail - self.head)
        for self.head in range(self.head + 1, self.tail + 1):
            results += struct.unpack_from("i", self.header, self.completions_offset + 16 * ((self.head - 1) % self.completion_count) + 8)
        struct.pack_into("I", self.header, self.head_offset, self.head)
        return results

    def run_request(self, *arguments, **options):
        self.queue_request(*arguments, **options)
        return self.wait_for_results()[0]
