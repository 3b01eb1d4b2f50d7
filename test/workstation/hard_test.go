package workstation_test

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/mount/client"
)

func (f *fixture) setHardInFile() {
	settings, err := config.LoadMount(f.configPath)
	require.NoError(f.t, err)
	settings.IsHard = true
	require.NoError(f.t, config.Write(f.configPath, settings))
}

// requireOutageMode starts a call, pauses the server beyond that call's timeout, and runs duringOutage at the same time.
func (f *fixture) requireOutageMode(isHard bool, duringOutage func()) {
	f.cluster.PauseNode("server0")
	mkdir := exec.Command("mkdir", f.mountpoint+"/vol0/directory")
	require.NoError(f.t, mkdir.Start())
	outageEnd := time.After(client.CallTimeout + 7*time.Second)
	time.Sleep(time.Second)
	duringOutage()
	<-outageEnd
	f.cluster.ResumeNode("server0")
	err := mkdir.Wait()
	require.Equal(f.t, isHard, err == nil, "mkdir: %v", err)
}

func TestHardOptionOfFstabOutlastsUpgrades(t *testing.T) {
	f := newFixture(t)
	fstab := f.directory + "/fstab"
	require.NoError(t, os.WriteFile(fstab, []byte("nelfs:/ "+f.mountpoint+" nelfs hard,_netdev,"+f.options+" 0 0\n"), 0o644))
	f.run("mount", "--fstab", fstab, f.mountpoint)
	f.upgrade()
	f.upgrade()
	f.requireOutageMode(true, func() {})
}

func TestUpgradeReadsHardFromFile(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	f.setHardInFile()
	f.upgrade()
	f.requireOutageMode(true, func() {})
}

func TestSoftOptionOverridesHardInFile(t *testing.T) {
	f := newFixture(t)
	f.setHardInFile()
	f.options += ",soft"
	f.mount("nelfs:/")
	f.upgrade()
	f.requireOutageMode(false, func() {})
}

func TestHardRemountSavesWaitingCall(t *testing.T) {
	f := newFixture(t)
	f.mount("nelfs:/")
	f.requireOutageMode(true, func() { f.run("mount", "-t", "nelfs", "-o", "remount,hard", "nelfs:/", f.mountpoint) })
}

func TestUpgradeLeavesHardCallWaiting(t *testing.T) {
	f := newFixture(t)
	f.options += ",hard"
	f.mount("nelfs:/")
	f.requireOutageMode(true, func() { f.requireFailure(1, "goes on serving", f.binary, "upgrade", f.mountpoint) })
	f.upgrade()
}
