# mirror-15: on ext4 a catch-up changes the project of a special file

State: fixed

## Found by

The fix of [outages-12](outages-12.md), which covers XFS.

## Symptom

The copy of a symlink or a special file gets its directory's project. `volume compare` does not check it.

## Cause

On ext4, no call before Linux 6.17 reads the project of such an inode.

## Fix

The source reads `i_projid` from the inode table on the block device, which it already opens. `volume compare` now checks the project of such a file on both file systems, and a scan creates it again if that differs and it has one name.

## Test

`TestReadProjectIDOfSpecialFilesOnExt4` in `internal/storage/tree`, and `TestScanRepairsTheProjectsOfSpecialFiles` in `internal/mirror/replica`. Only a kernel with quota formats mounts ext4 with projects for writing, so the whole copy on ext4 is tested by

    SUITES=internal/mirror/replica TEST_FLAGS='-test.run=ProjectsOfSpecialFiles -ext4-projects' scripts/test-kernels 6.1
