package doctor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
)

func TestEachMissingFUSEFeatureIsNamed(t *testing.T) {
	features := kernel.Features{
		KeepsDentryAfterError: true, HasSharedMappings: true, HasBirthTime: true, HasPrune: true, RefusesFileHandles: true, ShowsStacks: true, AdvancesRingPosition: true,
	}
	require.Empty(t, SelectProblems(CheckFUSEFeatures(features, nil)))
	require.Len(t, SelectProblems(CheckFUSEFeatures(features, unix.EPERM)), 1)
	require.Len(t, SelectProblems(CheckFUSEFeatures(kernel.Features{}, nil)), 2)
	for expected, hasFeature := range map[string]*bool{
		"ENOMEM": &features.KeepsDentryAfterError, "MAP_SHARED": &features.HasSharedMappings, "birth time": &features.HasBirthTime,
		"NOTIFY_PRUNE": &features.HasPrune, "name_to_handle_at": &features.RefusesFileHandles, "CONFIG_STACKTRACE": &features.ShowsStacks,
		"io_uring": &features.AdvancesRingPosition,
	} {
		*hasFeature = false
		findings := CheckFUSEFeatures(features, nil)
		require.Len(t, findings, 1)
		require.Contains(t, fmt.Sprint(findings), expected)
		*hasFeature = true
	}
}
