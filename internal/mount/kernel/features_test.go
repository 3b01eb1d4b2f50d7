package kernel

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Other tests expect less of a kernel that lacks a feature, so the probe must not miss one.
func TestProbeFindsTheFeaturesOfMainlineKernels(t *testing.T) {
	var name unix.Utsname
	require.NoError(t, unix.Uname(&name))
	release := make([]int, 2)
	_, err := fmt.Sscanf(unix.ByteSliceToString(name.Release[:]), "%d.%d", &release[0], &release[1])
	require.NoError(t, err)
	features, err := Probe()
	require.NoError(t, err)
	requireSince := func(hasFeature bool, firstRelease ...int) {
		t.Helper()
		require.True(t, hasFeature || slices.Compare(release, firstRelease) < 0, "%+v", features)
	}
	requireSince(features.ShowsStacks, 2, 6)
	requireSince(features.HasSharedMappings, 6, 6)
	requireSince(features.HasBirthTime, 6, 6)
	requireSince(features.RefusesFileHandles, 6, 12)
	requireSince(features.HasPrune, 6, 18)
	requireSince(features.KeepsDentryAfterError, 7, 3)
}
