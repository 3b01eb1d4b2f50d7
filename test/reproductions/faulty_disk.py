"""Read errors for one server's loop image in a Deployment, by byte range.

A child process serves the image file through FUSE, below the loop device, and answers selected reads with EIO.
"""
import ctypes
import errno
import mmap
import os
import re
import struct

from deployment import SetupError, run_command

GETATTR, OPEN, READ, WRITE, RELEASE, FSYNC, FLUSH, INIT, FORGET, INTERRUPT, BATCH_FORGET = 3, 14, 15, 16, 18, 20, 25, 26, 2, 36, 42
MAX_WRITE_SIZE, FOPEN_DIRECT_IO, FUSE_BIG_WRITES = 128 << 10, 1, 1 << 5
START, END, REMAINING_COUNT, FAILED_COUNT, READ_COUNT, SKIPPED_COUNT, LAST_OFFSET = range(7)


class FaultyDisk:
    """Remounts the disk of server, which must be stopped."""

    def __init__(self, server):
        self.server, self.state = server, memoryview(mmap.mmap(-1, 4096)).cast("q")
        server.unmount_disk()
        image, device = os.open(server.image, os.O_RDWR), os.open("/dev/fuse", os.O_RDWR)
        options = f"fd={device},rootmode=100000,user_id=0,group_id=0,allow_other".encode()
        if ctypes.CDLL(None, use_errno=True).mount(b"faulty", server.image.encode(), b"fuse", 0, options):
            raise OSError(ctypes.get_errno(), "mount of the FUSE image")
        if os.fork() == 0:
            try:
                for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - {image, device, 2}:
                    os.closerange(descriptor, descriptor + 1)
                self.serve_requests(image, device)
            finally:
                os._exit(0)
        os.close(image)
        os.close(device)
        server.mount_disk()

    def fail_reads(self, start, end, count=1 << 62, skipped_count=0):
        """Of the reads that overlap the range from start to end, pass skipped_count and then fail count."""
        self.state[REMAINING_COUNT] = 0
        self.state[START], self.state[END], self.state[FAILED_COUNT], self.state[SKIPPED_COUNT] = start, end, 0, skipped_count
        self.state[REMAINING_COUNT] = count

    def end_failures(self):
        """Return the number of reads that have failed."""
        self.state[REMAINING_COUNT] = 0
        return self.state[FAILED_COUNT]

    def find_inode(self, inode):
        """Return the byte range of the inode with that number. The file system must be unmounted."""
        if self.server.deployment.file_system == "ext4":
            output = run_command("debugfs", "-c", "-R", f"imap <{inode}>", self.server.image).stdout
            match = re.search(r"located at block (\d+), offset (0x[0-9a-f]+)", output)
            start = match and int(match[1]) * 4096 + int(match[2], 16)
        else:
            output = run_command("xfs_db", "-r", "-f", "-c", f"convert inode {inode} byte", self.server.image).stdout
            match = re.search(r"\((\d+)\)", output)
            start = match and int(match[1])
        if not match:
            raise SetupError(f"cannot locate inode {inode}: {output}")
        return start, start + 256

    def is_failing(self, offset, size):
        state = self.state
        state[READ_COUNT] += 1
        if state[REMAINING_COUNT] <= 0 or offset >= state[END] or offset + size <= state[START]:
            return False
        if state[SKIPPED_COUNT] > 0:
            state[SKIPPED_COUNT] -= 1
            return False
        state[REMAINING_COUNT], state[FAILED_COUNT], state[LAST_OFFSET] = state[REMAINING_COUNT] - 1, state[FAILED_COUNT] + 1, offset
        return True

    def serve_requests(self, image, device):
        image_size = os.fstat(image).st_size
        while True:
            request = os.read(device, MAX_WRITE_SIZE + 8192)
            _, opcode, unique = struct.unpack_from("IIQ", request)
            error, reply = 0, b""
            if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
                continue
            if opcode == INIT:
                reply = struct.pack("IIIIHHII36x", 7, 31, 0, FUSE_BIG_WRITES, 16, 12, MAX_WRITE_SIZE, 1)
            elif opcode == GETATTR:
                reply = struct.pack(
                    "QII6Q10I", 3600, 0, 0, 1, image_size, image_size // 512, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, 4096, 0
                )
            elif opcode == OPEN:
                reply = struct.pack("QII", 0, FOPEN_DIRECT_IO, 0)
            elif opcode in (READ, WRITE):
                _, offset, size = struct.unpack_from("QQI", request, 40)
                if opcode == WRITE:
                    reply = struct.pack("II", os.pwrite(image, request[80 : 80 + size], offset), 0)
                elif self.is_failing(offset, size):
                    error = errno.EIO
                else:
                    reply = os.pread(image, size, offset)
            elif opcode not in (RELEASE, FSYNC, FLUSH):
                error = errno.ENOSYS
            os.write(device, struct.pack("IiQ", 16 + len(reply), -error, unique) + reply)
