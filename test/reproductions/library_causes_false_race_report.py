#!/usr/bin/python3
# reproduction: bug=programs-3 set=long expected=pass
"""Under `nelfs run`, a race-free program built with `gcc -fsanitize=thread` reports data races and exits with 66.

Three threads each write and read their own file on a mount. CONTROL=1 leaves `nelfs run` out.
"""
import os
import subprocess
import sys
import traceback

from harness import Cluster, get_option

IS_CONTROL, RUN_COUNT = get_option("CONTROL", 0), 10
SOURCE = r"""
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>

static void *use_file(void *path) {
    for (int index = 0; index < 30; index++) {
        int descriptor = open(path, O_RDWR | O_CREAT, 0644);
        write(descriptor, "x", 1);
        close(descriptor);
        FILE *stream = fopen(path, "r");
        fgetc(stream);
        fclose(stream);
    }
    return NULL;
}

int main(int count, char **arguments) {
    pthread_t threads[count];
    for (int index = 1; index < count; index++)
        pthread_create(&threads[index], NULL, use_file, arguments[index]);
    for (int index = 1; index < count; index++)
        pthread_join(threads[index], NULL);
}
"""


def run_scenario(cluster):
    program = cluster.local_directory + "/program"
    subprocess.run(["gcc", "-g", "-fsanitize=thread", "-pthread", "-x", "c", "-", "-o", program], input=SOURCE, text=True, check=True)
    os.mkdir(cluster.get_path(0, "output"))
    command = [program, *(cluster.get_path(0, f"output/{index}") for index in range(3))]
    prefix = [] if IS_CONTROL else [cluster.binary, "run", "--"]
    results = [subprocess.run(prefix + command, capture_output=True, text=True, timeout=20) for _ in range(RUN_COUNT)]
    summaries = {line for result in results for line in result.stderr.splitlines() if line.startswith("SUMMARY")}
    for summary in sorted(summaries):
        print(summary)
    failed_count = sum(result.returncode != 0 for result in results)
    print(f"failed_runs={failed_count} of {RUN_COUNT} exit_statuses={sorted({result.returncode for result in results})}")
    return int(failed_count > 0)


try:
    with Cluster(1, 1, ["--file-system", "ext4"], image_size=1 << 30) as cluster:
        exit_status = run_scenario(cluster)
except Exception as error:
    traceback.print_exc()
    print(f"set-up failed: {error}")
    exit_status = 2
sys.exit(exit_status)
