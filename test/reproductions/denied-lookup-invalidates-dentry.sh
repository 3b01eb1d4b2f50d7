#!/bin/bash
# reproduction: bug=13-15 set=6.12 expected=pass
# A LOOKUP that fails with EACCES for one user makes the kernel invalidate the dentry for all users
# (fuse_dentry_revalidate, d_invalidate). That breaks getcwd there, and detaches the mounts below it.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_cluster

# check_directory PARENT prints one line for each effect, and adds to fault_count.
check_directory() {
    local home=$1/ann
    run_as 2001 mkdir -m 700 "$home"
    run_as 2001 mkdir -p "$home/project" "$home/job/scratch"
    timeout 10 mount -t tmpfs scratch "$home/job/scratch"
    run_as 2001 touch "$home/job/scratch/marker"
    "$PYTHON" - "$home" <<'END' || fault_count=$((fault_count + $?))
import os, subprocess, sys
home = sys.argv[1]
def stat_as_bob(path):
    subprocess.run(["setpriv", "--reuid=2002", "--regid=2002", "--clear-groups", "stat", path], cwd="/", capture_output=True)
os.chdir(home + "/project")
stat_as_bob(home + "/project")
fault_count = 0
try:
    os.getcwd()
    print("  getcwd after bob's denied stat: ok")
except OSError as error:
    print("  getcwd after bob's denied stat:", error.strerror)
    fault_count += 1
stat_as_bob(home + "/job/scratch")
is_mounted = os.path.exists(home + "/job/scratch/marker")
print("  tmpfs after bob's denied stat:", "mounted" if is_mounted else "DETACHED")
sys.exit(fault_count + (not is_mounted))
END
    timeout 10 umount "$home/job/scratch" 2>/dev/null
}

fault_count=0
mkdir -m 1777 "$work_directory/local"
echo "local disk:"
check_directory "$work_directory/local"
echo "nelfs:"
check_directory "$mount0"
echo "effects of another user's denied stat: $fault_count of 2"
[ "$fault_count" = 0 ]
