package job

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
)

const (
	searchDirectoryCount  = 24
	interpretersPerWorker = 3
)

// GenerateModules returns Python modules along a long search path, as a package manager
// for studios arranges them, and what main.py prints: the sum of their constants.
func GenerateModules(random *rand.Rand, moduleCount int) (files map[string][]byte, expectedOutput string) {
	files = map[string][]byte{}
	var program strings.Builder
	program.WriteString("import sys\nroot = __file__.removesuffix('main.py')\n")
	getDirectory := func(index int) string { return fmt.Sprintf("packages/package%d/1.0/linux/python", index) }
	for index := range searchDirectoryCount {
		files[getDirectory(index)+"/README"] = nil
		fmt.Fprintf(&program, "sys.path.append(root + %q)\n", getDirectory(index))
	}
	program.WriteString("total = 0\n")
	var total uint64
	for module := range moduleCount {
		value := uint64(random.Uint32())
		total += value
		source := fmt.Appendf(nil, "VALUE = %d\n", value)
		for function := range 30 {
			source = fmt.Appendf(source, "def add%d(value):\n    return value + %d\n", function, random.Uint32())
		}
		files[fmt.Sprintf("%s/module%d.py", getDirectory(random.IntN(searchDirectoryCount)), module)] = source
		fmt.Fprintf(&program, "import module%d\ntotal += module%[1]d.VALUE\n", module)
	}
	files["main.py"] = []byte(program.String() + "print(total)\n")
	return files, fmt.Sprintln(total)
}

func prepareImport(ctx context.Context, e Environment) (Job, error) {
	files, expectedOutput := GenerateModules(e.Random, e.scaleCount(120))
	runInterpreter := func(ctx context.Context) error {
		return expectOutput(ctx, e.Directory, expectedOutput, "python3", "-I", "-S", "main.py")
	}
	if err := WriteFiles(ctx, e.PeerDirectory, files); err != nil {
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
