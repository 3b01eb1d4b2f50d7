package doctor

import (
	"crypto/x509"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The alert rules in monitoring/ have the same thresholds.
const (
	minCertificateValidity = 14 * 24 * time.Hour
	minFreeFraction        = 0.05
	maxClockOffset         = time.Second
	// MaxFlushAge is how long a flush of the log may run before the disk counts as stalled.
	MaxFlushAge = 5 * time.Second
)

const clockRemedy = "run chrony or systemd-timesyncd on every host: make compares servers' file times with clients' clocks"

// CheckClockOffset judges by how much a server's clock is ahead of this host's.
func CheckClockOffset(server string, offset time.Duration) Finding {
	if offset.Abs() <= maxClockOffset {
		return newFinding("clock", "servers that are not named here agree with this host within %v", maxClockOffset)
	}
	return Finding{Warning, "clock", fmt.Sprintf("the clock of %s differs from this host's by %+.1f s", server, offset.Seconds()), clockRemedy}
}

// CheckExpiry judges the end of the certificate of host.
func CheckExpiry(host string, expiry time.Time) Finding {
	return newFinding("certificate", "that of %s is valid until %s", host, expiry.Format(time.DateOnly)).
		raiseIf(time.Until(expiry) < 0, Failure, "enroll the host again with `nelfs join TOKEN`").
		raiseIf(time.Until(expiry) < minCertificateValidity, Warning, "it has not been renewed; check that the host reaches the server of `nelfs init`, and read the host's log")
}

// CheckCertificate judges a certificate that has loaded, and the mode of its key's file.
func CheckCertificate(certificate *x509.Certificate, keyPath string) Finding {
	if info, err := os.Stat(keyPath); err == nil && info.Mode()&0o077 != 0 {
		return Finding{Failure, "certificate", fmt.Sprintf("%s has mode %04o, so other users can act as this host", keyPath, info.Mode().Perm()),
			"run `chmod 600` on it; if it may have been read, run `nelfs host revoke` and enroll the host again"}
	}
	return CheckExpiry(certificate.Subject.CommonName, certificate.NotAfter)
}

// CheckSpace judges the free blocks and inodes of a volume.
func CheckSpace(name string, usage protocol.Usage) Finding {
	getFraction := func(part, whole uint64) float64 { return float64(part+1) / float64(whole+1) } // tmpfs may have no limit
	blocks, inodes := getFraction(usage.AvailableBlockCount, usage.BlockCount), getFraction(usage.FreeFileCount, usage.FileCount)
	return newFinding("space", "volume %s has %.0f%% of its bytes and %.0f%% of its inodes free", name, 100*blocks, 100*inodes).
		raiseIf(min(blocks, inodes) < minFreeFraction, Warning, "delete files or grow the file system; unlinked files take space until their last close")
}

// CheckVolumes judges the directories and file systems of a server's volumes.
func CheckVolumes(volumes map[string]volume.Options) (findings []Finding) {
	for _, name := range slices.Sorted(maps.Keys(volumes)) {
		options := volumes[name]
		if err := volume.CheckState(options); err != nil {
			findings = append(findings, NewFailure("file system", fmt.Errorf("volume %s: %w", name, err), "do as that says, and restart the server"))
			continue
		}
		safety := newFinding("file system", "that of volume %s recovers from a power loss", name)
		if err := volume.CheckFileSystem(options.ExportDirectory); err != nil {
			safety = Finding{Warning, "file system", fmt.Sprintf("volume %s: %v", name, err), "do as that says, and remove allow_unsafe_file_system"}
		}
		findings = append(findings, safety, checkExport(name, options.ExportDirectory))
	}
	return findings
}

func checkExport(name, directory string) Finding {
	export, err := tree.Open(directory)
	var usage *protocol.Usage
	if err == nil {
		defer export.Close()
		usage, err = export.GetUsage()
	}
	if err != nil {
		return NewFailure("file system", fmt.Errorf("volume %s: %w", name, err), "run as root, outside a user namespace")
	}
	return CheckSpace(name, *usage)
}
