package injectedbug

import (
	"go/ast"
	"go/build"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// typeChecker holds what the type checks of all bugs share. mutex guards every field.
var typeChecker = struct {
	mutex        sync.Mutex
	fileSet      *token.FileSet
	importer     types.Importer
	declarations map[string]*ast.File // by path, without function bodies
}{fileSet: token.NewFileSet(), declarations: map[string]*ast.File{}}

// RequireApplicable fails unless Original occurs once, and the patched
// file passes the type check. It takes milliseconds, where RequireFailure takes minutes.
func (b Bug) RequireApplicable(t *testing.T) {
	typeChecker.mutex.Lock()
	defer typeChecker.mutex.Unlock()
	if typeChecker.importer == nil {
		typeChecker.importer = newImporter(t)
	}
	sourcePath := b.FindSourcePath(t)
	patched, err := parser.ParseFile(typeChecker.fileSet, sourcePath, b.readPatchedSource(t), parser.SkipObjectResolution)
	require.NoError(t, err)
	sourcePackage, err := build.ImportDir(filepath.Dir(sourcePath), 0)
	require.NoError(t, err)
	files := []*ast.File{patched}
	for _, name := range sourcePackage.GoFiles {
		if path := filepath.Join(sourcePackage.Dir, name); path != sourcePath {
			files = append(files, parseDeclarationsLocked(t, path))
		}
	}
	// The other files lack their function bodies, so their errors are expected.
	config := types.Config{Importer: typeChecker.importer, Error: func(err error) {
		if strings.HasPrefix(err.Error(), sourcePath+":") {
			t.Errorf("the replacement of %q does not compile: %v", b.Original, err)
		}
	}}
	_, _ = config.Check(sourcePackage.Name, typeChecker.fileSet, files, nil)
}

// newImporter reads the export data of the product's packages and their dependencies from the build cache.
func newImporter(t *testing.T) types.Importer {
	command := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}", "../../cmd/nelfs")
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	exportPaths := map[string]string{}
	for line := range strings.Lines(string(output)) {
		importPath, exportPath, _ := strings.Cut(strings.TrimSpace(line), " ")
		exportPaths[importPath] = exportPath
	}
	return importer.ForCompiler(typeChecker.fileSet, "gc", func(importPath string) (io.ReadCloser, error) {
		return os.Open(exportPaths[importPath])
	})
}

func parseDeclarationsLocked(t *testing.T, path string) *ast.File {
	if file, isCached := typeChecker.declarations[path]; isCached {
		return file
	}
	file, err := parser.ParseFile(typeChecker.fileSet, path, nil, parser.SkipObjectResolution)
	require.NoError(t, err)
	for _, declaration := range file.Decls {
		if function, isFunction := declaration.(*ast.FuncDecl); isFunction {
			function.Body = nil
		}
	}
	typeChecker.declarations[path] = file
	return file
}
