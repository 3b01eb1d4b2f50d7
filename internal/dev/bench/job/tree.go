package job

import (
	"context"
	"fmt"
	"path/filepath"
)

// These jobs give each worker its own copy of a source tree.

// generateTree returns files of 100 bytes to 32 KiB, about eight to a directory.
func (e Environment) generateTree() map[string][]byte {
	files := map[string][]byte{}
	for index := range e.scaleCount(250) {
		name := fmt.Sprintf("module%d/part%d/file%d.c", index/32, index/8, index)
		files[name] = e.generateData(100 + e.Random.IntN(1<<(8+e.Random.IntN(8))))
	}
	return files
}

// prepareTreeJob writes a tree as "source", and runs setUpScript once. Each worker runs
// workerScript, which must print nothing and create a copy in the directory "$1".
func prepareTreeJob(ctx context.Context, e Environment, setUpScript, workerScript string) (Job, error) {
	files := e.generateTree()
	if err := WriteFiles(ctx, filepath.Join(e.PeerDirectory, "source"), files); err != nil {
		return Job{}, err
	}
	getCopyName := func(worker int) string { return fmt.Sprint("copy", worker) }
	return Job{
		Run: func(ctx context.Context) error {
			return e.runWorkers(ctx, func(ctx context.Context, worker int) error {
				return expectOutput(ctx, e.Directory, "", "sh", "-ec", workerScript, "sh", getCopyName(worker))
			})
		},
		Check: func(ctx context.Context) error {
			return e.runWorkers(ctx, func(_ context.Context, worker int) error {
				return CheckFiles(filepath.Join(e.PeerDirectory, getCopyName(worker)), files)
			})
		},
	}, expectOutput(ctx, e.PeerDirectory, "", "sh", "-ec", setUpScript)
}

func prepareGit(ctx context.Context, e Environment) (Job, error) {
	return prepareTreeJob(ctx, e,
		`cd source; git init -q; git add .; git -c user.name=bench -c user.email=bench@localhost commit -qm sources; git repack -adq`,
		`git clone -q --no-hardlinks source "$1"; git -C "$1" status --porcelain`)
}

func prepareCopy(ctx context.Context, e Environment) (Job, error) {
	return prepareTreeJob(ctx, e, "", `cp -a source "$1"`)
}

func prepareExtract(ctx context.Context, e Environment) (Job, error) {
	return prepareTreeJob(ctx, e, `tar -cf source.tar -C source .`, `mkdir "$1"; tar -xpf source.tar -C "$1"`)
}
