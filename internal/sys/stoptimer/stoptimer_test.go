package stoptimer

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// writeRaceOverlay returns a build overlay that widens the runtime's race from a few instructions to many microseconds.
func writeRaceOverlay(t *testing.T) string {
	const raceWindow = "// As soon as we switch to _Gsyscall, we are in danger of losing our P."
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	originalPath, patchedPath := filepath.Join(strings.TrimSpace(string(goRoot)), "src/runtime/proc.go"), filepath.Join(t.TempDir(), "proc.go")
	source, err := os.ReadFile(originalPath)
	require.NoError(t, err)
	require.Equal(t, 1, strings.Count(string(source), raceWindow), "reentersyscall has changed; check whether it still has the race")
	require.NoError(t, os.WriteFile(patchedPath, []byte(strings.Replace(string(source), raceWindow, "procyield(5000)", 1)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{originalPath: patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(patchedPath+".json", overlay, 0o600))
	return patchedPath + ".json"
}

// Without the timer, a stop that misses a thread lasts 60 s.
func TestStopOfTheWorldEndsBesideBlockedThreads(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "run", "-overlay", writeRaceOverlay(t), "./testdata/stops").CombinedOutput()
	require.NoError(t, err, "%s", output)
	longestMilliseconds, err := strconv.Atoi(strings.TrimSpace(string(output)))
	require.NoError(t, err)
	require.Less(t, time.Duration(longestMilliseconds)*time.Millisecond, 30*time.Second)
}

func TestEveryProgramThatCanBlockHasTheTimer(t *testing.T) {
	const module = "nelmark.example/nelfs/"
	// These make no system call that waits for another thread or process.
	nonblocking := []string{
		"internal/cluster/config.test", "internal/dev/bench/histogram.test", "internal/sys/netdelay.test", "internal/wire/metrics.test",
		"internal/state/recall.test", "internal/state/filelock.test", "internal/sys/bootclock.test", "internal/wire/codec.test",
		"internal/wire/protocol.test", "internal/sys/membuffer.test", "internal/sys/bufferpool.test", "internal/dev/knownissues", "internal/dev/knownissues.test",
		"internal/dev/bench/cproject.test", // It waits only for a compiler, which ends by itself.
	}
	const format = `{{if eq .Name "main"}}{{.ImportPath}} {{join .Deps " "}}{{end}}`
	output, err := exec.CommandContext(t.Context(), "go", "list", "-test", "-f", format, module+"...").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), module+"cmd/nelfs ")
	for line := range strings.Lines(string(output)) {
		packages := strings.Fields(line)
		if program := strings.TrimPrefix(packages[0], module); !slices.Contains(nonblocking, program) {
			assert.True(t, slices.Contains(packages, module+"internal/sys/stoptimer"), "%s must import internal/sys/stoptimer", program)
		}
	}
}
