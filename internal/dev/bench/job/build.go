package job

import (
	"context"

	"nelmark.example/nelfs/internal/dev/bench/cproject"
)

// prepareBuild makes a C project with 20 include directories.
func prepareBuild(_ context.Context, e Environment) (Job, error) {
	peer, err := cproject.Generate(e.PeerDirectory, e.scaleCount(100), e.Random.Uint64())
	project := cproject.Project{Directory: e.Directory}
	return Job{
		Run: func(ctx context.Context) error {
			_, err := project.Build(ctx, e.WorkerCount)
			return err
		},
		Check: peer.Verify,
	}, err
}
