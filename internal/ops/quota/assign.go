package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mirror/failover"
)

// A directory with a project refuses to take another project's file by a rename or link. A standby
// or a redo must get the result that the live call got. So projects change only while the volume is
// paused, a few directories at a time, and each change is durable on both replicas before the next mutation.

const (
	// maxBatchSize is the number of entries after which a pause ends.
	maxBatchSize = 4096
	// maxPassCount bounds the walks that look for what was created or renamed during the previous one.
	maxPassCount   = 10
	standbyTimeout = 10 * time.Second
)

type assignRequest struct {
	Volume, Path string
	assignment
}

type batchRequest struct {
	Volume string
	Paths  [][]byte // of directories; JSON would change a string that is not UTF-8
	assignment
}

// assign runs on the primary, and returns the number of files and directories that it has changed.
func (k *Keeper) assign(ctx context.Context, input assignRequest) (changedCount int, _ error) {
	root, _, err := k.openExport(input.Volume)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	for range maxPassCount {
		batch, batchSize, priorCount := batchRequest{Volume: input.Volume, assignment: input.assignment}, 0, changedCount
		flushBatch := func() error {
			if len(batch.Paths) == 0 {
				return nil
			}
			count, err := k.runBatchOnReplicas(ctx, batch)
			changedCount, batch.Paths, batchSize = changedCount+count, nil, 0
			return err
		}
		err := input.walk(root, input.Path, func(relativePath string, found directoryResult) error {
			if found.differingCount == 0 {
				return ctx.Err()
			}
			batch.Paths = append(batch.Paths, []byte(relativePath))
			if batchSize += 1 + found.entryCount; batchSize < maxBatchSize {
				return ctx.Err()
			}
			return flushBatch()
		})
		if err == nil {
			err = flushBatch()
		}
		if err != nil || changedCount == priorCount {
			return changedCount, err
		}
	}
	return changedCount, fmt.Errorf("files still lacked the project after %d passes; repeat the command while fewer directories are created or renamed there", maxPassCount)
}

// checkMirror returns an error while a replica of the volume is copying it, or is away. Neither would get the projects.
func (k *Keeper) checkMirror(name string) (failover.Status, error) {
	status, route := k.mirrors.GetStatus()[name], k.options.Control.Follower.GetMap().Volumes[name]
	if status.Role == failover.RoleUnmirrored && len(route.Servers) == 1 || status.Role == failover.RolePrimary && status.IsInSync && len(route.Replacement) == 0 {
		return status, nil
	}
	return status, fmt.Errorf("a directory's project can change only on the primary of %s, while its standby is in sync and no replica is being replaced; run `nelfs volume wait-sync`, and repeat the command", name)
}

func (k *Keeper) runBatchOnReplicas(ctx context.Context, batch batchRequest) (changedCount int, _ error) {
	served := k.options.Server.ListVolumes()[batch.Volume]
	if served == nil {
		return 0, fmt.Errorf("this server no longer serves volume %q; repeat the command", batch.Volume)
	}
	_, resume, err := served.PauseTree(ctx)
	if err != nil {
		return 0, err
	}
	defer resume()
	before, err := k.checkMirror(batch.Volume)
	if err != nil {
		return 0, err
	}
	endChange, err := served.BeginUnloggedChange()
	if err != nil {
		return 0, err
	}
	var standby sync.WaitGroup
	var standbyErr error
	if before.Role == failover.RolePrimary {
		standby.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), standbyTimeout)
			defer cancel()
			client := k.options.Control.Follower.NewClient()
			standbyErr = client.Call(ctx, client.ClusterMap.GetEndpoint(before.Peer), routeBatch, batch, nil)
		})
	}
	changedCount, err = k.runBatch(batch)
	standby.Wait()
	after, mirrorErr := k.checkMirror(batch.Volume)
	if mirrorErr == nil && (after.Role != before.Role || after.Peer != before.Peer) {
		mirrorErr = errors.New("the volume's replicas changed meanwhile; repeat the command")
	}
	err = cmp.Or(err, standbyErr, mirrorErr)
	if endChange(err == nil); err != nil && after.Role == failover.RolePrimary { // The trees may differ now.
		err = errors.Join(err, k.mirrors.Rescan(batch.Volume))
	}
	return changedCount, err
}

// runBatch runs on each replica.
func (k *Keeper) runBatch(batch batchRequest) (changedCount int, _ error) {
	root, _, err := k.openExport(batch.Volume)
	if err != nil {
		return 0, err
	}
	defer root.Close()
	for _, relativePath := range batch.Paths {
		result, updateErr := batch.updateDirectory(root, string(relativePath), true)
		if changedCount, err = changedCount+result.differingCount, updateErr; err != nil {
			break
		}
	}
	return changedCount, errors.Join(err, os.NewSyscallError("syncfs", unix.Syncfs(int(root.Fd()))))
}
