#!/bin/bash
# reproduction: bug=outage-1 set=quick expected=pass
# Starts a program from a hard mount, and makes the server unreachable. The program makes no file
# call, but the mount drops its pages. Expected: it continues afterwards, and exits with 0.
# shellcheck source=common.sh
. "$(dirname "$0")/common.sh"
start_outage_cluster 35
cc -x c -o "$mount0/renderer" - <<C || exit 2
#include <stdio.h>
#include <unistd.h>
int main(void) {
    for (int step = 0; step < 10; step++) {
        printf("step %d\n", step);
        fflush(stdout);
        sleep(1);
    }
}
C
timeout $((outage_seconds + 100)) "$mount0/renderer" >"$work_directory/progress.log" &
program_pid=$!
timeout 60 sh -c "until [ -s '$work_directory/progress.log' ]; do sleep 0.05; done" || exit 2
run_outage
wait "$program_pid"
program_status=$?
step_count=$(wc -l <"$work_directory/progress.log")
echo "program_status=$program_status step_count=$step_count"
((program_status == 0 && step_count == 10))
