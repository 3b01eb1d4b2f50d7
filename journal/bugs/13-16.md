# 13-16: shared mappings and deleted files on older kernels

State: open

## Found by

The first review of the release.

## Symptom

Before Linux 6.18 deleted files kept their space, and before 6.16 shared mappings were silently incoherent. Before 6.6 `MAP_SHARED` gives ENODEV.

## Cause

`fuse_file_mmap` refuses a shared mapping of a file with direct I/O before 6.6.

## Attempts

The first two are fixed; see [old-kernels.md](../old-kernels.md). `fuse_file_mmap` gives ENODEV unless the connection has `FUSE_DIRECT_IO_ALLOW_MMAP`, which Linux 6.1 lacks. Without direct I/O the kernel would answer `read` from its cache, so the explicit error stays.

## Test

`deleted-file-keeps-space.sh`; `shared-mapping.sh`, which is expected to fail.

## Known issue

| Group | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| Kernels | error or delay | An older kernel | [Explicit errors](../../docs/reference/kernels.md), such as `ENODEV` for `MAP_SHARED` before Linux 6.6 | Linux 7.3 |
