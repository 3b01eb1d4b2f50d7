package farm

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
)

func TestReplicasLeaveSpareServers(t *testing.T) {
	settings := Settings{ServerCount: 13, ReplicaCount: 2}
	require.Equal(t, map[string][]int{"software": {0}, "show0": {1, 2}, "show1": {3}, "show2": {4}}, settings.listReplicas())
	require.Empty(t, settings.listVolumes(5))
}

func TestBadOptionsAreRefusedBeforeAnyChange(t *testing.T) {
	shortSecret := t.TempDir() + "/secret"
	require.NoError(t, os.WriteFile(shortSecret, []byte("short\n"), 0o600))
	setHosts := func(o *Options, host string, workstations ...string) {
		o.ServerHosts, o.WorkstationHosts, o.Host, o.SecretFile = []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}, workstations, host, shortSecret
	}
	for expected, change := range map[string]func(*Options){
		"--mounts: expected 1 to":   func(o *Options) { o.MountCount = 0 },
		"--phases: expected one of": func(o *Options) { o.Phases = []string{"render"} },
		"--fault-phase: expected":   func(o *Options) { o.Fault, o.FaultPhase = FaultKill, "publish" },
		"--fault-server: expected":  func(o *Options) { o.FaultServer = "server3" },
		"needs 3 servers, got 2":    func(o *Options) { o.ServerCount = 2 },
		"reread needs open":         func(o *Options) { o.Phases = []string{"reread"} },
		"--binary: stat":            func(o *Options) { o.Binary = o.Directory + "/absent" },
		`--host: "c" is in neither`: func(o *Options) { setHosts(o, "c", "a", "b") },
		"a host appears twice":      func(o *Options) { setHosts(o, "a", "a", "a") },
		"at least 16 random":        func(o *Options) { setHosts(o, "a", "a") },
	} {
		options := Options{Directory: t.TempDir(), Disk: "image", Settings: Settings{
			Settings: workload.Settings{Size: 1, FrameCount: 1, PhaseTimeout: time.Hour}, ServerCount: 3, MountCount: 1, ReplicaCount: 2,
			Phases: []string{"load"}, Interface: InterfaceMount, ProbeDuration: time.Second,
		}}
		change(&options)
		_, err := Run(t.Context(), options)
		require.ErrorContains(t, err, expected)
		require.NoError(t, os.Remove(options.Directory), "the directory must be empty")
	}
}
