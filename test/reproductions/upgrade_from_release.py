#!/usr/bin/env python3
"""Check the upgrade from a released nelfs to a newer build, under load.

usage: upgrade_from_release.py OLD_BINARY NEW_BINARY [SCENARIO[:FILE_SYSTEM]...]

Each scenario runs on ext4 and on XFS. The first two have three servers, one unmirrored and three mirrored volumes.
  power_loss  All servers of the release lose power, with one workstation, and start with NEW_BINARY.
  rolling     The servers restart one at a time (docs/guide/mirroring.md), a new mount joins, a server is killed,
              the release's mounts are upgraded in place, and another server loses power.
  failover    A primary of the release loses power while its standby runs NEW_BINARY.
  mounts      Old and new mounts share files, writable mappings and an SQLite WAL database, and run programs with
              both libraries, while the old ones are upgraded in place.
  outage      A mount that retains unsynced writes is upgraded while its server is down after a power loss.
Exit status: 0 if every check holds, 1 if one fails, 2 if a set-up failed. The last line is the result.
Environment: CONTROL=1 uses NEW_BINARY throughout; SEED; STEP_SECONDS (load after each step, 1.5); JOB_COUNT (2);
LOG_DIRECTORY keeps the hosts' logs. Run as root, with deployment.py beside this script or in PYTHONPATH.

With four CPUs it takes about two minutes. The scripts of the set "release" import this one.
The scenarios have private mount and network namespaces, but the host's PID namespace, which whole-path forwarding needs.
"""
import concurrent.futures
import contextlib
import ctypes
import deployment
import fcntl
import hashlib
import json
import mmap
import os
import random
import re
import shutil
import signal
import sqlite3
import stat
import struct
import subprocess
import sys
import tempfile
import time
import traceback

from deployment import IS_CONTROL, SetupError, log, read_file, run_command, try_call, wait_until, write_file

SEED = int(os.environ.get("SEED", time.time_ns() % 1000000))
STEP_SECONDS = float(os.environ.get("STEP_SECONDS", 1.5))
PROGRESS_TIMEOUT = 45
VOLUMES = {"plain": [0], "mirror12": [0, 1], "mirror23": [1, 2], "mirror31": [2, 0]}
ENTRY_NAMES = [f"{index:0200}" for index in range(1000)]  # Several getdents calls.
PR_SET_CHILD_SUBREAPER, MNT_FORCE = 36, 1


class CheckError(Exception):
    pass


def check_equal(actual, expected, description):
    if actual != expected:
        raise CheckError(f"{description}: got {str(actual)[:200]}, expected {str(expected)[:200]}")


def is_stopped(pid):
    """Return whether no thread of the process can run its own code."""
    states = [read_file(f"/proc/{pid}/task/{thread}/stat").rsplit(b") ", 1)[1][:1] for thread in os.listdir(f"/proc/{pid}/task")]
    return b"T" in states and set(states) <= {b"T", b"D"}


