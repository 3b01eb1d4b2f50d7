#!/usr/bin/python3
# reproduction: bug=13-13 set=quick expected=pass
"""Lines that glibc tolerates in passwd and group files, and their effect on an unrelated user."""
import os
import sys

from harness import Cluster, format_error, write_file

PASSWD = "root:x:0:0:root:/root:/bin/bash\nann:x:5001:5001:Ann:/home/ann:/bin/sh\nbob:x:5002:5002:Bob:/home/bob:/bin/sh\n"
GROUP = "root:x:0:\nann:x:5001:\nbob:x:5002:\nrender:x:6000:bob,ann\n"
CASES = {
    "reference": (PASSWD, GROUP),
    "NIS compat line +:::::: in passwd": (PASSWD + "+::::::\n", GROUP),
    "NIS compat line +::: in group": (PASSWD, GROUP + "+:::\n"),
    "netgroup line +@render in passwd": (PASSWD + "+@render\n", GROUP),
    "group line without its last colon": (PASSWD, GROUP + "fx:x:6001\n"),
    "passwd line without a shell field": (PASSWD + "eve:x:5003:5003:Eve:/home/eve\n", GROUP),
    "colon in another user's comment": (PASSWD + "eve:x:5003:5003:Dept: FX:/home/eve:/bin/sh\n", GROUP),
    "group file without a final newline": (PASSWD, GROUP + "fx:x:6001:bob"),
    "nfsnobody with uid -2": (PASSWD + "nfsnobody:x:-2:-2::/:/bin/false\n", GROUP),
    "Latin-1 comment": (PASSWD + "eve:x:5003:5003:\udce9ve:/home/eve:/bin/sh\n", GROUP),
    "group split over two lines": (PASSWD, GROUP.replace("bob,ann", "bob\nrender:x:6000:ann")),
}


def replace_file(path, text):
    write_file(path + ".new", text.encode(errors="surrogateescape"))
    os.rename(path + ".new", path)


def read_as_ann(path):
    os.setgroups([6000])
    os.setgid(5001)
    os.setuid(5001)
    try:
        return open(path).read()
    except OSError as error:
        return format_error(error)


cluster = Cluster(1)
passwd_path, group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
replace_file(passwd_path, PASSWD)
replace_file(group_path, GROUP)
cluster.options += ["--identity", "server", "--passwd-file", passwd_path, "--group-file", group_path]
failure_count = 0
with cluster:
    path = cluster.get_path(0, "shot")
    write_file(path, b"ok")
    os.chown(path, 0, 6000)
    os.chmod(path, 0o640)
    for name, (passwd, group) in CASES.items():
        replace_file(passwd_path, passwd)
        replace_file(group_path, group)
        result = cluster.wait_for_result(cluster.start_child(read_as_ann, path))
        failure_count += result != "ok"
        status = cluster.run_admin("status")
        print(f"{name}: {result}; nelfs status exits {status.returncode}")
        if name.startswith("NIS compat line +::::::"):
            print(status.stdout, cluster.run_admin("doctor").stdout)
print(f"lockout_count={failure_count} of {len(CASES) - 1}")
sys.exit(failure_count > 0)
