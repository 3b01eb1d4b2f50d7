package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/dev/bench/cproject"
)

const (
	fileSize        = 4096
	appendSize      = 100
	mebibyte        = 1 << 20
	statThreadCount = 32
	computeTime     = 50 * time.Microsecond // between two calls of a computing caller
	branchCount     = 4                     // distinct directory chains above the files at depth 8
)

type benchmarkCase struct {
	name string
	run  func(*workspace) error
}

var cases = append([]benchmarkCase{
	{"stat-depth-1", newLookupCase(1, checkAttributes)},
	{"stat-depth-8", newLookupCase(8, checkAttributes)},
	{"failed-open", newLookupCase(8, func(w *workspace, f file) error { return w.checkAbsent(f.path + ".h") })},
	{"open-read-close", newLookupCase(8, func(w *workspace, f file) error { return w.checkContent(f.path, f.data) })},
	{"libc", newLibcCase(callerLoad{callerCount: 1})},
	{"libc-computing", newLibcCase(callerLoad{callerCount: runtime.NumCPU(), computeTime: computeTime})},
	{"libc-busy", newLibcCase(callerLoad{callerCount: runtime.NumCPU(), computeTime: computeTime, busyLoopCount: runtime.NumCPU()})},
	{"libc-overloaded", newLibcCase(callerLoad{callerCount: 1, busyLoopCount: 16 * runtime.NumCPU()})},
	{"libc-parallel", newLibcCase(callerLoad{callerCount: statThreadCount})},
	{"create-rename", runCreateRename},
	{"append", runAppend},
	{"unlink", runUnlink},
	{"readdir", runReaddir},
	{"stat-parallel", runParallelStat},
	{"sequential", runSequential},
	{"large-file", runLargeFile},
	{"build", runBuild},
}, listJobCases()...)

// GetCaseNames returns every case's name in the order of execution.
func GetCaseNames() []string {
	var names []string
	for _, benchmark := range cases {
		names = append(names, benchmark.name)
	}
	return names
}

type file struct {
	path string
	data []byte
}

func checkAttributes(w *workspace, f file) error { return w.checkSize(f.path, len(f.data)) }

// createFiles creates w.FileCount files whose paths have depth components.
// Their sizes differ, so that an answer about the wrong file is detected.
func (w *workspace) createFiles(depth int) ([]file, error) {
	var branches [branchCount]string
	for index := range branches {
		for range depth - 1 {
			branches[index] = filepath.Join(branches[index], w.generateName())
		}
		if err := os.MkdirAll(filepath.Join(w.path, branches[index]), 0o755); err != nil {
			return nil, err
		}
	}
	files := make([]file, w.FileCount)
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(16)
	for index := 0; index < len(files) && ctx.Err() == nil; index++ {
		created := file{filepath.Join(branches[index%branchCount], w.generateName()), w.generateData(fileSize - index%(fileSize/2))}
		files[index] = created
		group.Go(func() error { return w.createFile(created.path, created.data) })
	}
	return files, errors.Join(group.Wait(), w.ctx.Err())
}

func (w *workspace) generateName() string { return fmt.Sprintf("%016x", w.source.Uint64()) }

// newLookupCase times operation on files of Zipf popularity. The comparison of
// the answer is timed too; it is negligible beside a system call.
func newLookupCase(depth int, operation func(*workspace, file) error) func(*workspace) error {
	return func(w *workspace) error {
		files, err := w.createFiles(depth)
		if err != nil {
			return err
		}
		measured, popularity := w.addMeasurement(""), w.newZipf()
		return w.repeatStep(func() error {
			chosen := files[popularity.Uint64()]
			return measured.timeOperation(func() error { return operation(w, chosen) })
		})
	}
}

