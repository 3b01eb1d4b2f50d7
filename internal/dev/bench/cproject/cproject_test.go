package cproject_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/cproject"
)

func TestBuildPrintsExpectedOutputAndIsThenUpToDate(t *testing.T) {
	project, err := cproject.Generate(filepath.Join(t.TempDir(), "name with spaces"), 5, 1)
	require.NoError(t, err)
	require.Error(t, project.Verify(t.Context()), "the program does not exist before the build")
	for _, expectedUpToDate := range []bool{false, true} {
		upToDate, err := project.Build(t.Context(), 4)
		require.NoError(t, err)
		require.Equal(t, expectedUpToDate, upToDate)
		require.NoError(t, project.Verify(t.Context()))
	}
}

func TestVerifyDetectsStaleSource(t *testing.T) {
	project, err := cproject.Generate(t.TempDir(), 5, 1)
	require.NoError(t, err)
	other, err := cproject.Generate(t.TempDir(), 5, 2)
	require.NoError(t, err)
	require.NoError(t, os.Rename(filepath.Join(other.Directory, "source/unit3.c"), filepath.Join(project.Directory, "source/unit3.c")))

	_, err = project.Build(t.Context(), 4)
	require.NoError(t, err)
	require.ErrorContains(t, project.Verify(t.Context()), "expected")
}
