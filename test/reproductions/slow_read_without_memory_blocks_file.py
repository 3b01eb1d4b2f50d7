#!/usr/bin/python3
# reproduction: bug=core-5 set=long expected=append: max_ms=\d{5}
"""A slow read that exceeds half of the server's available memory keeps its file locked, so another client's calls wait.

This runs slow_client_blocks_file.py in a mount namespace whose /proc/meminfo shows 64 MiB. CONTROL=1 reads another file.
"""
import os
import sys

NAMESPACE_SCRIPT = """
    findmnt -rno TARGET,FSTYPE,SOURCE | awk '$2 ~ /^fuse/ || $3 ~ "^/dev/loop" { print $1 }' | sort -r | xargs -r umount -lcin 2>/dev/null
    meminfo=$(mktemp) && sed 's/^MemAvailable:.*/MemAvailable: 65536 kB/' /proc/meminfo >"$meminfo" || exit 2
    mount -n --bind "$meminfo" /proc/meminfo && rm "$meminfo" || exit 2
    exec "$@"
"""
script = os.path.dirname(os.path.abspath(__file__)) + "/slow_client_blocks_file.py"
os.execvp("unshare", ["unshare", "--mount", "--propagation", "private", "sh", "-c", NAMESPACE_SCRIPT, "sh", sys.executable, script, *sys.argv[1:]])
