package workstation_test

import "testing"

// Each command sees its own files in place of /proc/sys/fs/fuse, so the host's settings do not change.
func TestUnsafeFUSESysctlsAreRefused(t *testing.T) {
	f := newFixture(t)
	const script = `mount -t tmpfs none /proc/sys/fs && mkdir /proc/sys/fs/fuse && echo "$2" >"/proc/sys/fs/fuse/$1" && shift 2 && exec "$@"`
	for name, value := range map[string]string{"default_request_timeout": "600", "max_request_timeout": "600", "max_pages_limit": "8"} {
		expected, prefix := "fs.fuse."+name+" is "+value, []string{"--mount", "sh", "-c", script, "sh", name, value, "timeout", "20", f.binary}
		f.requireFailure(1, expected, "unshare", append(prefix, "mount", "--config", f.configPath, f.mountpoint)...)
		f.requireFailure(1, expected, "unshare", append(prefix, "doctor", "--config", f.configPath)...)
	}
}
