#!/usr/bin/env python3
# reproduction: bug=backups-1 set=long expected=pass
"""`nelfs identity revoke USER` prints "enforced" while LDAP is down, and the user's access returns with LDAP.

A probe for uid 0 in the modules of the passwd line misses these cases:
  minimum_uid  nslcd.conf has `nss_min_uid 1000`, so nslcd answers NOTFOUND for uid 0 without a search.
  compat       nsswitch.conf has `passwd: compat` and `passwd_compat: ldap`, so that line has no directory module.
CONTROL=1 uses `passwd: files ldap` without nss_min_uid, and the same outage. CASES selects cases.
"""
import os
import subprocess

from deployment import IS_CONTROL, Server, log, run_command, run_script, wait_until, write_file

ANN_UID, LDAP_URI = 5001, "ldap://127.0.0.1:3890"
SLAPD_CONFIG = (
    "include /etc/ldap/schema/core.schema\ninclude /etc/ldap/schema/cosine.schema\ninclude /etc/ldap/schema/nis.schema\n"
    "moduleload back_mdb\ndatabase mdb\ndbnosync\nsuffix dc=test\ndirectory {}\n"
)
LDIF = (
    "dn: dc=test\nobjectClass: domain\ndc: test\n\ndn: uid=ann,dc=test\nobjectClass: account\nobjectClass: posixAccount\n"
    f"cn: ann\nuid: ann\nuidNumber: {ANN_UID}\ngidNumber: {ANN_UID}\nhomeDirectory: /\n"
)
PASSWD = "root:x:0:0::/:/bin/sh\nnobody:x:65534:65534::/:/bin/false\n+::::::\n"
PLAIN_NSSWITCH = "passwd: files ldap\ngroup: files ldap\n"
CASES = {"minimum_uid": (PLAIN_NSSWITCH, "nss_min_uid 1000\n"), "compat": ("passwd: compat\npasswd_compat: ldap\ngroup: files ldap\n", "")}


def is_ann_listed():
    return not run_command("getent", "passwd", "ann", check=False).returncode


def main(deployment):
    for path in filter(os.path.isdir, ("/run", "/var/lib/sss")):  # In this mount namespace, no daemon of the host answers.
        run_command("mount", "-n", "-t", "tmpfs", "none", path)
    os.mkdir("/run/nslcd")
    os.mkdir("/run/ldap")
    for name, text in {"nsswitch.conf": "", "nslcd.conf": "", "passwd": PASSWD}.items():
        write_file("/run/" + name, text.encode())
        run_command("mount", "-n", "--bind", "/run/" + name, "/etc/" + name)
    os.chmod("/run/nslcd.conf", 0o600)
    write_file("/run/nsswitch.conf", PLAIN_NSSWITCH.encode())
    write_file("/run/slapd.conf", SLAPD_CONFIG.format("/run/ldap").encode())
    run_command("slapadd", "-q", "-f", "/run/slapd.conf", input=LDIF)

    def start_slapd():
        process = subprocess.Popen(["slapd", "-d", "0", "-f", "/run/slapd.conf", "-h", LDAP_URI])
        wait_until(lambda: not run_command("ldapwhoami", "-x", "-H", LDAP_URI, check=False).returncode, "slapd answers")
        return process

    deployment.servers.append(server := Server(deployment, "store1", 1))
    server.enroll("init", "--identity", "directory")
    server.start()
    deployment.run_admin("volume", "add", "data", server.get_location("data", creates=True))
    write_file(path := deployment.add_workstation().mountpoint + "/data/file", b"readable")

    def is_readable():
        return run_command("cat", path, check=False, user=ANN_UID, group=ANN_UID, extra_groups=[]).stdout == "readable"

    slapd, exit_statuses = start_slapd(), {}
    for case in os.environ.get("CASES", "plain" if IS_CONTROL else " ".join(CASES)).split():
        nsswitch, nslcd_settings = CASES.get(case, (PLAIN_NSSWITCH, ""))
        write_file("/run/nsswitch.conf", nsswitch.encode())
        write_file("/run/nslcd.conf", f"uri {LDAP_URI}\nbase dc=test\nreconnect_retrytime 1\n{nslcd_settings}".encode())
        nslcd = subprocess.Popen(["nslcd", "--nofork"], stderr=subprocess.DEVNULL)
        wait_until(is_ann_listed, "NSS lists ann")
        wait_until(is_readable, "ann reads the file", interval=0.5)
        slapd.terminate()
        slapd.wait()
        result = deployment.run_admin("identity", "revoke", str(ANN_UID), check=False)
        slapd = start_slapd()
        wait_until(is_readable, "ann reads the file after the outage", interval=0.5)
        log(f"{case}: exit status {result.returncode}, output {result.stdout.strip()!r}")
        exit_statuses[case] = result.returncode
        nslcd.terminate()
        nslcd.wait()
    return 0 in exit_statuses.values(), f"revoke_exit_statuses={exit_statuses}, and ann reads the file after each outage"


run_script(main, timeout=200)
