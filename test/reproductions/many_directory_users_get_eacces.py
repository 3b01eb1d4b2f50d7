#!/usr/bin/python3
# reproduction: bug=permissions-24 set=long expected=pass
"""With a healthy directory and the documented 80 ms for each query, 2,000 active users get EACCES.

Renewals queue for 16 processes, and their 10 s timeout includes that wait, so a full queue kills
each query soon after it starts. CONTROL=1 uses 1,000 users, which the 16 processes can renew.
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


USER_COUNT = 1000 if IS_CONTROL else get_option("USER_COUNT", 2000)
USERS = {"ann": ANN_UID, **{f"user{index}": 20000 + index for index in range(USER_COUNT - 1)}}
WORKER_COUNT, DURATION_SECONDS, PASS_SECONDS = 200, get_option("DURATION_SECONDS", 100), 5


def open_as_users(path, uids):
    """Open path as each of uids every PASS_SECONDS. Return the call count and the failures."""
    os.setgroups([RENDER_GID])
    call_count, failures, start = 0, [], time.monotonic()
    while time.monotonic() < start + DURATION_SECONDS:
        uid = uids[call_count % len(uids)]
        os.setegid(uid)
        os.seteuid(uid)
        if error := get_outcome(lambda: os.close(os.open(path, os.O_RDONLY))):
            failures.append((round(time.monotonic() - start), error))
        os.seteuid(0)
        call_count += 1
        time.sleep(PASS_SECONDS / len(uids))
    return call_count, failures


def main():
    with Directory(USERS) as directory, Cluster(1) as cluster:
        # The delay stands for the SSSD script of docs/reference/security.md, which "takes about 80 ms a run".
        directory.configure_server(cluster, "server0", directory.prefix + ["sh", "-c", 'sleep 0.075; exec getent "$@"', "sh"])
        path = cluster.get_path(0, "shot")
        write_file(path)
        os.chown(path, 0, RENDER_GID)
        os.chmod(path, 0o640)
        uids = list(USERS.values())
        workers = [cluster.start_child(open_as_users, path, uids[index::WORKER_COUNT]) for index in range(WORKER_COUNT)]
        longest_query_seconds, end = 0, time.monotonic() + DURATION_SECONDS
        while (start := time.monotonic()) < end:
            subprocess.run(directory.prefix + ["getent", "passwd", "ann"], capture_output=True, check=True, timeout=30)
            longest_query_seconds = max(longest_query_seconds, time.monotonic() - start)
            time.sleep(1)
        results = [cluster.wait_for_result(worker) for worker in workers]
    failures = sorted(failure for _, worker_failures in results for failure in worker_failures)
    print(f"longest direct query of the directory: {longest_query_seconds:.2f} s; first failure (second, errno): {failures[:1]}")
    return bool(failures), f"user_count={USER_COUNT} failed_call_count={len(failures)} of {sum(count for count, _ in results)}"


run_main(main)
