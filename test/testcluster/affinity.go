package testcluster

import (
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// StartNodeOnCPUs is StartNode for a node that may use only cpus. No other command of the cluster may overlap it.
func (c *Cluster) StartNodeOnCPUs(node string, cpus ...int) {
	c.t.Helper()
	var previous, selected unix.CPUSet
	for _, cpu := range cpus {
		selected.Set(cpu)
	}
	pid := c.launcher.command.Process.Pid
	require.NoError(c.t, unix.SchedGetaffinity(pid, &previous))
	require.NoError(c.t, unix.SchedSetaffinity(pid, &selected))
	defer func() { require.NoError(c.t, unix.SchedSetaffinity(pid, &previous)) }()
	c.StartNode(node)
}
