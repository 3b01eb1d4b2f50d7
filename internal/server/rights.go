package server

import (
	"crypto/tls"
	"net"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A connection's rights never change: it ends instead, and with it its attachments at caches.
//
// They are checked where the user is resolved, which follows the reply table. So a retransmission
// gets the result of its first execution, and an acknowledged write can still be replayed.
// A host without access may connect for the same reason, and so that its calls fail at once.

// SetRights replaces the rule that Options.RootHosts implies. When it returns, no later call has other rights.
func (s *Server) SetRights(findRights func(volume string, client config.Client) config.Rights) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.findRights = findRights
	for name, served := range s.volumes {
		for c := range served.connections {
			if findRights(name, config.Client{Name: c.host, Groups: c.hostGroups}) != c.rights {
				c.cancel()
				c.stream.Close() // now, so that no further request is read
			}
		}
	}
}

func (o *Options) findDefaultRights(_ string, client config.Client) config.Rights {
	return config.Rights{Access: config.AccessReadWrite, IsRoot: config.IsRootHost(o.RootHosts, client.Name)}
}

// listPeerGroups returns nil for a stream without a certificate.
func listPeerGroups(socket net.Conn) []string {
	if secured, isTLS := socket.(*tls.Conn); isTLS {
		if certificates := secured.ConnectionState().PeerCertificates; len(certificates) > 0 {
			return pki.GetClient(certificates[0]).Groups
		}
	}
	return nil
}

// checkRights leaves an open or access for writing to fscall.Call.CheckWritable, since a missing file or permission comes first.
func (c *connection) checkRights(op protocol.Op) error {
	switch {
	case c.rights.Access == config.AccessNone:
		return fscall.ErrExcludedHost
	case c.rights.Access == config.AccessReadOnly && (op.IsMutation() && op != protocol.OpLock || op == protocol.OpStage):
		return unix.EROFS
	}
	return nil
}
