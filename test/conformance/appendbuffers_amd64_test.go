package conformance

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/test/dirpair"
)

func TestAppendsOf32BitProcesses(t *testing.T) {
	const recordCount, bufferCount, bufferSize = 40, 1000, 3
	var programs [2]string
	for index := range programs {
		programs[index] = filepath.Join(t.TempDir(), "append")
		output, err := exec.Command("gcc", "-m32", "-nostdlib", "-static", "-fno-pie", "-fno-stack-protector", "-DLETTER="+strconv.Itoa('a'+index),
			"-o", programs[index], "testdata/append-i386.c").CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	dirpair.Run(t, func(t *testing.T, p pair) {
		_, b := openBoth(t, p, "")
		runWorkers(t, p, len(programs), func(index int, directory string) error {
			command := exec.Command(programs[index])
			command.Dir = directory
			return command.Run()
		})
		requireWholeRecords(t, b, len(programs)*recordCount, bufferCount*bufferSize)
	})
}
