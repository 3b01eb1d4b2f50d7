// Package injectedbug proves that a test can fail: it compiles a bug into the
// product through a build overlay, which leaves the source files as they are.
package injectedbug

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Bug replaces the only occurrence of Original in the product's source, so code can move between files.
type Bug struct {
	Original, Replacement string
}

// RequireFailure runs `go test` with arguments and the bug, which also reaches
// programs that the tests build. It returns the output of the failed tests. The
// working directory must be a directory of test/.
func (b Bug) RequireFailure(t *testing.T, arguments ...string) string {
	command := exec.CommandContext(t.Context(), "go", append([]string{"test", "-count=1", "-failfast", "-vet=off"}, arguments...)...)
	command.Env = append(os.Environ(), "GOFLAGS="+os.Getenv("GOFLAGS")+" -overlay="+b.writeOverlay(t))
	output, _ := command.CombinedOutput() // The output tells a failed test from a failed build.
	_, failure, found := strings.Cut(string(output), "--- FAIL: ")
	require.True(t, found, "no test failed:\n%s", output)
	require.NotContains(t, failure, "build nelfs", "the bug does not compile")
	return failure
}

func (b Bug) writeOverlay(t *testing.T) string {
	directory := t.TempDir()
	patchedPath, overlayPath := filepath.Join(directory, "patched.go"), filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(patchedPath, []byte(b.readPatchedSource(t)), 0o600))
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{b.FindSourcePath(t): patchedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
