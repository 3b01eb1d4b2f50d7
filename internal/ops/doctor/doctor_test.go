package doctor

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/wire/protocol"
)

var soundKernel = map[string]string{
	"dev/fuse":                                   "present",
	"proc/filesystems":                           "\tfuseblk\nnodev\tfuse\nnodev\tfusectl",
	"proc/self/limits":                           "Max processes  100  100  processes\nMax open files  1024  524288  files",
	"proc/self/status":                           "Name:\tnelfs\nCapEff:\t000001ffffffffff",
	"proc/self/syscall":                          "0 0x3",
	"proc/sys/kernel/osrelease":                  "6.18.2-1-amd64",
	"proc/sys/kernel/threads-max":                "100000",
	"proc/sys/net/core/somaxconn":                "4096",
	"proc/sys/net/ipv4/neigh/default/gc_thresh3": "8192",
}

// findKernelProblems examines soundKernel with one file changed, or removed if content is empty.
func findKernelProblems(t *testing.T, changedPath, content string) []Finding {
	kernel, files := Kernel{Root: t.TempDir()}, maps.Clone(soundKernel)
	files[changedPath] = content
	for path, content := range files {
		if path = filepath.Join(kernel.Root, path); content != "" {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
			require.NoError(t, os.WriteFile(path, []byte(content+"\n"), 0o644))
		}
	}
	return SelectProblems(append(kernel.CheckForMount(), kernel.CheckForServer()...))
}

func TestEachKernelProblemHasItsRemedy(t *testing.T) {
	require.Empty(t, findKernelProblems(t, "proc/sys/kernel/osrelease", "10.0.1"))
	require.Empty(t, findKernelProblems(t, "proc/sys/fs/fuse/max_pages_limit", "1024"))
	require.Empty(t, findKernelProblems(t, "proc/sys/fs/fuse/max_request_timeout", "0"))
	require.Empty(t, findKernelProblems(t, "proc/self/limits", "Max open files  unlimited  unlimited  files"))
	require.Empty(t, findKernelProblems(t, "proc/sys/net/ipv4/neigh/default/gc_thresh3", ""))
	for _, test := range []struct {
		path, content string
		level         Level
		remedy        string
	}{
		{"proc/sys/kernel/osrelease", "5.4.0-150-generic", Failure, "5.12"},
		{"proc/sys/fs/fuse/default_request_timeout", "600", Failure, "fs.fuse.default_request_timeout=0"},
		{"proc/sys/fs/fuse/max_request_timeout", "600", Failure, "fs.fuse.max_request_timeout=0"},
		{"proc/sys/fs/fuse/max_pages_limit", "8", Failure, fmt.Sprint("fs.fuse.max_pages_limit=", 1<<20/os.Getpagesize())},
		{"dev/fuse", "", Failure, "modprobe fuse"},
		{"proc/filesystems", "ext4", Failure, "CONFIG_FUSE_FS"},
		{"proc/sys/kernel/yama/ptrace_scope", "3", Failure, "set it to 2"},
		{"proc/self/syscall", "", Failure, "TRACEHOOK"},
		{"proc/self/status", "Name:\tnelfs\nCapEff:\t000001fffff7ffff", Failure, "--cap-add SYS_PTRACE"},
		{"proc/self/limits", "Max open files  1024  4096  files", Warning, "LimitNOFILE"},
		{"proc/sys/net/core/somaxconn", "128", Warning, "somaxconn=4096"},
		{"proc/sys/net/ipv4/neigh/default/gc_thresh3", "1024", Warning, "gc_thresh3=8192"},
		{"proc/sys/kernel/threads-max", "4000", Warning, "threads-max="},
	} {
		problems := findKernelProblems(t, test.path, test.content)
		require.NotEmpty(t, problems, test)
		require.Equal(t, test.level, problems[0].Level, test)
		require.Contains(t, problems[0].Remedy, test.remedy)
	}
}

func TestThresholds(t *testing.T) {
	const day = 24 * time.Hour
	for expected, findings := range map[Level][]Finding{
		OK: {
			CheckExpiry("a", time.Now().Add(15*day)), CheckClockOffset("a", -time.Second), CheckSpace("a", protocol.Usage{}),
			CheckSpace("a", protocol.Usage{BlockCount: 1000, AvailableBlockCount: 60, FileCount: 1000, FreeFileCount: 60}),
		},
		Warning: {
			CheckExpiry("a", time.Now().Add(13*day)), CheckClockOffset("a", -2*time.Second), CheckClockOffset("a", 2*time.Second),
			CheckSpace("a", protocol.Usage{BlockCount: 1000, AvailableBlockCount: 40}), CheckSpace("a", protocol.Usage{FileCount: 1000, FreeFileCount: 40}),
		},
		Failure: {CheckExpiry("a", time.Now().Add(-day))},
	} {
		for _, finding := range findings {
			require.Equal(t, expected, finding.Level, finding.Detail)
			require.Equal(t, expected == OK, finding.Remedy == "")
		}
	}
}
