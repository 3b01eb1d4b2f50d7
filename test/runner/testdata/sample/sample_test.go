// Package sample has the tests that the runner's tests run.
package sample

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// mountOnce fails if another test has run in this mount namespace.
func mountOnce(t *testing.T) {
	mounts, err := os.ReadFile("/proc/self/mounts")
	require.NoError(t, err)
	require.False(t, strings.Contains(string(mounts), "runner-sample "))
	require.NoError(t, unix.Mount("runner-sample", "..", "tmpfs", 0, ""))
}

func TestPassesFirst(t *testing.T)  { mountOnce(t) }
func TestPassesSecond(t *testing.T) { mountOnce(t) }

var hasFlag = flag.Bool("sample-flag", false, "make a subtest pass")

func TestFails(t *testing.T) {
	t.Run("passing", func(t *testing.T) { require.True(t, *hasFlag) })
	t.Run("failing", func(t *testing.T) {
		require.NoError(t, os.WriteFile(os.TempDir()+"/node.log", []byte("line of a node's log"), 0o600))
		t.Fatal("message of the failure")
	})
}

func TestExitsEarly(*testing.T) { os.Exit(0) }

func FuzzSeedFails(f *testing.F) {
	f.Add(1)
	f.Fuzz(func(t *testing.T, _ int) { t.Fatal("message of the seed") })
}

func Example_wrongOutput() {
	fmt.Println("actual")
	// Output: expected
}
