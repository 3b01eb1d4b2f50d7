#!/usr/bin/python3
# reproduction: bug=permissions-10 set=long expected=pass
"""`nelfs identity revoke` prints "enforced" for a server that still lists the membership.

The server confirms whenever it cannot read its user database, and grants the access again as soon as it
can. The cases are a group file without a final newline, and a stopped nslcd. CONTROL=1 omits both faults.
"""
import json
import multiprocessing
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
PASSWD = "root:x:0:0::/:/bin/sh\nann:x:5001:5001::/:/bin/sh\nbob:x:5002:5002::/:/bin/sh\n"
GROUP = "root:x:0:\nann:x:5001:\nbob:x:5002:\nrender:x:6000:bob,ann\n"


def replace_file(path, text):
    write_file(path + ".new", text.encode())
    os.rename(path + ".new", path)


def set_credentials(uid, groups=()):
    os.setgroups(list(groups))
    os.setgid(uid)
    os.setuid(uid)


def create_cluster(client_count=2, server_count=1, options=()):
    """Return a Cluster with identity = "server" and its own passwd_path and group_path."""
    cluster = Cluster(client_count, server_count, options)
    cluster.passwd_path, cluster.group_path = cluster.local_directory + "/passwd", cluster.local_directory + "/group"
    replace_file(cluster.passwd_path, PASSWD)
    replace_file(cluster.group_path, GROUP)
    cluster.options += ["--identity", "server", "--passwd-file", cluster.passwd_path, "--group-file", cluster.group_path]
    return cluster


class UserProcess:
    """A child process with the credentials uid and groups, which evaluates Python statements."""

    def __init__(self, cluster, uid, groups=()):
        self.connection, child_connection = multiprocessing.Pipe()
        cluster.start_child(self.serve_requests, child_connection, uid, groups)

    @staticmethod
    def serve_requests(connection, uid, groups):
        set_credentials(uid, groups)
        scope = dict(globals())
        while True:
            scope["result"] = None
            try:
                exec(connection.recv(), scope)
            except OSError as error:
                scope["result"] = format_error(error)
            except Exception as error:
                scope["result"] = repr(error)
            connection.send(scope["result"])

    def execute(self, statements):
        """Return the variable result of statements, or the name of their error."""
        self.connection.send(statements)
        if not self.connection.poll(60):
            raise TimeoutError(f"no result within 60 s for {statements!r}")
        return self.connection.recv()

    def prepare(self, statements):
        if (error := self.execute(statements)) is not None:
            raise RuntimeError(f"{statements!r} failed: {error}")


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


def is_falsely_confirmed(cluster, start_fault, end_fault):
    """Return whether ann has access after the command has confirmed a revocation that was never made."""
    path = cluster.get_path(0, "shot")
    write_file(path, b"readable")
    os.chown(path, 0, RENDER_GID)
    os.chmod(path, 0o640)
    if not IS_CONTROL:
        start_fault()
    command = cluster.run_admin("identity", "revoke", str(ANN_UID), str(RENDER_GID))
    if not IS_CONTROL:
        end_fault()
    time.sleep(1.5)
    outcome = UserProcess(cluster, ANN_UID, [RENDER_GID]).execute(f"result = open({path!r}).read()")
    print(f"exit status {command.returncode}, output {(command.stdout + command.stderr).strip()[-150:]!r}; ann's read: {outcome}")
    return command.returncode == 0 and outcome == "readable"


def main():
    with create_cluster(1) as cluster:
        with_files = is_falsely_confirmed(
            cluster,
            lambda: replace_file(cluster.group_path, GROUP + "fx:x:6001:bob"),
            lambda: replace_file(cluster.group_path, GROUP + "fx:x:6001:bob\n"),
        )
    with Directory({"ann": ANN_UID}) as directory, Cluster(1) as cluster:
        directory.configure_server(cluster, "server0", directory.prefix + ["getent"])
        with_directory = is_falsely_confirmed(cluster, directory.stop_nslcd, directory.start_nslcd)
    return with_files or with_directory, f"falsely_confirmed: server={with_files} directory={with_directory}"


if __name__ == "__main__":
    run_main(main)
