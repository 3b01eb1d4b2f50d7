#!/usr/bin/python3
# reproduction: bug=permissions-26 set=quick expected=pass
"""With fs.protected_symlinks = 1, the mount refuses an inner symlink and follows a protected final one.

The mount guesses from the path argument whether a symlink is final, and a symlink outside the volume
defeats that guess. The script changes no sysctl: a private mount namespace shows the mount a file
with the value 1. CONTROL=1 passes the same paths directly, without the outside symlinks.
"""
import os
import sys
import traceback

from harness import Cluster, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1
ANN_UID, BOB_UID, RENDER_GID = 5001, 5002, 6000
PASSWD = "root:x:0:0::/:/bin/sh\nann:x:5001:5001::/:/bin/sh\nbob:x:5002:5002::/:/bin/sh\n"
GROUP = "root:x:0:\nann:x:5001:\nbob:x:5002:\nrender:x:6000:bob,ann\n"


def replace_file(path, text):
    write_file(path + ".new", text.encode())
    os.rename(path + ".new", path)


def set_credentials(uid, groups=()):
    os.setgroups(list(groups))
    os.setgid(uid)
    os.setuid(uid)


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


def create_cluster(client_count=2, server_count=1, options=()):
    """Return a Cluster with identity = "server" and its own passwd_path and group_path."""
    cluster = Cluster(client_count, server_count, options)
    cluster.passwd_path, cluster.group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
    replace_file(cluster.passwd_path, PASSWD)
    replace_file(cluster.group_path, GROUP)
    cluster.options += ["--identity", "server", "--passwd-file", cluster.passwd_path, "--group-file", cluster.group_path]
    return cluster


def run_main(main):
    """Exit with 1 if main reports the bug, with 0 if not, and with 2 after an exception."""
    try:
        has_bug, result_line = main()
    except Exception as error:
        traceback.print_exc()
        print(f"setup_failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


NAMESPACE_SCRIPT = """
    findmnt -rno TARGET,FSTYPE,SOURCE | awk '$2 ~ /^fuse/ || $3 ~ "^/dev/loop" { print $1 }' | sort -r | xargs -r umount -lcin 2>/dev/null
    setting=$(mktemp) && echo 1 >"$setting" && mount -n --bind "$setting" /proc/sys/fs/protected_symlinks && rm "$setting" || exit 2
    IS_IN_NAMESPACE=1 exec "$@"
"""


def collect_outcomes(root, outside):
    os.makedirs(root + "v2/assets")
    write_file(root + "v2/assets/model")
    for name, target in ("current", "v2"), ("output", "v2/assets/model"):  # bob's symlinks in the 1777 root
        os.symlink(target, root + name)
        os.lchown(root + name, BOB_UID, BOB_UID)
    os.makedirs(outside + "/output")
    os.symlink(root + "current/assets", outside + "/assets")
    os.symlink(root + "output", outside + "/output/latest")
    set_credentials(ANN_UID)
    paths = (root + "current/assets/model", root + "output") if IS_CONTROL else (outside + "/assets/model", outside + "/output/latest")
    return [get_outcome(lambda: open(path).close()) or "ok" for path in paths]


def main():
    os.umask(0o022)
    if "IS_IN_NAMESPACE" not in os.environ:
        os.execvp(
            "unshare", ["unshare", "--mount", "--propagation", "private", "sh", "-c", NAMESPACE_SCRIPT, "sh", sys.executable, *sys.argv]
        )
    with create_cluster(1) as cluster:
        inner, final = cluster.wait_for_result(cluster.start_child(collect_outcomes, cluster.get_path(0), cluster.local_directory))
    return (inner, final) != ("ok", "EACCES"), f"inner_symlink={inner} (expected ok) final_symlink={final} (expected EACCES)"


run_main(main)
