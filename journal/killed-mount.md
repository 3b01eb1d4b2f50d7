# A mount that is killed with its watchdog

## Problem

The kernel aborts a FUSE connection when its last descriptor closes. A thread that invalidates a dirty page waits inside a write to `/dev/fuse`, for a WRITE that only the dead threads would answer. On 6.18 that wait is not killable, so the process keeps its descriptors and ports, and every caller blocks. The 7.3 test machine's wait is killable: the test of this case passes there without any fix, and must be run on an older kernel.

## Options

| Option | Assessment |
|---|---|
| Notify through a cloned descriptor | Closing the other ends the WRITEs that were read, but the next dirty page queues one that nobody reads. |
| `FUSE_REQUEST_TIMEOUT` | It would abort the connection whenever a program waits that long for a lock. |
| Move the watchdog to another cgroup | It does not survive the end of a container, and the tests have no systemd. Not built. |
| The next mount aborts the connection | Chosen. It does so before it opens its ports. The doctor names the state and that remedy. |

Callers therefore stay blocked from the kill until the next mount starts. They can be killed meanwhile, unless their request had been read.

## The pages that remain

An aborted connection keeps its pages and takes no notification (`fuse_dev_release`, `fuse_abort_conn`), so mappings and `sendfile` returned old data for ever. Only the last option was built; the others were judged by reasoning.

| Option | Assessment |
|---|---|
| `posix_fadvise` or `drop_caches` | They skip mapped pages. |
| `process_madvise` with `MADV_PAGEOUT` | It skips pages that two processes map, and those that were read ahead and are not mapped yet. |
| Reopen `/proc/PID/map_files` | `fuse_open` drops the pages only after a successful request. |
| Keep the device in systemd's descriptor store | It would cover every page. But the connection would outlive the kill, so callers would block until a mount starts, and containers have no such store. |
| The next mount duplicates each open descriptor with `pidfd_getfd`, and maps it | `fuse_file_mmap` calls `invalidate_inode_pages2` for a file with direct I/O, without a request. That also unmaps the pages from every process. |

The scan precedes the new session, which is what ends the old session's page holds early. Two cases remain: a file that is mapped and closed, and the time from the end of the page lease until the next mount starts.
