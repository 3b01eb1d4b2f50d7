#!/usr/bin/env python3
# reproduction: bug=backups-2 set=6.12 expected=pass
"""If an XFS project's grace period ends while the server is down after a power loss, the volume does not start.

The project has the directory that contains the tree and its state directory. CASE selects the call that needs a redo:
  create  (default) Redo cannot suspend the quota, because the project refuses the block for its note in the state directory.
  unlink  Redo makes the hidden link outside the suspension, and the orphan directory needs a block for it.
          The state directory has its block beforehand, so that the note would fit.
It needs CONFIG_XFS_QUOTA: use `scripts/with-kernel 6.12` if this kernel lacks it. CONTROL=1 sets a grace period of 7 days.
"""
import fcntl
import os
import signal
import subprocess
import sys
import time

from deployment import FS_IOC_SHUTDOWN, IS_CONTROL, SetupError, log, read_file, run_command, run_script, try_call, wait_until, write_file

IS_UNLINK_CASE = os.environ.get("CASE", "create") == "unlink"
GRACE_SECONDS, PROJECT_ID, FILE_COUNT = 30, 42, 20
NEARLY_FULL_DIRECTORY_SIZE = 120  # A directory stays in its 512-byte inode up to about 190 bytes.


def open_in_child(paths):
    """Create the files, and return a process that keeps them open."""
    descriptors = [os.open(path, os.O_RDONLY | os.O_CREAT) for path in paths]
    holder = subprocess.Popen(["sleep", "1000"], pass_fds=descriptors)
    for descriptor in descriptors:
        os.close(descriptor)
    return holder


def main(deployment):
    deployment.file_system, deployment.image_size = "xfs", 1 << 30
    (server,) = deployment.add_servers(1)
    state_directory = server.disk + "/show/data.nelfs"

    def mount_disk():
        wait_until(lambda: not run_command("umount", server.disk, check=False).returncode, "the disk is unmounted")
        run_command("mount", "-o", "loop,nouuid,prjquota", server.image, server.disk)

    def run_quota_command(command):
        return run_command("xfs_quota", "-x", "-c", command, server.disk).stdout

    mount_disk()
    os.mkdir(server.disk + "/show")
    run_quota_command(f"project -s -p {server.disk}/show {PROJECT_ID}")
    run_quota_command(f"timer -p -b {7 * 86400 if IS_CONTROL else GRACE_SECONDS}")
    run_quota_command(f"limit -p bsoft=300m bhard=800m {PROJECT_ID}")
    deployment.run_admin("volume", "add", "data", server.get_location("show/data", creates=True))
    root = deployment.add_workstation().mountpoint + "/data"
    if IS_UNLINK_CASE:
        write_file(f"{state_directory}/{'x' * 255}")
        open_in_child(paths := [f"{root}/temporary{index}" for index in range(FILE_COUNT)])
        while os.stat(state_directory + "/orphans").st_size < NEARLY_FULL_DIRECTORY_SIZE:
            os.unlink(paths.pop())
    disk_descriptor = server.open_own_image()
    grace_start = time.monotonic()
    with open(root + "/render", "wb") as output:  # With the state directory, this exceeds the soft limit.
        os.posix_fallocate(output.fileno(), 0, 300 << 20)
    grace_end = time.monotonic() + GRACE_SECONDS
    time.sleep(8)  # The tree is synced. Its next sync is 5 s after the next change.
    if IS_UNLINK_CASE:
        while not os.stat(state_directory + "/orphans").st_blocks:
            os.unlink(path := paths.pop())
    else:
        write_file(path := root + "/lock")
    server.process.send_signal(signal.SIGSTOP)
    fcntl.ioctl(disk_descriptor, FS_IOC_SHUTDOWN, (2).to_bytes(4, sys.byteorder))
    os.close(disk_descriptor)
    server.stop(signal.SIGKILL)
    if time.monotonic() > grace_start + GRACE_SECONDS:
        raise SetupError(f"the last call ended after the grace period of {GRACE_SECONDS} s")
    mount_disk()
    expected = "ENOENT" if IS_UNLINK_CASE else b""
    if try_call(read_file, path.replace(root, server.disk + "/show/data")) == expected:
        raise SetupError("the last call has reached the tree, so it needs no redo")
    time.sleep(max(grace_end + 6 - time.monotonic(), 0))
    log(run_quota_command("report -p -h").strip().splitlines()[-1], f"state_directory_size={os.stat(state_directory).st_size}")
    server.start()
    time.sleep(5)
    log([line for line in server.read_log().splitlines() if "volume is not served" in line or "volume recovered" in line][-1][:700])
    state, actual = deployment.get_volume_status("data")["state"], try_call(read_file, path)
    return actual != expected, f"state={state} read={actual} expected={expected}"


run_script(main, timeout=400)
