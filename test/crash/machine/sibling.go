package machine

import "github.com/stretchr/testify/require"

// StartSibling serves a second, empty volume from m's disk. It must be stopped before that disk is.
func (m *Machine) StartSibling() *Machine {
	sibling := &Machine{t: m.t, Image: m.Image, Options: m.Options}
	sibling.Options.ExportDirectory += "-sibling"
	sibling.Options.StateDirectory += "-sibling"
	m.t.Cleanup(sibling.Stop)
	sibling.Initialize()
	require.NoError(m.t, sibling.Start())
	return sibling
}
