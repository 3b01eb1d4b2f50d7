#!/usr/bin/python3
# reproduction: bug=journal-18 set=quick expected=pass
"""Row 18 of part 3: a mapping of a read-only descriptor misses another mount's stores, and so does sendfile.

Mount 0 stores through a shared mapping. Mount 1 reads 5 s later. CONTROL=1 calls msync after the store.
"""
import mmap
import os
import sys
import time
import traceback

from harness import Cluster, get_option, write_file


def read_after_store(cluster):
    write_file(cluster.get_path(0, "table"), b"old")
    with open(cluster.get_path(0, "table"), "r+b") as writer, mmap.mmap(writer.fileno(), 3) as writer_mapping:
        writer_mapping[:] = b"new"
        if get_option("CONTROL", 0):
            writer_mapping.flush()
        time.sleep(5)
        with open(cluster.get_path(1, "table"), "rb") as reader, mmap.mmap(reader.fileno(), 3, prot=mmap.PROT_READ) as reader_mapping:
            pipe_output, pipe_input = os.pipe()
            os.sendfile(pipe_input, reader.fileno(), 0, 3)
            return {
                "mapping": reader_mapping[:].decode(),
                "sendfile": os.read(pipe_output, 3).decode(),
                "pread": os.pread(reader.fileno(), 3, 0).decode(),
            }


try:
    with Cluster(2) as cluster:
        results = read_after_store(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error!r}")
    sys.exit(2)
print(f"{results}, expected 'new'")
sys.exit(int("old" in results.values()))
