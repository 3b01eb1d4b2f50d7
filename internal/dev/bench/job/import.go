package job

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
)

const (
	searchDirectoryCount  = 24
	interpretersPerWorker = 3
)

// prepareImport makes Python modules along a long search path, as a package
// manager for studios arranges them. Each interpreter prints their sum.
func prepareImport(ctx context.Context, e Environment) (Job, error) {
	files := map[string][]byte{}
	var program strings.Builder
	program.WriteString("import sys\n")
	getDirectory := func(index int) string { return fmt.Sprintf("packages/package%d/1.0/linux/python", index) }
	for index := range searchDirectoryCount {
		files[getDirectory(index)+"/README"] = nil
		fmt.Fprintf(&program, "sys.path.append(%q)\n", filepath.Join(e.Directory, getDirectory(index)))
	}
	program.WriteString("total = 0\n")
	var total uint64
	for module := range e.scaleCount(120) {
		value := uint64(e.Random.Uint32())
		total += value
		source := fmt.Appendf(nil, "VALUE = %d\n", value)
		for function := range 30 {
			source = fmt.Appendf(source, "def add%d(value):\n    return value + %d\n", function, e.Random.Uint32())
		}
		files[fmt.Sprintf("%s/module%d.py", getDirectory(e.Random.IntN(searchDirectoryCount)), module)] = source
		fmt.Fprintf(&program, "import module%d\ntotal += module%[1]d.VALUE\n", module)
	}
	files["main.py"] = []byte(program.String() + "print(total)\n")
	runInterpreter := func(ctx context.Context) error {
		return expectOutput(ctx, e.Directory, fmt.Sprintln(total), "python3", "-I", "-S", "main.py")
	}
	if err := writeFiles(ctx, e.PeerDirectory, files); err != nil {
		return Job{}, err
	}
	run := func(ctx context.Context) error {
		return e.runWorkers(ctx, func(ctx context.Context, _ int) (err error) {
			for count := 0; count < interpretersPerWorker && err == nil; count++ {
				err = runInterpreter(ctx)
			}
			return err
		})
	}
	return Job{Run: run, Check: runInterpreter}, runInterpreter(ctx) // the first one writes the bytecode
}
