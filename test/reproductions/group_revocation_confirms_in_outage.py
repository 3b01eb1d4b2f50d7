#!/usr/bin/env python3
# reproduction: bug=stops-1 set=long expected='local_group': 1, 'local_user': 1, 'high_minimum_uid': 0
"""`nelfs identity revoke USER GROUP` prints "enforced" while LDAP is down, and the membership returns with LDAP.

LDAP lists the user as a member of the group render throughout, so the command must never succeed. Cases:
  local_group       The user is in LDAP, and /etc/group also defines render, without members.
  local_user        The user is in /etc/passwd, and render is only in LDAP.
  high_minimum_uid  `revoke USER` without a group. nslcd.conf has `nss_min_uid 100000`, which exceeds both probed uids.
CONTROL=1 has the user and the group only in LDAP, and the same outage. CASES selects cases.
"""
import os
import subprocess

from deployment import IS_CONTROL, Server, log, run_command, run_script, wait_until, write_file

ANN_UID, RENDER_GID, LDAP_URI = 200001, 6000, "ldap://127.0.0.1:3890"
SLAPD_CONFIG = (
    "include /etc/ldap/schema/core.schema\ninclude /etc/ldap/schema/cosine.schema\ninclude /etc/ldap/schema/nis.schema\n"
    "moduleload back_mdb\ndatabase mdb\ndbnosync\nsuffix dc=test\ndirectory /run/ldap\n"
)
LDIF = (
    "dn: dc=test\nobjectClass: domain\ndc: test\n\ndn: uid=ann,dc=test\nobjectClass: account\nobjectClass: posixAccount\n"
    f"cn: ann\nuid: ann\nuidNumber: {ANN_UID}\ngidNumber: {ANN_UID}\nhomeDirectory: /\n\n"
    f"dn: cn=render,dc=test\nobjectClass: posixGroup\ncn: render\ngidNumber: {RENDER_GID}\nmemberUid: ann\n"
)
BASE_FILES = {
    "nsswitch.conf": "passwd: files ldap\ngroup: files ldap\n",
    "nslcd.conf": f"uri {LDAP_URI}\nbase dc=test\nreconnect_retrytime 1\n",
    "passwd": "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n",
    "group": "root:x:0:\nnogroup:x:65534:\n",
}
ADDED_LINES = {
    "local_group": {"group": f"render:x:{RENDER_GID}:\n"},
    "local_user": {"passwd": f"ann:x:{ANN_UID}:{ANN_UID}::/:/bin/sh\n"},
    "high_minimum_uid": {"nslcd.conf": "nss_min_uid 100000\n"},
}


def start_slapd():
    process = subprocess.Popen(["slapd", "-d", "0", "-f", "/run/slapd.conf", "-h", LDAP_URI])
    wait_until(lambda: not run_command("ldapwhoami", "-x", "-H", LDAP_URI, check=False).returncode, "slapd answers")
    return process


def main(deployment):
    for path in filter(os.path.isdir, ("/run", "/var/lib/sss")):  # In this mount namespace, no daemon of the host answers.
        run_command("mount", "-n", "-t", "tmpfs", "none", path)
    os.mkdir("/run/nslcd")
    os.mkdir("/run/ldap")
    for name, text in BASE_FILES.items():
        write_file("/run/" + name, text.encode())
        run_command("mount", "-n", "--bind", "/run/" + name, "/etc/" + name)
    os.chmod("/run/nslcd.conf", 0o600)
    write_file("/run/slapd.conf", SLAPD_CONFIG.encode())
    run_command("slapadd", "-q", "-f", "/run/slapd.conf", input=LDIF)
    deployment.servers.append(server := Server(deployment, "store1", 1))
    server.enroll("init", "--identity", "directory")
    server.start()
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    write_file(path := deployment.add_workstation().mountpoint + "/data/file", b"readable")
    os.chown(path, 0, RENDER_GID)
    os.chmod(path, 0o640)

    def is_readable():
        return run_command("cat", path, check=False, user=ANN_UID, group=ANN_UID, extra_groups=[RENDER_GID]).stdout == "readable"

    slapd, exit_statuses = start_slapd(), {}
    for case in os.environ.get("CASES", "plain" if IS_CONTROL else " ".join(ADDED_LINES)).split():
        for name, text in BASE_FILES.items():
            write_file("/run/" + name, (text + ADDED_LINES.get(case, {}).get(name, "")).encode())
        nslcd = subprocess.Popen(["nslcd", "--nofork"], stderr=subprocess.DEVNULL)
        wait_until(is_readable, "ann reads the file", interval=0.5)
        slapd.terminate()
        slapd.wait()
        groups = [] if case == "high_minimum_uid" else [str(RENDER_GID)]
        result = deployment.run_admin("identity", "revoke", str(ANN_UID), *groups, check=False)
        slapd = start_slapd()
        wait_until(is_readable, "ann reads the file after the outage", interval=0.5)
        log(f"{case}: exit status {result.returncode}, output {result.stdout.strip()!r}")
        exit_statuses[case] = result.returncode
        nslcd.terminate()
        nslcd.wait()
    return 0 in exit_statuses.values(), f"revoke_exit_statuses={exit_statuses}, and ann reads the file after each outage"


run_script(main, timeout=240)
