#!/bin/bash
# reproduction: bug=13-11 set=quick expected=pass
# inotify_add_watch needs read permission (inotify_find_inode), for which fuse_permission sends no request.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster
cat >"$work_directory/watch.py" <<'END'
import ctypes, os, select, struct, subprocess, sys
directory = sys.argv[1]
subprocess.run(["setpriv", "--reuid=2001", "--regid=2001", "--clear-groups", "mkdir", "-m", "700", directory], check=True)
libc = ctypes.CDLL(None, use_errno=True)
os.setgroups([]); os.setegid(2002); os.seteuid(2002)
descriptor = libc.inotify_init1(0)
result = libc.inotify_add_watch(descriptor, directory.encode(), 0x100)  # IN_CREATE
status = "succeeds" if result >= 0 else os.strerror(ctypes.get_errno())
os.seteuid(0); os.setegid(0)
subprocess.run(["setpriv", "--reuid=2001", "--regid=2001", "--clear-groups", "touch", directory + "/private-name"], check=True)
names = []
if select.select([descriptor], [], [], 1)[0]:
    event = os.read(descriptor, 4096)
    names.append(event[16:16 + struct.unpack("iIII", event[:16])[3]].rstrip(b"\0").decode())
print(f"bob's watch on ann's 0700 directory: {status}; names that bob received: {names}")
sys.exit(result >= 0)
END
mkdir -m 1777 "$work_directory/local"
echo -n "local disk: "; "$PYTHON" "$work_directory/watch.py" "$work_directory/local/ann"
echo -n "nelfs: "; "$PYTHON" "$work_directory/watch.py" "$mount0/ann"
