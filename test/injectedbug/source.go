package injectedbug

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// readSources returns the content of each Go file below internal/ by absolute path, without tests.
var readSources = sync.OnceValues(func() (map[string]string, error) {
	root, err := filepath.Abs("../../internal")
	if err != nil {
		return nil, err
	}
	sources := map[string]string{}
	return sources, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		content, err := os.ReadFile(path)
		sources[path] = string(content)
		return err
	})
})

// FindSourcePath returns the absolute path of the file that contains Original.
// It fails the test unless the product has exactly one occurrence.
func (b Bug) FindSourcePath(t *testing.T) string {
	sources, err := readSources()
	require.NoError(t, err)
	var paths []string // one for each occurrence
	for path, content := range sources {
		for range strings.Count(content, b.Original) {
			paths = append(paths, path)
		}
	}
	require.Len(t, paths, 1, "occurrences of %q below internal/; update the injected bug", b.Original)
	return paths[0]
}

// readPatchedSource returns the content of the file that contains Original, with the bug.
func (b Bug) readPatchedSource(t *testing.T) string {
	sources, err := readSources()
	require.NoError(t, err)
	return strings.Replace(sources[b.FindSourcePath(t)], b.Original, b.Replacement, 1)
}
