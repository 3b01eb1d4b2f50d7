#!/bin/bash
# reproduction: bug=13-2 set=long expected=pass
# On XFS, syncfs flushes the device only through a log force, which does nothing if the XFS log is clean.
# The server then writes its "synced" record while the overwritten data is in the device's volatile cache.
# FILE_SYSTEM=ext4 is the control.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster --file-system "${FILE_SYSTEM:-xfs}"
disk_directory=$cluster_directory/server0/disk
device=$(basename "$(findmnt -n -o SOURCE "$disk_directory")")
"$PYTHON" - "$mount0/data" "$disk_directory" "/sys/block/$device/stat" <<'END'
import os, sys, time
path, disk_directory, statistics_path = sys.argv[1:]
statistics = os.open(statistics_path, os.O_RDONLY)
def read_counters():
    fields = os.pread(statistics, 4096, 0).split()
    return int(fields[6]) // 2, int(fields[15])  # KiB written, flush count
size = 128 << 10
descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
os.pwrite(descriptor, b"a" * size, 0)
os.fsync(descriptor)
time.sleep(8)  # The tree's sync allocates the blocks.
os.pwrite(descriptor, b"b" * size, 0)
os.fsync(descriptor)
time.sleep(3.5)
# Any fsync on this file system forces its log, as xfs_log_worker does every 30 s.
other = os.open(disk_directory + "/other", os.O_WRONLY | os.O_CREAT)
os.fsync(other)
events, start, previous = [], time.monotonic(), read_counters()
while time.monotonic() - start < 3:
    if (current := read_counters()) != previous:
        events.append((time.monotonic() - start, current[0] - previous[0], current[1] - previous[1]))
        previous = current
    time.sleep(0.0002)
for moment, written_size, flush_count in events:
    print(f"{moment:.4f} s: {written_size} KiB written, {flush_count} flushes")
# The last flush is the fdatasync that follows the write of the "synced" record.
flush_count = sum(event[2] for event in events) - 1
print(f"device flushes between the data's writeback and the log record that declares it durable: {flush_count}")
sys.exit(flush_count < 1)
END
