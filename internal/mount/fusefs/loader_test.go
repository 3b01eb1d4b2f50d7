package fusefs

import (
	"bufio"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/test/testcluster"
)

const (
	librarySource = `const char table[8 << 20] = {[4 << 20] = 'v', 'e', 'r', 's', 'i', 'o', 'n', '0'};`
	// The program prints the library's version, and again for each line of its input.
	loaderSource = `#include <dlfcn.h>
#include <stdio.h>
int main(int argc, char **argv) {
  const char *table = dlsym(dlopen(argc > 1 ? argv[1] : NULL, RTLD_NOW), "table");
  do puts(table + (4 << 20)), fflush(stdout); while (getchar() == '\n');
}`
)

// loadedLibrary is a shared library on a volume, and local programs that load it through the first mount.
type loadedLibrary struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	path     string
	content  string
	commands map[string][]string
}

func compileSource(t *testing.T, source string, arguments ...string) {
	command := exec.Command("gcc", append([]string{"-x", "c", "-", "-x", "none"}, arguments...)...)
	command.Stdin = strings.NewReader(source)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func installLibrary(t *testing.T) *loadedLibrary {
	cluster, directory := testcluster.Start(t, testcluster.Options{Identity: "client"}), t.TempDir()
	l := &loadedLibrary{t: t, cluster: cluster, path: cluster.GetMountPath(0, 0) + "/libtable.so"}
	compileSource(t, librarySource, "-shared", "-fPIC", "-o", directory+"/libtable.so")
	l.content = readFile(t, directory+"/libtable.so")
	writeFile(t, l.path, l.content) // without permission to execute it
	compileSource(t, loaderSource, "-o", directory+"/unlinked")
	compileSource(t, loaderSource, "-o", directory+"/linked", "-L"+directory, "-Wl,--no-as-needed,-rpath,"+cluster.GetMountPath(0, 0), "-ltable")
	l.commands = map[string][]string{"at the start": {directory + "/linked"}, "with dlopen": {directory + "/unlinked", l.path}}
	waitForClockTick(t)
	return l
}

func (l *loadedLibrary) requireVersion(command []string, version int) {
	output, err := exec.Command(command[0], command[1:]...).CombinedOutput()
	require.NoError(l.t, err, "%s", output)
	require.Equal(l.t, fmt.Sprintf("version%d\n", version), string(output))
}

func (l *loadedLibrary) getContent(version int) string {
	return strings.Replace(l.content, "version0", fmt.Sprint("version", version), 1)
}

func TestLoaderReusesPagesOnlyIfTheyAreCurrent(t *testing.T) {
	l, version := installLibrary(t), 0
	mount := l.cluster.GetMountPath(0, 0)
	for name, command := range l.commands {
		for _, directory := range []string{mount, l.cluster.GetMountPath(1, 0), l.cluster.GetExportPath(0)} {
			version++
			overwriteKeepingTime(t, directory+"/libtable.so", l.getContent(version))
			waitForClockTick(t)
			l.requireVersion(command, version)
			before := countReadCalls(t, mount)
			l.requireVersion(command, version)
			require.EqualValues(t, 1, countReadCalls(t, mount)-before, "loaded %s: the call that validates the pages", name)
		}
	}
}

func TestKeptLibraryIsStillOpenForReading(t *testing.T) {
	l := installLibrary(t)
	l.requireVersion(l.commands["at the start"], 0)
	resident := exec.Command(l.commands["at the start"][0])
	input, err := resident.StdinPipe()
	require.NoError(t, err)
	outputPipe, err := resident.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, resident.Start())
	defer func() { _, _ = input.Close(), resident.Wait() }() // its output is the result
	output := bufio.NewScanner(outputPipe)
	require.True(t, output.Scan())

	// No recall follows a change on the server, so only a read that goes there sees it.
	descriptor, offset := openFile(t, l.path, unix.O_RDONLY), int64(strings.Index(l.content, "version0"))
	overwriteKeepingTime(t, l.cluster.GetExportPath(0)+"/libtable.so", l.getContent(1))
	data := make([]byte, len("version1"))
	_, err = unix.Pread(descriptor, data, offset)
	require.NoError(t, err)
	require.Equal(t, "version1", string(data))

	// A running program's own file would give ETXTBSY.
	overwriteKeepingTime(t, l.cluster.GetMountPath(1, 0)+"/libtable.so", l.getContent(2))
	_, err = fmt.Fprintln(input)
	require.NoError(t, err)
	require.True(t, output.Scan())
	require.Equal(t, "version2", output.Text())
}
