"""Local cluster control and measurement functions for the reproduction scripts."""
import contextlib
import errno
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

WORK_DIRECTORY = tempfile.gettempdir() + "/nelfs-reproductions"


def get_option(name, default):
    """Return environment variable name, converted to the type of default."""
    return type(default)(os.environ.get(name, default))


def format_error(error):
    return errno.errorcode.get(error.errno, str(error.errno))


class Cluster:
    """A local cluster that is started on entry and removed on exit."""

    def __init__(self, client_count=2, server_count=1, options=(), image_size=None):
        self.binary = os.path.abspath(sys.argv[1])
        os.makedirs(WORK_DIRECTORY, exist_ok=True)
        self.directory = tempfile.mkdtemp(prefix="cluster-", dir=WORK_DIRECTORY)
        os.chmod(self.directory, 0o755)
        self.options = ["--servers", str(server_count), "--clients", str(client_count), *options]
        self.client_count, self.child_pids = client_count, []
        self.local_directory = self.directory + "/local"
        os.mkdir(self.local_directory)
        if image_size:
            with open(self.directory + "/cluster.toml", "w") as settings:
                settings.write(f"image_size = {image_size}\n")

    def run_command(self, command, *arguments, check=True):
        result = subprocess.run(
            [self.binary, "cluster", command, "--dir", self.directory, *arguments], capture_output=True, text=True, timeout=180
        )
        if result.returncode and check:
            raise RuntimeError(f"cluster {command} exited with {result.returncode}: {result.stderr}")
        return result

    def run_admin(self, *arguments, timeout=180):
        return subprocess.run(
            [self.binary, *arguments, "--config", self.directory + "/admin.toml"], capture_output=True, text=True, timeout=timeout
        )

    def __enter__(self):
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
        try:
            self.run_command("up", *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for pid in self.child_pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
        log_directory = f"{WORK_DIRECTORY}/logs/{os.path.basename(sys.argv[0])}"
        shutil.rmtree(log_directory, ignore_errors=True)
        os.makedirs(log_directory, exist_ok=True)
        for node in os.listdir(self.directory):
            with contextlib.suppress(OSError):
                shutil.copy(f"{self.directory}/{node}/log", f"{log_directory}/{node}.log")
        for _ in range(3):
            if self.run_command("down", check=False).returncode == 0:
                shutil.rmtree(self.directory, ignore_errors=True)
                return
            time.sleep(2)
        print(f"cluster down failed for {self.directory}", file=sys.stderr)

    def get_path(self, client_index, name="", volume_index=0):
        return f"{self.directory}/mnt/client{client_index}/vol{volume_index}/{name}"

    def get_pid(self, node):
        with open(f"{self.directory}/{node}/pid") as pid_file:
            return int(pid_file.read())

    def send_signal(self, node, number):
        os.kill(self.get_pid(node), number)

    def read_log(self, node):
        with open(f"{self.directory}/{node}/log", errors="replace") as log:
            return log.read()

    def read_status(self, node, field):
        """Return the integer value of field in /proc/PID/status, or 0 if node is dead."""
        with contextlib.suppress(OSError), open(f"/proc/{self.get_pid(node)}/status") as status:
            for line in status:
                if line.startswith(field + ":"):
                    return int(line.split()[1])
        return 0

    def start_child(self, function, *arguments):
        """Run function in a child process. wait_for_result returns its JSON-encodable result."""
        result_file = tempfile.TemporaryFile("w+", dir=WORK_DIRECTORY)
        sys.stdout.flush()
        pid = os.fork()
        if pid == 0:
            try:
                signal.signal(signal.SIGTERM, signal.SIG_DFL)
                json.dump(function(*arguments), result_file)
                result_file.flush()
            except BaseException:
                traceback.print_exc()
            finally:
                sys.stdout.flush()
                os._exit(0)
        self.child_pids.append(pid)
        return pid, result_file

    def wait_for_result(self, child):
        pid, result_file = child
        os.waitpid(pid, 0)
        self.child_pids.remove(pid)
        with result_file:
            result_file.seek(0)
            return json.loads(result_file.read() or "null")

    def kill_child(self, child):
        os.kill(child[0], signal.SIGKILL)
        self.wait_for_result(child)


def measure_calls(function, duration, interval=0.0):
    """Call function repeatedly for duration seconds. Return counts, errors and latencies in ms."""
    latencies, errors, end = [], {}, time.monotonic() + duration
    while (start := time.monotonic()) < end or not latencies:
        try:
            function()
        except OSError as error:
            errors[format_error(error)] = errors.get(format_error(error), 0) + 1
        latencies.append(time.monotonic() - start)
        if interval:
            time.sleep(interval)
    latencies.sort()

    def get_quantile(fraction):
        return round(1000 * latencies[int(fraction * (len(latencies) - 1))], 3)

    return {"count": len(latencies), "p50": get_quantile(0.5), "p99": get_quantile(0.99), "max": get_quantile(1), "errors": errors}


def write_file(path, data=b""):
    with open(path, "wb") as output:
        output.write(data)


def create_and_unlink(path):
    os.close(os.open(path, os.O_CREAT | os.O_WRONLY))
    os.unlink(path)


def set_user(uid):
    os.setgroups([])
    os.setgid(uid)
    os.setuid(uid)


def run_scenario_and_exit(scenario):
    """Run scenario(), which returns (has_bug, result_line). Exit with 1, 0, or 2 if the set-up failed."""
    try:
        has_bug, result_line = scenario()
    except Exception as error:
        traceback.print_exc()
        print(f"set-up failed: {error!r}")
        sys.exit(2)
    print(result_line)
    sys.exit(int(has_bug))


def compare_with_local_disk(function, options=("--identity", "client")):
    """Exit with 1 if function(first, second) returns another result for two mounts of a volume than for a local directory.

    Each call runs in a child process. With CONTROL=1, both use a local directory.
    """

    def compare_results():
        os.umask(0)
        with Cluster(2, options=options) as cluster:
            reference, control = (f"{cluster.local_directory}/{name}/" for name in ("reference", "control"))
            for path in reference, control:
                os.mkdir(path, 0o1777)
            subjects = (control, control) if get_option("CONTROL", 0) else (cluster.get_path(0), cluster.get_path(1))
            expected, actual = (cluster.wait_for_result(cluster.start_child(function, *pair)) for pair in ((reference, reference), subjects))
        if None in (expected, actual):
            raise RuntimeError(f"{function.__name__} returned {expected} for the local directory and {actual} for the mounts")
        return actual != expected, f"local={expected} nelfs={actual}"

    run_scenario_and_exit(compare_results)
