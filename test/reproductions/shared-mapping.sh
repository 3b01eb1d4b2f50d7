#!/bin/bash
# reproduction: bug=13-16 set=6.1 expected=failed cases: 3 of 4
# Before Linux 6.6, fuse_file_mmap refuses MAP_SHARED on a FOPEN_DIRECT_IO file. Run it through scripts/with-kernel.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
"$nelfs_binary" doctor --config "$cluster_directory/client0/config.toml" 2>&1 | grep -i -A1 'Linux '
"$PYTHON" - "$mount0" <<'END'
import mmap, os, sqlite3, sys
os.chdir(sys.argv[1])
with open("data", "wb") as file:
    file.write(b"x" * 8192)
def map_file(mode, access):
    with open("data", mode) as file:
        mmap.mmap(file.fileno(), 0, access=access)[0]
def write_wal_database():
    connection = sqlite3.connect("database")
    connection.execute("pragma journal_mode=wal")
    connection.execute("create table rows (value)")
cases = {
    "MAP_PRIVATE": lambda: map_file("rb", mmap.ACCESS_COPY),
    "read-only MAP_SHARED": lambda: map_file("rb", mmap.ACCESS_READ),
    "writable MAP_SHARED": lambda: map_file("r+b", mmap.ACCESS_WRITE),
    "SQLite in WAL mode": write_wal_database,
}
failure_count = 0
for name, action in cases.items():
    try:
        action()
        print(f"{name}: ok")
    except Exception as error:
        print(f"{name}: {error}")
        failure_count += 1
print(f"failed cases: {failure_count} of {len(cases)}")
sys.exit(failure_count != 0)
END
