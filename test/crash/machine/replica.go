package machine

import (
	"net"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Serve is Start for a volume that the caller has opened, and closes after Stop. A standby passes nil.
func (m *Machine) Serve(v *volume.Volume) {
	var err error
	m.server, err = server.New(server.Options{Identity: identity.NewClientResolver(), RootHosts: []string{"*"}, Logger: m.Options.Logger})
	require.NoError(m.t, err)
	if v != nil {
		m.server.Attach(volumeName, v)
	}
	m.network.setServer(m.server)
}

// AddSocket makes Disconnect close socket, and reports whether the machine is reachable.
func (m *Machine) AddSocket(socket net.Conn) bool {
	n := &m.network
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sockets = append(n.sockets, socket)
	return n.server != nil
}

// ForgetWitness keeps the client from reporting the calls that a test has undone on purpose.
func (c *Client) ForgetWitness() { c.hello.Witness = protocol.Witness{} }
