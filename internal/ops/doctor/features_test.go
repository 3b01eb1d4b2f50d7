package doctor

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/kernel"
)

func TestEachMissingFUSEFeatureIsNamed(t *testing.T) {
	features := kernel.Features{
		IdentifiesRings:       true,
		KeepsDentryAfterError: true, HasSharedMappings: true, HasBirthTime: true, HasPrune: true, RefusesFileHandles: true, ShowsStacks: true, AdvancesRingPosition: true,
	}
	require.Empty(t, SelectProblems(CheckFUSEFeatures(features, nil)))
	require.Len(t, SelectProblems(CheckFUSEFeatures(features, unix.EPERM)), 1)
	require.Len(t, SelectProblems(CheckFUSEFeatures(kernel.Features{}, nil)), 3)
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

func TestMissingAnnotationIsAWarning(t *testing.T) {
	problems := SelectProblems(CheckFUSEFeatures(kernel.Features{HasSharedMappings: true, ShowsStacks: true, AnnotationError: errors.New("no tracepoint")}, nil))
	require.Len(t, problems, 1)
	require.Regexp(t, "io_uring give EOPNOTSUPP.*no tracepoint.*Linux 6.12", fmt.Sprint(problems[0]))
}
