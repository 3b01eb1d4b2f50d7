package machine

import (
	"path/filepath"

	"nelmark.example/nelfs/internal/storage/wal"
)

// Step is a point at which the server is about to change its disk, or just has.
type Step struct {
	// Name is that of a volume's step, or "write FILE" or "sync FILE" for the log's files.
	Name string
	// For a write: its arguments.
	File   wal.File
	Data   []byte
	Offset int64
}

// InterceptSteps makes the next Start call intercept at every step. An error
// fails that step. A nil intercept removes the previous one.
func (m *Machine) InterceptSteps(intercept func(Step) error) {
	if intercept == nil {
		m.Options.OnStep, m.Options.OpenLogFile = nil, nil
		return
	}
	m.Options.OnStep = func(name string) error { return intercept(Step{Name: name}) }
	m.Options.OpenLogFile = func(path string) (wal.File, error) {
		file, err := wal.OpenFile(path)
		if err != nil {
			return nil, err
		}
		return &logFile{file, filepath.Base(path), intercept}, nil
	}
}

type logFile struct {
	wal.File
	name      string
	intercept func(Step) error
}

func (f *logFile) WriteAt(data []byte, offset int64) (int, error) {
	if err := f.intercept(Step{"write " + f.name, f.File, data, offset}); err != nil {
		return 0, err
	}
	return f.File.WriteAt(data, offset)
}

func (f *logFile) Sync() error {
	if err := f.intercept(Step{Name: "sync " + f.name}); err != nil {
		return err
	}
	return f.File.Sync()
}
