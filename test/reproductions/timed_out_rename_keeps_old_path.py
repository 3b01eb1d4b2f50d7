#!/usr/bin/python3
# reproduction: bug=faults-2 set=long expected=pass
"""faults-2: an append and a rename that time out on a hung device are applied, and their own mount must show that."""
import array
import concurrent.futures
import fcntl
import os
import signal
import termios
import time

from deployment import SetupError, run_script
from faulty_disk import LAST_OFFSET, FaultyDisk
from harness import format_error, write_file

PROCESS_ID = LAST_OFFSET + 1


class PausableDisk(FaultyDisk):
    def serve_requests(self, image, device):
        self.state[PROCESS_ID] = os.getpid()
        super().serve_requests(image, device)


def get_result(function, *arguments):
    try:
        function(*arguments)
        return "ok"
    except OSError as error:
        return format_error(error)


def main(deployment):
    (server,) = deployment.add_servers(1)
    deployment.run_admin("volume", "add", "assets", server.get_location("assets", creates=True))
    server.stop()
    disk = PausableDisk(server)
    server.start()
    root = deployment.add_workstation().mountpoint + "/assets"
    os.makedirs(root + "/parent/old")
    write_file(root + "/log", b"first")
    writer, reader = os.open(root + "/log", os.O_WRONLY | os.O_APPEND | os.O_SYNC), os.open(root + "/log", os.O_RDONLY)
    os.chdir(root + "/parent/old")
    time.sleep(2)
    os.kill(disk.state[PROCESS_ID], signal.SIGSTOP)
    try:
        with concurrent.futures.ThreadPoolExecutor() as executor:
            calls = [(os.write, writer, b"second"), (os.rename, root + "/parent/old", root + "/parent/new")]
            results = list(executor.map(lambda call: get_result(*call), calls))
    finally:
        os.kill(disk.state[PROCESS_ID], signal.SIGCONT)
    while get_result(os.pread, reader, 1, 0) != "ok":
        time.sleep(0.01)
    name, size = os.path.basename(os.getcwd()), array.array("i", [0])
    fcntl.ioctl(reader, termios.FIONREAD, size)
    stored_names, stored_size = os.listdir(server.disk + "/assets/parent"), os.stat(server.disk + "/assets/log").st_size
    os.chdir("/")
    summary = f"calls={results} working_directory={name} size={size[0]} stored_names={stored_names} stored_size={stored_size}"
    if results != ["ETIMEDOUT"] * 2:
        raise SetupError(summary)
    return [name] != stored_names or size[0] != stored_size, summary


run_script(main)