class Cluster(deployment.Deployment):
    """A deployment whose next command or daemon uses self.binary."""

    def __init__(self, directory, old_binary, new_binary):
        super().__init__(directory)
        self.old_binary, self.new_binary = new_binary if IS_CONTROL else old_binary, new_binary
        self.binary, self.image_size, self.workers = self.old_binary, 1 << 30, []

    def create_volumes(self, volumes=VOLUMES, server_count=3):
        for index in range(1, server_count + 1):
            server = deployment.Server(self, f"store{index}", index)
            server.enroll(*(["join", self.create_token("server", server.name)] if self.servers else ["init"]))
            path = server.config_directory + "/server.toml"  # etcd's data is on the disk that loses power.
            write_file(path, read_file(path).replace(f"{server.directory}/etcd".encode(), f"{server.disk}/etcd".encode()))
            self.servers.append(server)
            server.start()
        for name, indexes in volumes.items():
            os.makedirs(entries := f"{self.servers[indexes[0]].disk}/{name}/entries")
            os.chmod(os.path.dirname(entries), 0o1777)
            for entry_name in ENTRY_NAMES:
                write_file(f"{entries}/{entry_name}")
            self.run_admin("volume", "add", name, *(self.servers[index].get_location(name) for index in indexes))
        self.volumes = volumes
        self.wait_for_sync()

    def wait_for_sync(self):
        if any(len(indexes) > 1 for indexes in self.volumes.values()):
            try:
                result = self.run_admin("volume", "wait-sync", check=False, timeout=90)
            except subprocess.TimeoutExpired as error:
                raise CheckError(f"volume wait-sync exceeded 90 s: {(error.output or b'')[-500:]}")
            check_equal(result.returncode, 0, f"exit status of volume wait-sync ({result.stdout[-500:]})")

    def compare_replicas(self):
        for name, indexes in self.volumes.items():
            if len(indexes) > 1:
                result = self.run_admin("volume", "compare", name, check=False)
                check_equal(result.returncode, 0, f"exit status of volume compare {name} ({result.stdout[-800:]})")

    def simulate_power_loss(self, servers, workstations=()):
        """Discard what the servers' file systems have not submitted, kill the hosts, and mount the disks again."""
        descriptors = [server.open_own_image() for server in servers]
        for host in (*servers, *workstations):
            host.process.send_signal(signal.SIGSTOP)
        for server in servers:  # A thread that still ran could report the shutdown as a disk error.
            wait_until(lambda: is_stopped(server.process.pid), f"{server.name} is stopped", interval=0.001)
        for descriptor in descriptors:
            fcntl.ioctl(descriptor, deployment.FS_IOC_SHUTDOWN, (2).to_bytes(4, sys.byteorder))
            os.close(descriptor)
        for host in (*servers, *workstations):
            host.stop(signal.SIGKILL)
        for server in servers:
            wait_until(lambda: run_command("umount", server.disk, check=False).returncode == 0, f"{server.disk} is unmounted")
            server.mount_disk()

    def start_servers(self, servers):
        with concurrent.futures.ThreadPoolExecutor() as executor:
            for future in [executor.submit(server.start) for server in servers]:
                future.result()

    def upgrade_mount(self, workstation):
        result = workstation.run_nelfs("upgrade", workstation.mountpoint, check=False)
        check_equal(result.returncode, 0, f"exit status of nelfs upgrade on {workstation.name} ({result.stdout})")
        workstation.pid = int(re.search(r"process (\d+) took over", result.stdout)[1])
        check_equal(os.readlink(f"/proc/{workstation.pid}/exe"), os.path.realpath(self.binary), "executable of the new mount process")
        log(result.stdout.strip().removeprefix(self.directory))

    def start_worker(self, function, workstation, volume, *arguments):
        self.workers.append(Worker(self, function, workstation, volume, arguments))
        return self.workers[-1]

    def run_load(self, description):
        """Let the workers run for STEP_SECONDS, and check that each makes progress."""
        log(description)
        counts = [worker.get_count() for worker in self.workers]
        time.sleep(STEP_SECONDS)
        deadline = time.monotonic() + PROGRESS_TIMEOUT
        for worker, count in zip(self.workers, counts):
            start = time.monotonic()
            while worker.get_count() < count + 2:
                if worker.poll_result() or time.monotonic() > deadline:
                    raise CheckError(f"after '{description}', {worker.name}: {worker.result or f'no progress for {PROGRESS_TIMEOUT} s'}")
                time.sleep(0.02)
            if time.monotonic() - start > 3:
                log(f"waited {time.monotonic() - start:.1f} s for {worker.name}")

    def stop_workers(self):
        for worker in self.workers:
            worker.shared[8] = 1
        for worker in self.workers:
            if "error" in wait_until(worker.poll_result, f"{worker.name} has stopped", PROGRESS_TIMEOUT):
                raise CheckError(f"{worker.name}: {worker.result['error']}")


class Worker:
    """A child process that runs function(worker, volume_path, *arguments)."""

    def __init__(self, cluster, function, workstation, volume, arguments):
        self.function, self.workstation, self.volume, self.result = function, workstation, volume, None
        self.name = f"{function.__name__}-{workstation.name}-{volume}-{len(os.listdir(cluster.directory))}"
        self.local_directory, self.shared = f"{cluster.directory}/{self.name}", mmap.mmap(-1, 16)
        os.mkdir(self.local_directory)
        self.pid = os.fork()
        if self.pid == 0:
            try:
                self.random, self.state = random.Random(f"{SEED}{self.name}"), {}
                function(self, f"{workstation.mountpoint}/{volume}", *arguments)
            except BaseException as error:
                lines = [frame.lineno for frame in traceback.extract_tb(error.__traceback__)]
                self.state["error"] = f"{error!r} at lines {lines} after {self.get_count()} iterations"
            write_file(self.local_directory + "/result", json.dumps({"count": self.get_count(), **self.state}).encode())
            os._exit(0)

    def get_count(self):
        return struct.unpack_from("Q", self.shared)[0]

    def iterate(self, interval):
        """Yield indexes until the worker is stopped. An interval above zero grows with the latency, which limits the load on few CPUs."""
        while not self.shared[8]:
            start = time.monotonic()
            yield self.get_count()
            self.shared[:8] = struct.pack("Q", self.get_count() + 1)
            time.sleep(interval and interval + min(2 * (time.monotonic() - start), 0.5))

    def poll_result(self):
        if not self.result and (status := os.waitpid(self.pid, os.WNOHANG))[0]:
            self.result = {"error": f"wait status {status[1]}"} if status[1] else json.loads(read_file(self.local_directory + "/result"))
        return self.result


def describe_file(path):
    status = os.lstat(path)
    if stat.S_ISLNK(status.st_mode):
        return ["symlink", os.readlink(path)]
    xattrs = {name: os.getxattr(path, name).hex() for name in sorted(os.listxattr(path))}
    content = [status.st_size, status.st_nlink, hashlib.md5(read_file(path)).hexdigest()] if stat.S_ISREG(status.st_mode) else []
    return [oct(status.st_mode), status.st_uid, xattrs, *content]


