#!/usr/bin/python3
# reproduction: bug=permissions-9 set=long expected=pass
"""A restart of nslcd that takes under a second removes users' groups for 15 s.

`getent initgroups` exits with 0 and prints no group when the directory is unreachable, and the server
stores that as a fresh answer in place of the valid one. CONTROL=1 omits the restart.
"""
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback

from harness import Cluster, WORK_DIRECTORY, format_error, get_option, write_file

IS_CONTROL = get_option("CONTROL", 0) == 1
ANN_UID, BOB_UID, RENDER_GID = 5001, 5002, 6000


def get_outcome(function):
    """Return the result of function, or the errno name of its OSError."""
    try:
        return function()
    except OSError as error:
        return format_error(error)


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


class Directory:
    """A private slapd on loopback, and an nslcd in a private mount namespace. All users are in the group render."""

    SLAPD_CONFIG = (
        "include /etc/ldap/schema/core.schema\ninclude /etc/ldap/schema/cosine.schema\ninclude /etc/ldap/schema/nis.schema\n"
        "moduleload back_mdb\ndatabase mdb\ndbnosync\nmaxsize 200000000\nsuffix dc=test\nrootdn cn=admin,dc=test\nrootpw test\n"
        "index objectClass,uid,uidNumber,memberUid eq\ndirectory {}\n"
    )
    NAMESPACE_SCRIPT = """set -e
        mount -nt tmpfs none /run; mkdir /run/nslcd
        printf 'passwd: files ldap\\ngroup: files ldap\\n' >/run/nsswitch.conf
        printf 'uri %s\\nbase dc=test\\n' "$1" >/run/nslcd.conf; chmod 600 /run/nslcd.conf
        mount -n --bind /run/nsswitch.conf /etc/nsswitch.conf; mount -n --bind /run/nslcd.conf /etc/nslcd.conf
        findmnt -rno TARGET,FSTYPE,SOURCE | awk '$2 ~ /^fuse/ || $3 ~ "^/dev/loop" { print $1 }' | sort -r | xargs -r umount -lcin || true
        echo ready; exec sleep 3600"""

    def __init__(self, users):
        self.users, self.slapd, self.nslcd, self.namespace = users, None, None, None

    def __enter__(self):
        os.makedirs(WORK_DIRECTORY, exist_ok=True)
        self.path = tempfile.mkdtemp(prefix="ldap-", dir=WORK_DIRECTORY)
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.uri = f"ldap://127.0.0.1:{listener.getsockname()[1]}"
        write_file(self.path + "/slapd.conf", self.SLAPD_CONFIG.format(self.path).encode())
        ldif = "dn: dc=test\nobjectClass: domain\ndc: test\n\n" + "".join(
            f"dn: uid={name},dc=test\nobjectClass: account\nobjectClass: posixAccount\ncn: {name}\nuid: {name}\n"
            f"uidNumber: {uid}\ngidNumber: {uid}\nhomeDirectory: /\n\n"
            for name, uid in self.users.items()
        )
        ldif += f"dn: cn=render,dc=test\nobjectClass: posixGroup\ncn: render\ngidNumber: {RENDER_GID}\n" + "".join(
            f"memberUid: {name}\n" for name in self.users
        )
        try:
            subprocess.run(["slapadd", "-q", "-f", self.path + "/slapd.conf"], input=ldif, text=True, check=True, timeout=60)
            self.start_slapd()
            self.namespace = subprocess.Popen(
                ["unshare", "--mount", "--propagation", "private", "sh", "-c", self.NAMESPACE_SCRIPT, "sh", self.uri],
                stdout=subprocess.PIPE,
            )
            if self.namespace.stdout.readline() != b"ready\n":
                raise RuntimeError("the mount namespace for nslcd was not created")
            self.prefix = ["nsenter", "--mount", "--target", str(self.namespace.pid)]
            self.start_nslcd()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in filter(None, (self.slapd, self.nslcd, self.namespace)):
            process.kill()
            process.wait()
        shutil.rmtree(self.path)

    @staticmethod
    def wait_for_success(command):
        deadline = time.monotonic() + 30
        while subprocess.run(command, capture_output=True, timeout=30).returncode:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{command} still fails after 30 s")
            time.sleep(0.05)

    def start_slapd(self):
        self.slapd = subprocess.Popen(["slapd", "-d", "0", "-f", self.path + "/slapd.conf", "-h", self.uri])
        self.wait_for_success(["ldapwhoami", "-x", "-H", self.uri])

    def start_nslcd(self):
        self.nslcd = subprocess.Popen(self.prefix + ["nslcd", "--nofork"], stderr=subprocess.DEVNULL)
        self.wait_for_success(self.prefix + ["getent", "passwd", "ann"])

    def stop_nslcd(self):
        self.nslcd.terminate()
        self.nslcd.wait()

    def configure_server(self, cluster, node, getent_command):
        """Restart node with identity = "directory" and getent_command."""
        config_path = f"{cluster.directory}/{node}/config.toml"
        with open(config_path) as config_file:
            lines = [line for line in config_file if not line.startswith(("identity", "passwd_file", "group_file"))]
        write_file(config_path, f'identity = "directory"\ngetent_command = {json.dumps(getent_command)}\n{"".join(lines)}'.encode())
        cluster.send_signal(node, signal.SIGKILL)
        cluster.run_command("start", node)


USERS = {"ann": ANN_UID, **{f"user{index}": 20000 + index for index in range(199)}}


def list_denied_uids(path):
    """Return the uids in USERS for which opening path fails."""
    denied_uids = []
    os.setgroups([RENDER_GID])
    for uid in USERS.values():
        os.setegid(uid)
        os.seteuid(uid)
        if get_outcome(lambda: os.close(os.open(path, os.O_RDONLY))):
            denied_uids.append(uid)
        os.seteuid(0)
    return denied_uids


def main():
    with Directory(USERS) as directory, Cluster(1) as cluster:
        directory.configure_server(cluster, "server0", directory.prefix + ["getent"])
        path = cluster.get_path(0, "shot")
        write_file(path)
        os.chown(path, 0, RENDER_GID)
        os.chmod(path, 0o640)

        def count_denied_users():
            return len(cluster.wait_for_result(cluster.start_child(list_denied_uids, path)))

        start = time.monotonic()
        if denied_count := count_denied_users():
            raise RuntimeError(f"{denied_count} users are denied before the fault")
        if time.monotonic() - start > 8:
            raise RuntimeError("the first pass took over 8 s, so leases could expire during the check")
        time.sleep(15)  # the next call of each user starts a renewal in the background
        renewal_pass = cluster.start_child(list_denied_uids, path)
        time.sleep(0.15)
        outage_start = time.monotonic()
        if not IS_CONTROL:
            directory.stop_nslcd()
            directory.start_nslcd()
        outage_seconds = time.monotonic() - outage_start
        cluster.wait_for_result(renewal_pass)
        denied_counts = []
        for _ in range(4):
            time.sleep(2.5)
            denied_counts.append(count_denied_users())
    return (
        any(denied_counts),
        f"outage_seconds={outage_seconds:.2f} denied_user_counts={denied_counts} (2.5 s apart, after the outage) of {len(USERS)}",
    )


run_main(main)
