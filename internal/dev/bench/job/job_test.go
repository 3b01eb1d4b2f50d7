package job

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckPassesAndDetectsDamage(t *testing.T) {
	damagedFiles := map[string][]string{
		"build": {"program"}, "import": {"main.py"}, "render": {"frames/1.exr", "render.log"},
		"git": {"copy1/module0/part0/file1.c"}, "copy": {"copy1/module0/part0/file1.c"}, "extract": {"copy1/module0/part0/file1.c"},
	}
	for _, kind := range Kinds {
		t.Run(kind.Name, func(t *testing.T) {
			directory := t.TempDir()
			prepared, err := kind.Prepare(t.Context(), Environment{directory, directory, t.TempDir(), 2, 3, rand.New(rand.NewPCG(1, 2))})
			require.NoError(t, err)
			require.NoError(t, prepared.Run(t.Context()))
			require.NotEmpty(t, damagedFiles[kind.Name])
			for _, name := range damagedFiles[kind.Name] {
				require.NoError(t, prepared.Check(t.Context()))
				path := filepath.Join(directory, name)
				require.NoError(t, os.Rename(path, path+".original"))
				require.NoError(t, os.WriteFile(path, []byte("#!/bin/sh\n"), 0o755))
				require.Error(t, prepared.Check(t.Context()), name)
				require.NoError(t, os.Rename(path+".original", path))
			}
		})
	}
}
