package preload

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestUnusualProcessStatesGiveLocalResults(t *testing.T) {
	f := startFixture(t)
	program, reference := f.compileProgram("corners"), f.makeLocalDirectory("reference")
	const setUp = "mkdir root; cp /bin/true root; touch outside root/private; chown 5:5 root/private; chmod 600 root/private"
	f.runRemotely(setUp + "; cd " + reference + "; " + setUp)
	for name, expected := range map[string]string{
		"missing-file-without-descriptors": "EMFILE", "execve-after-failed-open": "ok",
		"access-without-effective-capabilities": "ok", "dotdot-at-root": "ENOENT", "access-in-detached-mount": "EROFS",
	} {
		assert.Equal(t, expected, runCommand(t, program, name, reference, reference), "%s on a local disk", name)
		assert.Equal(t, expected, runCommand(t, "env", "LD_PRELOAD="+f.library, program, name, f.local, f.remote), name)
	}
}

func TestThreadSanitizerReportsNoFalseRace(t *testing.T) {
	f := startFixture(t)
	program := f.cluster.GetDirectory() + "/racefree"
	runCommand(t, "gcc", "-fsanitize=thread", "-pthread", "-o", program, "testdata/racefree.c")
	runCommand(t, program, f.local)
	runCommand(t, "env", "LD_PRELOAD="+f.library, program, f.local)
}
