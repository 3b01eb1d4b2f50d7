#!/bin/bash
# reproduction: bug=13-10 set=quick expected=pass
# An abstract socket is scoped by the network namespace alone, and the mount checks only the peer's uid. So uid 0
# without capabilities in another mount namespace (a container with the host's network) passes the guard.
# This sends `remount` to this script's own mount; `upgrade` has the same guard.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
timeout 20 unshare --mount setpriv --bounding-set=-all --inh-caps=-all --no-new-privs \
    "$PYTHON" - "$cluster_directory/mnt/client0" "$(cat "$cluster_directory/client0/pid")" <<'END'
import hashlib, socket, struct, sys
mountpoint, mount_pid = sys.argv[1], int(sys.argv[2])
print(*[line.strip() for line in open("/proc/self/status") if line.startswith("CapEff")])
connection = socket.socket(socket.AF_UNIX)
connection.connect("\0nelfs/mount/" + hashlib.sha256(mountpoint.encode()).hexdigest()[:16] + "/0")
assert struct.unpack("3i", connection.getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0] == mount_pid
connection.sendall(b'{"operation": "remount", "flags": 1}\n')
print("reply:", connection.recv(4096).decode().strip())
END
accepted_count=$(findmnt -n -o VFS-OPTIONS "$mount0" | grep -c '^ro')
echo "requests accepted from a process without capabilities in another mount namespace: $accepted_count of 1"
[ "$accepted_count" = 0 ]
