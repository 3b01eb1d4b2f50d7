// Command demo starts a local cluster, runs a parallel C build and concurrent
// appends through two mounts, kills and restarts the server in the middle, and
// verifies the results. Its argument is the nelfs binary.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/dev/bench/cproject"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

const (
	sourceCount  = 40
	jobCount     = 8
	downtime     = time.Second
	pollInterval = 10 * time.Millisecond
)

const instructions = `
Everything was right. To keep a cluster and try it by hand:

  %[1]s cluster up --dir /tmp/nelfs
  echo hello > /tmp/nelfs/mnt/client0/vol0/greeting
  kill -9 $(cat /tmp/nelfs/server0/pid)
  %[1]s cluster start --dir /tmp/nelfs server0
  cat /tmp/nelfs/mnt/client1/vol0/greeting
  %[1]s cluster down --dir /tmp/nelfs
`

type demo struct {
	binary    string
	directory string // the cluster's
	start     time.Time
}

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: demo NELFS_BINARY")
		os.Exit(2)
	}
	if err := (&demo{binary: os.Args[1], start: time.Now()}).run(); err != nil {
		fmt.Fprintln(os.Stderr, "demo failed:", err)
		os.Exit(1)
	}
	fmt.Printf(instructions, os.Args[1])
}

func (d *demo) run() (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	if d.directory, err = os.MkdirTemp("", "nelfs-demo-"); err != nil {
		return err
	}
	if err = d.runCluster("up"); err == nil {
		d.report("Started 3 servers and 2 mounts in %s.", d.directory)
		err = d.runWorkload(ctx)
	}
	if err := errors.Join(err, d.runCluster("down")); err != nil {
		return fmt.Errorf("%w\nthe nodes' logs remain in %s", err, d.directory)
	}
	d.report("Stopped the cluster.")
	return os.RemoveAll(d.directory)
}

func (d *demo) report(format string, arguments ...any) {
	fmt.Printf("%5.1f s  %s\n", time.Since(d.start).Seconds(), fmt.Sprintf(format, arguments...))
}

func (d *demo) runCluster(arguments ...string) error {
	command := exec.Command(d.binary, append([]string{"cluster", "--dir", d.directory}, arguments...)...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", command, err, output)
	}
	return nil
}

// getPath returns the path of name in server0's volume, through a client's mount.
func (d *demo) getPath(client int, name string) string {
	return fmt.Sprintf("%s/mnt/client%d/vol0/%s", d.directory, client, name)
}

func (d *demo) runWorkload(ctx context.Context) error {
	d.report("Writing a C project through client0.")
	project, err := cproject.Generate(d.getPath(0, "project"), sourceCount, uint64(time.Now().UnixNano()))
	if err != nil {
		return err
	}
	d.report("Running make -j%d on %d C files in client0, while %d shells in both mounts append to one file.", jobCount, sourceCount, writerCount)
	group, groupContext := errgroup.WithContext(ctx)
	stopPath, lineCounts := filepath.Join(d.directory, "stop"), make([]int, writerCount)
	for writer := range lineCounts {
		group.Go(func() (err error) {
			lineCounts[writer], err = appendLines(groupContext, writer, d.getPath(writer%2, "appends"), stopPath)
			return err
		})
	}
	buildContext, endBuild := context.WithCancelCause(groupContext)
	group.Go(func() error {
		defer endBuild(errors.New("the build ended before the server was killed"))
		_, err := project.Build(buildContext, jobCount)
		return errors.Join(err, os.WriteFile(stopPath, nil, 0o644))
	})
	group.Go(func() error { return d.crashServer(buildContext) })
	if err := group.Wait(); err != nil {
		return err
	}
	d.report("The build and the appends finished, and no call failed.")
	return errors.Join(d.verifyProject(ctx, project), d.verifyAppends(lineCounts))
}

// crashServer kills server0 once a third of the sources are compiled, and
// restarts it after downtime.
func (d *demo) crashServer(ctx context.Context) error {
	cluster, err := localcluster.Open(d.directory)
	if err != nil {
		return err
	}
	server := cluster.ListServers()[0]
	var objects []string
	for len(objects) < sourceCount/3 {
		time.Sleep(pollInterval)
		if objects, err = filepath.Glob(server.GetExportPath() + "/project/objects/unit*.o"); err != nil || ctx.Err() != nil {
			return errors.Join(err, context.Cause(ctx))
		}
	}
	if err := server.SendSignal(syscall.SIGKILL); err != nil {
		return err
	}
	d.report("Killed server0 with SIGKILL at object file %d of %d. Calls now block.", len(objects), sourceCount)
	time.Sleep(downtime)
	restartTime := time.Now()
	if err := d.runCluster("start", server.GetName()); err != nil {
		return err
	}
	d.report("Restarted server0; it served again after %d ms.", time.Since(restartTime).Milliseconds())
	return nil
}

func (d *demo) verifyProject(ctx context.Context, project cproject.Project) error {
	project.Directory = d.getPath(1, "project")
	if err := project.Verify(ctx); err != nil {
		return err
	}
	d.report("The program linked in client0 runs in client1 and prints the expected checksum.")
	return nil
}

func (d *demo) verifyAppends(lineCounts []int) error {
	text, err := os.ReadFile(d.getPath(1, "appends"))
	if err != nil {
		return err
	}
	totalCount, err := checkLines(string(text), lineCounts)
	if err != nil {
		return err
	}
	d.report("All %d appended lines are present exactly once, whole and in order.", totalCount)
	return nil
}
