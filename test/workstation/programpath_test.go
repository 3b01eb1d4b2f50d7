package workstation_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

// The mount starts to watch a program's directory 2 s after the execve. Each event comes before that.
func TestProgramPathFollowsRemoteMove(t *testing.T) {
	lookUpOtherLink := func(f *fixture) { f.run("stat", f.mountpoint+"/other/sleep") }
	for name, event := range map[string]func(*fixture){
		"link": lookUpOtherLink,
		"link and upgrade": func(f *fixture) {
			lookUpOtherLink(f)
			f.upgrade()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.mount("nelfs:/vol0")
			f.run("sh", "-ec", `cd "$0"; mkdir current other; cp "$(command -v sleep)" current; ln current/sleep other`, f.other)
			job := exec.Command(f.mountpoint+"/current/sleep", "1000")
			require.NoError(t, job.Start())
			defer func() { require.ErrorAs(t, errors.Join(job.Process.Kill(), job.Wait()), new(*exec.ExitError)) }()
			event(f)
			require.NoError(t, os.Rename(f.other+"/current", f.other+"/previous"))
			f.waitUntil("the program has its new path", func() bool {
				path, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", job.Process.Pid)) // an error gives an empty path
				return path == f.mountpoint+"/previous/sleep"
			})
		})
	}
}
