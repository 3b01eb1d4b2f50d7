package simulation

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/injectedbug"
)

// patch replaces the only occurrence of original in a source file.
type patch struct{ file, original, replacement string }

// synctest makes time deterministic, but not the Go runtime. These patches,
// relative to GOROOT/src, remove the rest; see journal/simulation.md. They need
// GOMAXPROCS=1 and no garbage collection, and never reach the product's binary.
var runtimePatches = []patch{
	// Map order. The number of these draws depends on inode numbers, so they get a constant.
	{"runtime/rand.go", "globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
	{"runtime/rand.go", "func rand() uint64 {", `func rand() uint64 { return 0x9e3779b97f4a7c15 }

var scheduleState uint64

//go:nosplit
func drawSchedule(limit uint32) uint32 {
	scheduleState = scheduleState*6364136223846793005 + 1442695040888963407
	return uint32(scheduleState >> 32 * uint64(limit) >> 32)
}

func unusedRand() uint64 {`},
	// A context cancels its children in the order of a map whose keys are addresses.
	{"runtime/alg.go", "func interhash(p unsafe.Pointer, h uintptr) uintptr {", "func interhash(p unsafe.Pointer, h uintptr) uintptr { return h }\n\nfunc unusedHash(p unsafe.Pointer, h uintptr) uintptr {"},
	// The order of select cases, simultaneous timers and woken goroutines stays shuffled, reproducibly.
	{"runtime/select.go", "j := cheaprandn(uint32(norder + 1))", "j := uint32(0)\nif getg().bubble != nil { j = drawSchedule(uint32(norder + 1)) }"},
	{"runtime/time.go", "t.rand = cheaprand()", "t.rand = drawSchedule(1 << 31)"},
	{"runtime/proc.go", "if randomizeScheduler && next && randn(2) == 0 {", "if gp.bubble != nil && next && drawSchedule(2) == 0 {"},
	// No preemption, and no other goroutine runs during a slow system call.
	{"runtime/proc.go", "if retake(now) != 0 {", "if false {"},
	// A standby holds mutexes across its simulated disk accesses, so time must pass while
	// another goroutine waits for one. A mutex's starvation mode depends on real time.
	{"runtime/runtime2.go", "[len(waitReasonStrings)]bool{\n\twaitReasonChanReceiveNilChan: ",
		"[len(waitReasonStrings)]bool{\nwaitReasonSyncMutexLock: true, waitReasonSyncRWMutexLock: true, waitReasonSyncRWMutexRLock: true,\nwaitReasonChanReceiveNilChan: "},
	{"internal/sync/mutex.go", "starvationThresholdNs = 1e6", "starvationThresholdNs = 1e18"},
	// A file ID's second half, the generation, is random. It would decide the order of a catch-up's maps.
	{"runtime/alg.go", "return memhash(p, h, 16)", "return memhash(p, h, 8)"},
	// Inode numbers, generations and file times come from the kernel. Padded to five
	// bytes, which decoders accept, they do not change the sizes of log records.
	{"encoding/binary/varint.go", "func AppendUvarint(buf []byte, x uint64) []byte {", `func AppendUvarint(buf []byte, x uint64) []byte {
	if x >= 1<<7 {
		buf, x = append(buf, byte(x)|0x80, byte(x>>7)|0x80, byte(x>>14)|0x80, byte(x>>21)|0x80), x>>28
	}`},
	// Likewise between the replicas, where a message's size decides how many writes it takes.
	{"encoding/gob/encode.go", "bits.LeadingZeros64(x) >> 3", "bits.LeadingZeros64(x) >> 7"},
	{"encoding/gob/encode.go", "if x <= 0x7F {", "if false {"},
	// The product's session IDs and backoff.
	{"math/rand/v2/rand.go", "\treturn runtime_rand()\n}", "\treturn fixedSource.Uint64()\n}\n\nvar fixedSource = NewPCG(1, 2)"},
}

// A goroutine outside the simulation would reorder those inside. Without garbage collection, nothing stops the world.
var stopTimerPatch = injectedbug.Bug{Original: "go keepTimerPending(time.AfterFunc(backupDelay, func() {}))"}

// A run that reaches GOMEMLIMIT starts the collector, which reorders its goroutines. Some allocate 2 GiB.
var deterministicEnvironment = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=4GiB"}

// buildSimulator compiles this package with runtimePatches and bugs, and returns the path of the test binary.
func buildSimulator(t *testing.T, bugs ...injectedbug.Bug) string {
	goRoot, err := exec.CommandContext(t.Context(), "go", "env", "GOROOT").Output()
	require.NoError(t, err)
	var productPatches []patch
	for _, bug := range append(bugs, stopTimerPatch) {
		productPatches = append(productPatches, patch{bug.FindSourcePath(t), bug.Original, bug.Replacement})
	}

	directory, replacements := t.TempDir(), map[string]string{}
	for root, patches := range map[string][]patch{filepath.Join(strings.TrimSpace(string(goRoot)), "src"): runtimePatches, "/": productPatches} {
		for _, p := range patches {
			path := filepath.Join(root, p.file)
			current, isPatched := replacements[path]
			if !isPatched {
				current, replacements[path] = path, filepath.Join(directory, fmt.Sprint(len(replacements), ".go"))
			}
			source, err := os.ReadFile(current)
			require.NoError(t, err)
			require.Equal(t, 1, strings.Count(string(source), p.original), "occurrences of %q in %s; update the patch", p.original, path)
			require.NoError(t, os.WriteFile(replacements[path], []byte(strings.Replace(string(source), p.original, p.replacement, 1)), 0o600))
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath, binaryPath := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "simulator")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-race=false", "-vet=off", "-overlay", overlayPath, "-o", binaryPath).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return binaryPath
}
