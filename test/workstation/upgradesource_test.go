package workstation_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUpgradeRefusesABinaryOnItsOwnMount(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	pid, copied := f.getProcess(), f.mountpoint+"/vol0/nelfs"
	f.run("cp", f.binary, copied)
	f.requireFailure(1, "is on the mount that it would serve", copied, "upgrade", f.mountpoint)
	require.Equal(t, pid, f.getProcess())
}
