package crash

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var injectBugs = flag.Bool("inject-bugs", false, "run the checkers against each injected bug")

// injectedBug replaces the only occurrence of original in a file of internal/.
type injectedBug struct {
	name, file, original, replacement string
}

var logBugs = []injectedBug{
	{"batch is not synced", "wal/file.go", "}\n\treturn f.ring.Sync()", "}\n\treturn nil"},
	{"checkpoint is not synced", "wal/file.go", "return file.Sync()", "return nil"},
	{"one checkpoint file", "wal/file.go", "h.Identity = f.identity", "h.Identity, h.Sequence = f.identity, 2*h.Sequence"},
	{"no end marker", "wal/file.go", "return f.writeBatch(allocateAligned(headerSize), position)", "return nil"},
	{"recovery does not sync what it read", "wal/recover.go", "errors.Join(f.ring.Sync(), f.checkpoints[newest.Sequence%2].Sync())", "error(nil)"},
	{"later batches are ignored", "wal/recover.go", "max(durable, h.Start)", "max(durable, 0*h.Start)"},
	{"identity is ignored", "wal/recover.go", "ok && h.Identity == r.identity", "ok"},
	{"payload checksum is ignored", "wal/format.go", "computeChecksum(h.Identity, payload) == h.PayloadChecksum", "true"},
	{"pins are ignored", "wal/log.go", "start := l.getOldestPinLocked(l.batchStart)", "start := l.batchStart"},
	{"snapshot is ahead of the log", "wal/log.go", "err := l.Flush(math.MaxUint64)", "err := l.Flush(0)"},
	{"ring is reused before the checkpoint", "wal/log.go", "\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot", "\t\tl.head = start\n\t\tl.mutex.Unlock()\n\t\terr := l.persistSnapshot"},
}

// TestCheckersDetectInjectedBugs compiles each bug into the product through an
// overlay, and expects a test to fail.
func TestCheckersDetectInjectedBugs(t *testing.T) {
	if !*injectBugs {
		t.Skip("takes minutes; run it with -inject-bugs")
	}
	for packages, bugs := range map[string][]injectedBug{"../../internal/wal": logBugs} {
		for _, bug := range bugs {
			t.Run(bug.name, func(t *testing.T) {
				t.Parallel()
				arguments := append([]string{"test", "-count=1", "-failfast", "-vet=off", "-overlay", writeOverlay(t, bug)}, strings.Fields(packages)...)
				output, _ := exec.CommandContext(t.Context(), "go", arguments...).CombinedOutput()
				_, failure, found := strings.Cut(string(output), "--- FAIL: ")
				require.True(t, found, "no test failed:\n%s", output)
				t.Logf("detected by %.300s", strings.Join(strings.Fields(failure), " "))
			})
		}
	}
}

func writeOverlay(t *testing.T, bug injectedBug) string {
	sourcePath, err := filepath.Abs(filepath.Join("../../internal", bug.file))
	require.NoError(t, err)
	source, err := os.ReadFile(sourcePath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), bug.original), "occurrences of %q in %s", bug.original, bug.file)

	patchedPath, overlayPath := filepath.Join(t.TempDir(), "patched.go"), filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(patchedPath, []byte(strings.Replace(string(source), bug.original, bug.replacement, 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{sourcePath: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