def describe_tree(root):
    paths = [f"{parent}/{name}" for parent, directories, files in os.walk(root) for name in directories + files]
    return {os.path.relpath(path, root): describe_file(path) for path in paths}


def run_random_calls(worker, volume_path, is_synchronous=False):
    """Make each random call on the mount and on a local reference tree, and compare the results.

    With is_synchronous, each change is durable before the next, and state["inodes"] has the reference files of the one in progress.
    """
    roots, generator, descriptors = [f"{volume_path}/{worker.name}", worker.local_directory + "/tree"], worker.random, []
    for root in roots:
        os.mkdir(root)
    pool = generator.randbytes(4 << 20)

    def choose_name():
        return generator.choice(["", "", "d0/", "d1/"]) + f"f{generator.randrange(6)}"

    def compare_call(description, function):
        actual = try_call(function, 0)
        if actual in ("ENOTCONN", "ECONNABORTED"):
            raise CheckError(f"{description} gave {actual}")
        check_equal(actual, try_call(function, 1), description)

    def use_descriptor(pair):
        size = generator.choice([1, 100, 100, 100, 4096, 5000, 5000, 40000, 70000, 300000] * 3 + [1 << 20, 2500000])
        start, file_size = generator.randrange(1 << 20), os.fstat(pair[1]).st_size
        data, offset, mode = pool[start : start + size], generator.randrange(file_size + 5000), generator.choice([0o600, 0o644, 0o755])
        calls = {
            "extend": lambda side: os.pwrite(pair[side], data, file_size),
            "write": lambda side: os.write(pair[side], data),
            "pwrite": lambda side: os.pwrite(pair[side], data, offset),
            "ftruncate": lambda side: os.ftruncate(pair[side], offset // 2),
            "fallocate": lambda side: os.posix_fallocate(pair[side], offset, 9000),
            "pread": lambda side: hashlib.md5(os.pread(pair[side], size, offset // 2)).hexdigest(),
            "fstat": lambda side: (lambda status: (status.st_size, status.st_nlink, status.st_mode))(os.fstat(pair[side])),
            "lseek": lambda side: os.lseek(pair[side], 0, os.SEEK_END),
            "fchmod": lambda side: os.fchmod(pair[side], mode),
            "fsetxattr": lambda side: os.setxattr(pair[side], "user.tag", data[:20]),
            "fsync": lambda side: os.fsync(pair[side]),
        }
        name = "ftruncate" if file_size > 3 << 20 else generator.choice([*calls, "extend", "extend", "write"])
        compare_call(f"{name} of {size} bytes at {offset}, file size {file_size}", calls[name])

    for _ in worker.iterate(0.004):
        name, other, directory = choose_name(), choose_name(), f"d{generator.randrange(2)}"
        worker.state["names"] = [name, other, directory]
        worker.state["inodes"] = [try_call(lambda: os.lstat(f"{roots[1]}/{used}").st_ino) for used in (name, other)]

        def get_path(side, relative=name):
            return f"{roots[side]}/{relative}"

        if descriptors and generator.random() < 0.6:
            for _ in range(generator.randrange(1, 4)):
                use_descriptor(generator.choice(descriptors))
        elif generator.random() < 0.4:
            flags = (
                os.O_RDWR
                | os.O_NOFOLLOW
                | generator.choice([os.O_CREAT, os.O_CREAT | os.O_EXCL, os.O_CREAT | os.O_TRUNC, os.O_CREAT | os.O_APPEND])
            )
            pair = []
            compare_call(f"open {name} with flags {flags:o}", lambda side: pair.append(os.open(get_path(side), flags, 0o644)))
            if pair:
                descriptors.append(pair)
                use_descriptor(pair)
            if len(descriptors) > (0 if is_synchronous else 5):
                for descriptor in descriptors.pop(generator.randrange(len(descriptors))):
                    os.close(descriptor)
        else:
            calls = {
                "rename": lambda side: os.rename(get_path(side), get_path(side, other)),
                "link": lambda side: os.link(get_path(side), get_path(side, other), follow_symlinks=False),
                "unlink": lambda side: os.unlink(get_path(side)),
                "symlink": lambda side: os.symlink("absent", get_path(side)),
                "mkdir": lambda side: os.mkdir(get_path(side, directory), 0o750),
                "rmdir": lambda side: os.rmdir(get_path(side, directory)),
                "listdir": lambda side: sorted(os.listdir(get_path(side, directory))),
                "describe": lambda side: describe_file(get_path(side)),
            }
            call = generator.choice([*calls, "unlink"])
            compare_call(f"{call} {name} {other} {directory}", calls[call])
    for pair in descriptors:
        compare_call("final pread", lambda side: hashlib.md5(os.pread(pair[side], 1 << 24, 0)).hexdigest())
        os.close(pair[0])
    worker.state.update(names=[], inodes=[])


def append_records(worker, volume_path, name):
    descriptor = os.open(f"{volume_path}/{name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    worker.state["file"] = name
    for index in worker.iterate(0.004):
        record = f"{worker.name} {index}\n".encode()
        check_equal(os.write(descriptor, record), len(record), "result of write")
    os.close(descriptor)


def increment_under_lock(worker, volume_path):
    descriptor = os.open(volume_path + "/counter", os.O_RDWR | os.O_CREAT)
    for _ in worker.iterate(0.02):
        fcntl.lockf(descriptor, fcntl.LOCK_EX)
        os.pwrite(descriptor, b"%020d" % (int(os.pread(descriptor, 20, 0) or 0) + 1), 0)
        fcntl.lockf(descriptor, fcntl.LOCK_UN)
    os.close(descriptor)


def store_through_mapping(worker, volume_path):
    descriptor, expected = os.open(f"{volume_path}/{worker.name}", os.O_RDWR | os.O_CREAT), bytearray(1 << 18)
    os.ftruncate(descriptor, len(expected))
    mapping = mmap.mmap(descriptor, len(expected))
    for index in worker.iterate(0.01):
        offset = worker.random.randrange(len(expected) - 8)
        mapping[offset : offset + 8] = expected[offset : offset + 8] = struct.pack("Q", index)
        if index % 10 == 0:
            check_equal(mapping[:] == expected, True, "the mapping has every store")
        if index % 97 == 0:
            mapping.flush()
    mapping.flush()
    worker.state["digest"] = hashlib.md5(expected).hexdigest()


def commit_rows(worker, volume_path, name, journal_mode):
    worker.state["file"] = name
    database = sqlite3.connect(f"{volume_path}/{name}", timeout=100, isolation_level=None)
    for attempt in range(100):  # SQLite does not call the busy handler for every conflict of these statements.
        with contextlib.suppress(sqlite3.OperationalError) if attempt < 99 else contextlib.nullcontext():
            database.execute(f"pragma journal_mode={journal_mode}")
            database.execute("create table if not exists commits (writer, number, payload)")
            break
        time.sleep(0.05)
    for index in worker.iterate(0.05):
        with open(f"{os.path.dirname(worker.local_directory)}/{worker.volume}-{name}.turn", "w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)  # SQLite's busy handler starves writers, so they queue on a local file.
            database.execute("insert into commits values (?, ?, randomblob(500))", (worker.name, index))
        check_equal(
            database.execute("select count(*) from commits where writer = ?", (worker.name,)).fetchall(), [(index + 1,)], "row count"
        )
    database.close()


def hold_state(worker, volume_path, other_workstation):
    """Keep locks, a lock wait, an unlinked file, a directory stream, a working directory and a running binary."""
    root, other_root = f"{volume_path}/{worker.name}", f"{other_workstation.mountpoint}/{worker.volume}/{worker.name}"
    os.makedirs(root + "/working")
    shutil.copy("/bin/sleep", root + "/program")
    program = subprocess.Popen(["sleep", "1000"], executable=root + "/program")
    write_file(root + "/flock")
    descriptors = {name: os.open(f"{root}/{name}", os.O_RDWR | os.O_CREAT) for name in ("flock", "posix", "unlinked")}
    fcntl.flock(descriptors["flock"], fcntl.LOCK_EX)
    fcntl.lockf(descriptors["posix"], fcntl.LOCK_EX)
    waiters = [subprocess.Popen(["flock", path + "/flock", "true"]) for path in (root, other_root)]
    os.write(descriptors["unlinked"], b"unlinked data")
    os.unlink(root + "/unlinked")
    stream = os.scandir(volume_path + "/entries")
    listed = [next(stream).name]
    os.chdir(root + "/working")
    inode = os.stat(root + "/flock").st_ino
    for _ in worker.iterate(0.1):
        for name, lock in (("flock", fcntl.flock), ("posix", fcntl.lockf)):
            descriptor = os.open(f"{other_root}/{name}", os.O_RDWR)
            check_equal(try_call(lock, descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB), "EAGAIN", f"conflicting {name} lock")
            os.close(descriptor)
        check_equal([waiter.poll() for waiter in waiters], [None, None], "exit status of the lock waiters")
        check_equal(os.pread(descriptors["unlinked"], 99, 0), b"unlinked data", "content of the unlinked file")
        check_equal(os.fstat(descriptors["unlinked"]).st_nlink, 0, "link count of the unlinked file")
        check_equal((os.getcwd(), os.stat("../flock").st_ino), (root + "/working", inode), "working directory and inode number")
        check_equal(program.poll(), None, "exit status of the running binary")
    check_equal(try_call(os.open, other_root + "/program", os.O_WRONLY), "ETXTBSY", "open of the running binary for writing")
    check_equal(sorted(listed + [entry.name for entry in stream]), ENTRY_NAMES, "entries of the directory stream")
    os.close(descriptors["flock"])
    check_equal([waiter.wait(30) for waiter in waiters], [0, 0], "exit status of the lock waiters")
    program.kill()


def compare_across_mounts(worker, volume_path, other_workstations):
    """Make each call on one file through a random mount, and compare its result with a local file's."""
    paths = [f"{host.mountpoint}/{worker.volume}/{worker.name}" for host in (worker.workstation, *other_workstations)]
    generator, history = worker.random, []
    reference, sink = (os.open(f"{worker.local_directory}/{name}", os.O_RDWR | os.O_CREAT, 0o644) for name in ("reference", "sink"))
    descriptors = [os.open(path, os.O_RDWR | os.O_CREAT, 0o644) for path in paths]
    readers, pool = [os.open(path, os.O_RDONLY) for path in paths], generator.randbytes(1 << 21)

    def read_with_sendfile(descriptor):
        os.lseek(sink, 0, os.SEEK_SET)
        return hashlib.md5(os.pread(sink, os.sendfile(sink, descriptor, 0, 1 << 23), 0)).hexdigest()

    def read_with_mapping(descriptor):
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            return hashlib.md5(mapping).hexdigest()

    for _ in worker.iterate(0.003):
        index, file_size = generator.randrange(len(paths)), os.fstat(reference).st_size
        offset, start, mode = generator.randrange(file_size + 100), generator.randrange(4096), generator.choice([0o600, 0o644, 0o755])
        data = pool[start : start + generator.choice([10, 10, 3000, 5000, 70000] * 8 + [1200000])]
        changes = {
            "append": lambda descriptor: os.pwritev(descriptor, [data], 0, os.RWF_APPEND),
            "extend": lambda descriptor: os.pwrite(descriptor, data, file_size),
            "pwrite": lambda descriptor: os.pwrite(descriptor, data, offset),
            "ftruncate": lambda descriptor: os.ftruncate(descriptor, offset // 2),
            "fchmod": lambda descriptor: os.fchmod(descriptor, mode),
        }
        reads = {
            "pread": lambda descriptor: hashlib.md5(os.pread(descriptor, 1 << 23, 0)).hexdigest(),
            "fstat": lambda descriptor: (lambda status: (status.st_size, status.st_mode))(os.fstat(descriptor)),
            "lseek": lambda descriptor: os.lseek(descriptor, 0, os.SEEK_END),
            "sendfile": read_with_sendfile,
            **({"mmap": read_with_mapping} if file_size else {}),
        }
        name = generator.choice([*changes, *reads])
        function, descriptor = (changes[name], descriptors[index]) if name in changes else (reads[name], readers[index])
        history = [*history[-7:], f"{name}@{index}"]
        check_equal(try_call(function, descriptor), function(reference), f"{history} with file size {file_size}")


def increment_through_mapping(worker, volume_path):
    descriptor = os.open(volume_path + "/mapped-counter", os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, 20)
    mapping = mmap.mmap(descriptor, 20)
    for _ in worker.iterate(0.02):
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        mapping[:] = b"%020d" % (int(mapping[:].strip(b"\0") or 0) + 1)
        fcntl.flock(descriptor, fcntl.LOCK_UN)
    mapping.flush()


LIBRARY_PROGRAM = """
import os, sys
assert "libnelfs.so" in open("/proc/self/maps").read()
root = sys.argv[1] + "/a/b/c"
os.makedirs(root)
for line in sys.stdin:
    for index in range(5):
        with open(root + "/new", "x") as output:
            output.write(line * index)
        os.rename(root + "/new", root + "/file")
        os.symlink("file", root + "/link")
        assert (os.stat(root + "/link").st_size, os.readlink(root + "/link"), open(root + "/link").read()) == (len(line) * index, "file", line * index)
        os.unlink(root + "/link")
        assert not os.path.lexists(root + "/link") and not os.access(root + "/new", os.F_OK) and os.listdir(root) == ["file"]
    print(line, end="", flush=True)
"""


def run_with_library(worker, volume_path, binary):
    program = subprocess.Popen(
        [binary, "run", "--", sys.executable, "-c", LIBRARY_PROGRAM, f"{volume_path}/{worker.name}"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        env=worker.workstation.environment,
    )
    for index in worker.iterate(0.002):
        print(index, file=program.stdin, flush=True)
        check_equal(program.stdout.readline(), f"{index}\n", "output of the program under nelfs run")
    program.stdin.close()
    check_equal(program.wait(), 0, "exit status of the program under nelfs run")


def start_workload(cluster, workstation, other_workstation, volumes=("plain", "mirror12")):
    for volume in cluster.volumes:
        cluster.start_worker(run_random_calls, workstation, volume)
    for volume in volumes:
        cluster.start_worker(append_records, workstation, volume, "shared.log")
        cluster.start_worker(append_records, workstation, volume, workstation.name + ".log")
        cluster.start_worker(increment_under_lock, workstation, volume)
        cluster.start_worker(store_through_mapping, workstation, volume)
        cluster.start_worker(commit_rows, workstation, volume, "shared.db", "delete")
        cluster.start_worker(commit_rows, workstation, volume, workstation.name + ".db", "wal")
        cluster.start_worker(hold_state, workstation, volume, other_workstation)


def verify_results(workers, workstation):
    """Compare the files, as workstation sees them, with what the stopped workers were told."""
    for worker in workers:
        volume_path, result = f"{workstation.mountpoint}/{worker.volume}", worker.result
        if worker.function is run_random_calls:
            reference = worker.local_directory + "/tree"
            actual, expected = describe_tree(f"{volume_path}/{worker.name}"), describe_tree(reference)
            for name in sorted({*actual, *expected} - set(result["names"])):
                if name not in expected or os.lstat(f"{reference}/{name}").st_ino not in result["inodes"]:
                    check_equal(actual.get(name), expected.get(name), f"{worker.name}/{name}")
        elif worker.function is append_records:
            records = [line.split() for line in read_file(f"{volume_path}/{result['file']}").decode().splitlines()]
            check_equal(
                [int(number) for name, number in records if name == worker.name] == list(range(result["count"])),
                True,
                f"{worker.name} has each record once",
            )
        elif worker.function in (increment_under_lock, increment_through_mapping):
            total = sum(other.result["count"] for other in workers if (other.function, other.volume) == (worker.function, worker.volume))
            name = "counter" if worker.function is increment_under_lock else "mapped-counter"
            check_equal(int(read_file(f"{volume_path}/{name}")), total, f"{worker.volume}/{name}")
        elif worker.function is store_through_mapping:
            check_equal(hashlib.md5(read_file(f"{volume_path}/{worker.name}")).hexdigest(), result["digest"], f"digest of {worker.name}")
        elif worker.function is commit_rows:
            with contextlib.closing(sqlite3.connect(f"{volume_path}/{result['file']}")) as database:
                check_equal(database.execute("pragma integrity_check").fetchall(), [("ok",)], f"integrity of {result['file']}")
                check_equal(
                    database.execute("select count(*) from commits where writer = ?", (worker.name,)).fetchall(),
                    [(result["count"],)],
                    f"rows of {worker.name}",
                )


def finish_scenario(cluster, killed_workers=()):
    cluster.stop_workers()
    verify_results([*cluster.workers, *killed_workers], cluster.add_workstation())
    cluster.wait_for_sync()
    cluster.compare_replicas()
    status = cluster.run_admin("status", check=False)
    check_equal(status.returncode, 0, f"exit status of nelfs status ({status.stdout})")
    return False, f"{sum(worker.result['count'] for worker in cluster.workers)} iterations of {len(cluster.workers)} workers"


def check_power_loss(cluster):
    cluster.create_volumes()
    first, second, killed = [cluster.add_workstation() for _ in range(3)]
    start_workload(cluster, first, second)
    start_workload(cluster, second, first)
    killed_workers = [cluster.start_worker(run_random_calls, killed, volume, True) for volume in cluster.volumes]
    cluster.run_load("release only")
    time.sleep(random.Random(SEED).uniform(0, 5))  # The tree is synced every 5 s.
    cluster.simulate_power_loss(cluster.servers, [killed])
    for worker in killed_workers:
        cluster.workers.remove(worker)
        error = wait_until(worker.poll_result, f"{worker.name} has stopped")["error"]
        # A mount that dies in a write above 1 MiB can give a short count (13-3). finish_scenario checks that write's effect.
        if not re.search(r"ENOTCONN|ECONNABORTED|not connected|connection abort|of 2500000 bytes.*: got \d+, expected 2500000", error):
            raise CheckError(f"{worker.name}: {error}")
    cluster.binary = cluster.new_binary
    killed.start()  # This ends the killed mount's sessions.
    cluster.start_servers(cluster.servers)
    cluster.run_load("new servers after the power loss")
    cluster.wait_for_sync()
    cluster.simulate_power_loss(cluster.servers)
    cluster.start_servers(cluster.servers)
    cluster.run_load("new servers after a second power loss")
    return finish_scenario(cluster, killed_workers)


def check_rolling_upgrade(cluster):
    cluster.create_volumes()
    first, second = cluster.add_workstation(), cluster.add_workstation()
    start_workload(cluster, first, second)
    start_workload(cluster, second, first)
    cluster.run_load("release only")
    cluster.binary = cluster.new_binary
    servers = random.Random(SEED).sample(cluster.servers, 3)
    for server in servers:
        server.stop()
        check_equal(server.process.returncode, 0, f"exit status of {server.name} after SIGTERM")
        server.start()
        cluster.wait_for_sync()
        cluster.run_load(f"{server.name} is upgraded")
        cluster.compare_replicas()
    start_workload(cluster, cluster.add_workstation(), first)
    cluster.run_load("a new mount runs beside the release's")
    servers[0].stop(signal.SIGKILL)
    servers[0].start()
    cluster.wait_for_sync()
    cluster.run_load(f"{servers[0].name} was killed")
    for workstation in (first, second, first):
        cluster.upgrade_mount(workstation)
        cluster.run_load(f"{workstation.name} is upgraded")
    cluster.simulate_power_loss([servers[1]])
    servers[1].start()
    cluster.run_load(f"{servers[1].name} lost power")
    return finish_scenario(cluster)


def check_mixed_failover(cluster):
    cluster.create_volumes({"mirror12": [0, 1], "mirror21": [1, 0]})
    for workstation in (cluster.add_workstation(), cluster.add_workstation()):
        for volume in cluster.volumes:
            cluster.start_worker(run_random_calls, workstation, volume)
            cluster.start_worker(append_records, workstation, volume, "shared.log")
            cluster.start_worker(append_records, workstation, volume, workstation.name + ".log")
    cluster.run_load("release only")
    primary, standby, _ = cluster.servers
    cluster.binary = cluster.new_binary
    standby.stop()
    standby.start()
    cluster.wait_for_sync()
    cluster.run_load("a new standby follows the release")
    cluster.simulate_power_loss([primary])
    cluster.run_load("the release's primary lost power")
    primary.start()
    cluster.run_load("both replicas are new")
    return finish_scenario(cluster)


def check_mount_upgrade(cluster):
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstations, server = [cluster.add_workstation() for _ in range(3)], cluster.servers[0]
    cluster.binary = cluster.new_binary
    server.stop()
    server.start()
    workstations.append(cluster.add_workstation())
    for workstation in workstations:
        cluster.start_worker(compare_across_mounts, workstation, "plain", [other for other in workstations if other is not workstation])
        cluster.start_worker(increment_through_mapping, workstation, "plain")
        cluster.start_worker(commit_rows, workstation, "plain", "shared.db", "wal")
        for binary in (cluster.old_binary, cluster.new_binary):
            cluster.start_worker(run_with_library, workstation, "plain", binary)
    cluster.run_load("a new mount runs beside the release's")
    for workstation in workstations:
        cluster.upgrade_mount(workstation)
        cluster.run_load(f"{workstation.name} is upgraded")
    return finish_scenario(cluster)


def append_and_pause_server(worker, volume_path, server):
    """Append to three files and pause the server at once, so that the mount retains the last writes. Continue when the worker is stopped."""
    descriptors = [os.open(f"{volume_path}/log{index}", os.O_RDWR | os.O_CREAT | os.O_APPEND) for index in range(3)]
    os.unlink(volume_path + "/log2")
    records = [b"record %d\n" % index for index in range(50)]
    for record in records:
        for descriptor in descriptors:
            os.write(descriptor, record)
    os.kill(server.process.pid, signal.SIGSTOP)
    for _ in worker.iterate(0.01):
        pass
    for descriptor in descriptors:
        os.pwritev(descriptor, [b"last"], 0, os.RWF_APPEND)
        os.ftruncate(descriptor, len(b"".join(records)) + 1)
        os.fsync(descriptor)
        check_equal(os.pread(descriptor, 9999, 0), b"".join(records) + b"l", "content after the replay")


def check_upgrade_in_outage(cluster):
    cluster.create_volumes({"plain": [0]}, server_count=1)
    workstation, server = cluster.add_workstation(), cluster.servers[0]
    wait_until(cluster.start_worker(append_and_pause_server, workstation, "plain", server).get_count, "the server is stopped")
    cluster.simulate_power_loss([server])
    cluster.binary = cluster.new_binary
    cluster.upgrade_mount(workstation)
    server.start()
    return finish_scenario(cluster)


def list_own_processes():
    """Return the other processes in this scenario's private network namespace, all of which it has started."""
    namespace, pids = os.readlink("/proc/self/ns/net"), []
    if namespace == os.environ["PARENT_NETWORK_NAMESPACE"]:
        raise SetupError("this process is not in a private network namespace")
    for name in filter(str.isdigit, os.listdir("/proc")):
        if int(name) != os.getpid() and try_call(os.readlink, f"/proc/{name}/ns/net") == namespace:
            pids.append(int(name))
    return pids


def list_mounts():
    """Return (mountpoint, type, source) for each mount of this namespace."""
    rows = [line.split() for line in read_file("/proc/self/mountinfo").decode().splitlines()]
    return [(row[4], *row[row.index("-") + 1 :][:2]) for row in rows]


def end_own_processes(directory):
    for _ in range(100):
        if not (pids := list_own_processes()):
            return
        for pid in pids:  # A watchdog aborts its mount's connections, and then exits.
            if "mount-watchdog" not in str(try_call(read_file, f"/proc/{pid}/cmdline")):
                try_call(os.kill, pid, signal.SIGKILL)
        time.sleep(0.1)
    log(f"processes {pids} have not ended after 10 s; aborting the FUSE connections")
    for pid in pids:
        try_call(os.kill, pid, signal.SIGKILL)
    for mountpoint, file_system, _ in list_mounts():
        if file_system == "fuse.nelfs" and mountpoint.startswith(directory + "/"):
            ctypes.CDLL(None).umount2(mountpoint.encode(), MNT_FORCE)


def run_in_namespaces(arguments, environment={}, **options):
    """Run this program again, in private mount and network namespaces."""
    directory = tempfile.mkdtemp(prefix="nelfs-upgrade-")
    try:
        return subprocess.run(
            ["unshare", "--mount", "--net", sys.executable, sys.argv[0], *arguments],
            **options,
            env={
                **os.environ,
                **environment,
                "SEED": str(SEED),
                "DEPLOYMENT_DIRECTORY": directory,
                "PARENT_NETWORK_NAMESPACE": os.readlink("/proc/self/ns/net"),
            },
        )
    finally:
        os.rmdir(directory)


def run_scenario(scenario, old_binary, new_binary, timeout=400):
    """Run scenario(cluster), which returns (has_bug, result_line), in the namespaces of run_in_namespaces, and exit."""

    def raise_timeout(number, _):
        raise SetupError(f"signal {number}; the scenario's timeout is {timeout} s")

    directory, old_binary, new_binary = os.environ["DEPLOYMENT_DIRECTORY"], os.path.abspath(old_binary), os.path.abspath(new_binary)
    for number in (signal.SIGALRM, signal.SIGTERM):
        signal.signal(number, raise_timeout)
    signal.alarm(timeout)
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    try:
        run_command("ip", "link", "set", "lo", "up")
        run_command("mount", "-t", "tmpfs", "-o", "mode=755,size=6g", "tmpfs", directory)
        has_bug, line = scenario(Cluster(directory, old_binary, new_binary))
        status, line = int(has_bug), ("BUG: " if has_bug else "OK: ") + line
    except CheckError as error:
        status, line = 1, f"BUG: {error}"
    except BaseException as error:
        traceback.print_exc()
        status, line = 2, f"SET-UP FAILED: {error}"
    signal.alarm(0)
    os.chdir("/")
    if log_directory := os.environ.get("LOG_DIRECTORY"):
        os.makedirs(log_directory, exist_ok=True)
        for host in os.listdir(directory):
            try_call(shutil.copy, f"{directory}/{host}/log", f"{log_directory}/{host}.log")
    end_own_processes(directory)
    print(line.replace("\n", " | "), flush=True)
    os._exit(status)


def run_reproduction(scenario, timeout=240):
    """Run a script that takes NELFS_BINARY, and the release's binary from RELEASE_BINARY."""
    if len(sys.argv) != 2:
        print(f"usage: RELEASE_BINARY=OLD_BINARY {sys.argv[0]} NELFS_BINARY")
        sys.exit(2)
    if "DEPLOYMENT_DIRECTORY" not in os.environ:
        sys.exit(run_in_namespaces(sys.argv[1:]).returncode)
    run_scenario(scenario, os.environ.get("RELEASE_BINARY", "RELEASE_BINARY-is-not-set"), sys.argv[1], timeout)


SCENARIOS = {
    "rolling": check_rolling_upgrade,
    "power_loss": check_power_loss,
    "failover": check_mixed_failover,
    "mounts": check_mount_upgrade,
    "outage": check_upgrade_in_outage,
}


def main():
    if len(sys.argv) < 3:
        print(__doc__)
        sys.exit(2)
    if "DEPLOYMENT_DIRECTORY" in os.environ:
        run_scenario(SCENARIOS[sys.argv[3]], sys.argv[1], sys.argv[2])

    def run_case(case):
        name, file_system = case.split(":")
        environment = {"FILE_SYSTEM": file_system}
        if "LOG_DIRECTORY" in os.environ:
            environment["LOG_DIRECTORY"] = f"{os.environ['LOG_DIRECTORY']}/{name}-{file_system}"
        with tempfile.TemporaryFile("w+") as output:  # A pipe would stay open in a blocked worker.
            result = run_in_namespaces([*sys.argv[1:3], name], environment, stdout=output, stderr=output)
            output.seek(0)
            print(f"== {case}\n{output.read()}", end="", flush=True)
        return result.returncode

    cases = [case for name in sys.argv[3:] or SCENARIOS for case in ([name] if ":" in name else [name + ":ext4", name + ":xfs"])]
    with concurrent.futures.ThreadPoolExecutor(int(os.environ.get("JOB_COUNT", 2))) as executor:
        statuses = dict(zip(cases, executor.map(run_case, cases)))
    failed_cases = [case for case in cases if statuses[case]]
    status = 1 if 1 in statuses.values() else 2 if failed_cases else 0
    print(
        f"{['OK', 'BUG', 'SET-UP FAILED'][status]}: {len(cases) - len(failed_cases)} of {len(cases)} cases hold, SEED={SEED}", *failed_cases
    )
    sys.exit(status)


if __name__ == "__main__":
    main()