func runParallelStat(w *workspace) error {
	files, err := w.createFiles(8)
	if err != nil {
		return err
	}
	var group errgroup.Group
	threads := make([]measurement, statThreadCount)
	start := time.Now()
	for index := range threads {
		popularity := w.newZipf()
		group.Go(func() error {
			return w.repeatStep(func() error {
				chosen := files[popularity.Uint64()]
				return threads[index].timeOperation(func() error { return checkAttributes(w, chosen) })
			})
		})
	}
	err = group.Wait()
	measured := w.addMeasurement("")
	measured.elapsed = time.Since(start)
	for index := range threads {
		measured.latencies.Merge(&threads[index].latencies)
	}
	return err
}

func runCreateRename(w *workspace) error {
	measured := w.addMeasurement("")
	return w.repeatStep(func() error {
		temporaryName, finalName, data := w.generateName(), w.generateName(), w.generateData(fileSize)
		err := measured.timeOperation(func() error {
			if err := w.createFile(temporaryName, data); err != nil {
				return err
			}
			return os.NewSyscallError("rename", w.calls.rename(w.descriptor, temporaryName, w.descriptor, finalName))
		})
		if err != nil {
			return err
		}
		return errors.Join(w.checkAbsent(temporaryName), w.checkContent(finalName, data), w.unlinkFile(finalName))
	})
}

func (w *workspace) unlinkFile(path string) error {
	return os.NewSyscallError("unlink", w.calls.unlink(w.descriptor, path, 0))
}

func runUnlink(w *workspace) error {
	measured := w.addMeasurement("")
	return w.repeatStep(func() error {
		name := w.generateName()
		if err := w.createFile(name, w.generateData(fileSize)); err != nil {
			return err
		}
		if err := measured.timeOperation(func() error { return w.unlinkFile(name) }); err != nil {
			return err
		}
		return w.checkAbsent(name)
	})
}

func runAppend(w *workspace) error {
	measured, name := w.addMeasurement(""), w.generateName()
	var expected []byte
	err := w.useFile(name, createFlags|unix.O_APPEND, func(descriptor int) error {
		return w.repeatStep(func() error {
			record := w.generateData(appendSize)
			expected = append(expected, record...)
			return measured.timeOperation(func() error { return transferAll(w.calls.write, descriptor, record) })
		})
	})
	if err != nil {
		return err
	}
	return w.checkContent(name, expected)
}

func runReaddir(w *workspace) error {
	files, err := w.createFiles(1)
	if err != nil {
		return err
	}
	var expected []string
	for _, created := range files {
		expected = append(expected, created.path)
	}
	slices.Sort(expected)
	measured, buffer := w.addMeasurement(""), make([]byte, 32<<10) // glibc's buffer size
	return w.repeatStep(func() error {
		names := make([]string, 0, len(expected))
		err := measured.timeOperation(func() error {
			return w.useFile(".", unix.O_RDONLY|unix.O_DIRECTORY, func(descriptor int) error {
				for {
					count, err := w.calls.getdents(descriptor, buffer)
					if err != nil || count == 0 {
						return err
					}
					_, _, names = unix.ParseDirent(buffer[:count], -1, names)
				}
			})
		})
		if slices.Sort(names); err == nil && !slices.Equal(names, expected) {
			return fmt.Errorf("%w: the %d names listed differ from the %d names created", errWrongAnswer, len(names), len(expected))
		}
		return err
	})
}

func runBuild(w *workspace) error {
	project, err := cproject.Generate(w.path, w.SourceCount, w.source.Uint64())
	if err != nil {
		return err
	}
	timeBuild := func(measured *measurement, expectedUpToDate bool) error {
		return measured.timeOperation(func() error {
			upToDate, err := project.Build(w.ctx, w.JobCount)
			if err == nil && upToDate != expectedUpToDate {
				return fmt.Errorf("%w: make reported up to date: %t, expected %t", errWrongAnswer, upToDate, expectedUpToDate)
			}
			return err
		})
	}
	if err := timeBuild(w.addMeasurement("-full"), false); err != nil {
		return err
	}
	noOperation := w.addMeasurement("-no-op")
	if err := w.repeatStep(func() error { return timeBuild(noOperation, true) }); err != nil {
		return err
	}
	return project.Verify(w.ctx)
}
