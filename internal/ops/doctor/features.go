package doctor

import (
	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/mount/kernel"
)

// CheckFUSEFeatures returns the findings about the results of kernel.Probe.
func CheckFUSEFeatures(features kernel.Features, probeErr error) []Finding {
	if probeErr != nil {
		return []Finding{{Warning, "kernel", "cannot try the kernel's FUSE features: " + probeErr.Error(), "run the doctor as root, with /dev/fuse and CAP_SYS_ADMIN"}}
	}
	var findings []Finding
	addUnless := func(hasFeature bool, finding Finding) {
		if !hasFeature {
			findings = append(findings, finding)
		}
	}
	addUnless(features.HasSharedMappings, Finding{
		Warning, "kernel", "mmap with MAP_SHARED gives ENODEV on a mount, so SQLite's WAL mode and Go's build cache fail there",
		"upgrade to Linux 6.6 or later, or give SQLite a rollback journal or locking_mode=EXCLUSIVE, and Go a local GOCACHE",
	})
	addUnless(features.ShowsStacks, Finding{
		Warning, "kernel", "/proc/PID/stack shows no functions, so some inotify and fanotify watches need no read permission",
		"use a kernel with CONFIG_STACKTRACE and CONFIG_KALLSYMS",
	})
	if err := features.AnnotationError; err != nil {
		findings = append(findings, Finding{
			Warning, "kernel", "FUSE requests have no annotation, so writes and path operations through io_uring give EOPNOTSUPP on a mount: " + err.Error(), annotation.Remedy,
		})
	} else {
		addUnless(features.IdentifiesRings, Finding{
			Warning, "kernel", "this process may not use io_uring, so reads and writes through io_uring give EOPNOTSUPP on its mounts", "permit io_uring_setup(2) for the mount",
		})
	}
	addUnless(features.KeepsDentryAfterError, newFinding("kernel",
		"a failed lookup invalidates its dentry, so some calls on a mountpoint or a directory in use give ENOMEM for EACCES or ETIMEDOUT"))
	addUnless(features.AdvancesRingPosition, newFinding("kernel",
		"io_uring does not advance the file position, so a mount does that, and gives EOPNOTSUPP for a registered file"))
	addUnless(features.HasPrune, newFinding("kernel", "FUSE has no NOTIFY_PRUNE, so a mount evicts all its unused inodes to release one"))
	addUnless(features.HasBirthTime, newFinding("kernel", "statx gives no birth time on a mount"))
	addUnless(features.RefusesFileHandles, newFinding("kernel", "name_to_handle_at succeeds on a mount, but the handle of an unused file gives ESTALE"))
	addUnless(len(findings) > 0, newFinding("kernel", "FUSE has every feature that a mount uses"))
	return findings
}
