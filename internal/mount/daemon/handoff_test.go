package daemon

import (
	"fmt"
	"maps"
	"os"
	"path"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/mount/pagecache"
)

// visitFields calls visit for each field of each struct type below internal/mount that root
// leads to, with a name such as "fusefs.node.id". It follows the fields for which visit returns true.
func visitFields(root reflect.Type, seen map[reflect.Type]bool, visit func(name string, field reflect.StructField) bool) {
	if seen[root] {
		return
	}
	seen[root] = true
	switch root.Kind() {
	case reflect.Map:
		visitFields(root.Key(), seen, visit)
		fallthrough
	case reflect.Pointer, reflect.Slice, reflect.Array:
		visitFields(root.Elem(), seen, visit)
	case reflect.Struct:
		isInMount := strings.Contains(root.PkgPath(), "/internal/mount/") || root.Name() == ""
		typeName, _, _ := strings.Cut(root.Name(), "[") // without type arguments
		for field := range root.Fields() {
			if isInMount && visit(fmt.Sprintf("%s.%s.%s", path.Base(root.PkgPath()), typeName, field.Name), field) {
				visitFields(field.Type, seen, visit)
			}
		}
	}
}

// readFieldList returns the fields in a file of lines "TYPE WORD: FIELD...", each with its WORD.
func readFieldList(t *testing.T, file string) map[string]string {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	fields := map[string]string{}
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		heading, names, _ := strings.Cut(line, ":")
		structName, word, _ := strings.Cut(heading, " ")
		for name := range strings.FieldsSeq(names) {
			fields[structName+"."+name] = word
		}
	}
	return fields
}

// dynamicTypes has the type of the value in each carried field that is an interface.
var dynamicTypes = map[string]reflect.Type{
	"fusefs.fileSystem.client": reflect.TypeFor[client.Client](),
	"inode.Node.Cache":         reflect.TypeFor[pagecache.FileState](),
}

func TestHandoffConsidersEveryField(t *testing.T) {
	const file = "testdata/handoff-fields.txt"
	considered := readFieldList(t, file)
	seen := map[reflect.Type]bool{}
	var visit func(name string, field reflect.StructField) bool
	visit = func(name string, field reflect.StructField) bool {
		if field.Name == "_" { // padding
			return false
		}
		treatment, exists := considered[name]
		if !exists {
			t.Errorf("an upgrade loses %s; carry it in its package's handoff*.go if a system call or the session needs it, and list it in %s", name, file)
		}
		delete(considered, name)
		if treatment == "carried" && field.Type.Kind() == reflect.Interface {
			require.Contains(t, dynamicTypes, name, "reflection cannot follow an interface")
			visitFields(dynamicTypes[name], seen, visit)
		}
		return treatment == "carried"
	}
	visitFields(reflect.TypeFor[fusefs.Namespace](), seen, visit)
	assert.Empty(t, slices.Sorted(maps.Keys(considered)), "%s lists fields that do not exist", file)
}

// addFieldKinds adds the kind of each exported field that root leads to, under a path such as "State.Volumes.Path".
func addFieldKinds(kinds map[string]string, prefix string, root reflect.Type) {
	switch root.Kind() {
	case reflect.Map:
		addFieldKinds(kinds, prefix+".key", root.Key())
		fallthrough
	case reflect.Pointer, reflect.Slice, reflect.Array:
		addFieldKinds(kinds, prefix, root.Elem())
	case reflect.Struct:
		for field := range root.Fields() {
			if field.IsExported() {
				kinds[prefix+"."+field.Name] = field.Type.Kind().String()
				addFieldKinds(kinds, prefix+"."+field.Name, field.Type)
			}
		}
	}
}

// gob matches fields by name, ignores the names of types, and silently drops a field that the receiver lacks.
func TestStateHasEveryFieldOfItsVersion(t *testing.T) {
	file := fmt.Sprintf("testdata/handoff-format-%d.txt", HandoffVersion)
	missing, kinds := readFieldList(t, file), map[string]string{}
	addFieldKinds(kinds, "State", reflect.TypeFor[fusefs.State]())
	maps.DeleteFunc(missing, func(name, kind string) bool { return kinds[name] == kind })
	assert.Empty(t, missing, "running mounts send these fields of %s; keep their paths and kinds, or change HandoffVersion", file)
}
