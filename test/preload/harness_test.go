// Package preload tests libnelfs.so and `nelfs run` through C programs.
package preload

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/mount/fusefs"
	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/artifact"
	"nelmark.example/nelfs/test/testcluster"
)

const waitTimeout, waitInterval = time.Minute, 10 * time.Millisecond

// fixture is one volume on two mounts. The local mount runs in the test process,
// to count its calls, so only child processes may use it.
type fixture struct {
	t             *testing.T
	cluster       *testcluster.Cluster
	local, remote string
	library       string
	callCount     atomic.Int64
}

func startFixture(t *testing.T) *fixture {
	cluster := testcluster.Start(t, testcluster.Options{Clients: 1, Identity: "client"})
	directory := cluster.GetDirectory()
	f := &fixture{t: t, cluster: cluster, local: directory + "/counted/vol0", remote: cluster.GetMountPath(0, 0), library: directory + "/libnelfs.so"}
	built, err := artifact.Get("preload.so", func(outputPath string) error {
		runCommand(t, "make", "-C", "../../preload", "OUTPUT="+outputPath)
		return nil
	})
	require.NoError(t, err)
	runCommand(t, "install", "-m", "755", built, f.library)
	dial := cluster.NewDialer("counted", 0)
	volume := client.New(client.Options{Volume: "vol0", MountName: "counted", Dial: func(ctx context.Context) (net.Conn, error) {
		connection, err := dial(ctx)
		return &countingConn{Conn: connection, callCount: &f.callCount}, err
	}})
	t.Cleanup(volume.Close)
	require.NoError(t, os.Mkdir(filepath.Dir(f.local), 0o755))
	namespace, err := fusefs.Mount(fusefs.Options{Mountpoint: filepath.Dir(f.local), Volumes: []fusefs.Volume{{Path: "/vol0", Client: volume}}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, namespace.Unmount()) })
	return f
}

// countingConn counts the requests for file operations. Each write has whole frames.
type countingConn struct {
	net.Conn
	callCount *atomic.Int64
}

func (c *countingConn) Write(frames []byte) (int, error) {
	for rest := frames; len(rest) > 0; {
		size := 4 + int(rest[1])<<16 + int(rest[2])<<8 + int(rest[3])
		var request protocol.Request
		if codec.Decode(rest[4:size], &request) == nil && !request.Op.IsControl() {
			c.callCount.Add(1)
		}
		rest = rest[size:]
	}
	return c.Conn.Write(frames)
}

func runCommand(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.Command(name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %q:\n%s", name, arguments, output)
	return string(output)
}

// runRemotely runs a shell script in the root of the other mount.
func (f *fixture) runRemotely(script string) {
	f.t.Helper()
	runCommand(f.t, "sh", "-ec", "cd "+f.remote+"\n"+script)
}

func (f *fixture) compileProgram(name string) string {
	program := filepath.Join(f.cluster.GetDirectory(), name)
	if _, err := os.Stat(program); err != nil {
		runCommand(f.t, "cc", "-O1", "-pthread", "-o", program, "testdata/"+name+".c")
	}
	return program
}

// driver is a process of testdata/driver.c.
type driver struct {
	t      *testing.T
	pid    int
	input  io.Writer
	output *bufio.Reader
}

func (f *fixture) startDriver(hasLibrary bool) *driver {
	command := exec.Command(f.compileProgram("driver"))
	if hasLibrary {
		command = exec.Command(testcluster.GetBinaryPath(f.t), "run", "--library", f.library, command.Path)
	}
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	require.NoError(f.t, err)
	output, err := command.StdoutPipe()
	require.NoError(f.t, err)
	require.NoError(f.t, command.Start())
	f.t.Cleanup(func() {
		input.Close()
		require.NoError(f.t, command.Wait())
	})
	return &driver{t: f.t, pid: command.Process.Pid, input: input, output: bufio.NewReader(output)}
}

// execute returns the driver's output for one line, which ends with "=> ok" or the errno's name.
func (d *driver) execute(format string, arguments ...any) string {
	d.t.Helper()
	_, err := fmt.Fprintf(d.input, format+"\n", arguments...)
	require.NoError(d.t, err)
	line, err := d.output.ReadString('\n')
	require.NoError(d.t, err)
	return strings.TrimSuffix(line, "\n")
}

func (d *driver) requireResult(expected, format string, arguments ...any) {
	d.t.Helper()
	require.Equal(d.t, expected, getResult(d.execute(format, arguments...)), fmt.Sprintf(format, arguments...))
}

func getResult(output string) string {
	_, result, _ := strings.Cut(output, " => ")
	return result
}

// driverPair makes each call without the library and with it.
type driverPair struct {
	plain, preloaded *driver
	resultCounts     map[string]int
}

func (f *fixture) startPair() *driverPair {
	return &driverPair{f.startDriver(false), f.startDriver(true), map[string]int{}}
}

// compareCall requires equal output, and returns its result.
func (p *driverPair) compareCall(format string, arguments ...any) string {
	p.plain.t.Helper()
	expected := p.plain.execute(format, arguments...)
	require.Equal(p.plain.t, expected, p.preloaded.execute(format, arguments...), fmt.Sprintf(format, arguments...))
	p.resultCounts[getResult(expected)]++
	return getResult(expected)
}
