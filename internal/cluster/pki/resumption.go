package pki

import (
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"os"
	"sync"
)

// TLS session resumption spares both ends of a reconnection their signatures
// (journal/connection-storm.md). A resumed handshake still makes a fresh key
// exchange, and still passes the peer's certificate to VerifyConnection, which
// checks its revocation. crypto/tls checks its expiry.

// resumption belongs to one certificate of this host, so replacing that ends its sessions.
type resumption struct {
	certificate *tls.Certificate
	sessions    tls.ClientSessionCache
	getKey      func() ([]byte, error)
}

// sessionCache keeps a ticket after a failed handshake, which crypto/tls would
// discard: a server that is dying or paused fails one just before it is needed.
type sessionCache struct{ tls.ClientSessionCache }

func (c sessionCache) Put(serverName string, session *tls.ClientSessionState) {
	if session != nil {
		c.ClientSessionCache.Put(serverName, session)
	}
}

// deriveTicketKey returns a key that outlasts a restart of the process. The boot
// ID keeps a copy of the key file from being enough to forge a client's ticket.
func deriveTicketKey(certificate *tls.Certificate) ([]byte, error) {
	bootID, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return nil, err
	}
	secret, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return nil, err
	}
	return hkdf.Key(sha256.New, secret, bootID, "nelfs session tickets 1"+string(certificate.Leaf.Raw), 32)
}

func (c *Credentials) getResumption() *resumption {
	current, certificate := c.resumption.Load(), c.certificate.Load()
	if current == nil || current.certificate != certificate {
		const maxServerCount = 1024
		current = &resumption{certificate, sessionCache{tls.NewLRUClientSessionCache(maxServerCount)}, sync.OnceValues(func() ([]byte, error) { return deriveTicketKey(certificate) })}
		c.resumption.Store(current)
	}
	return current
}

// issueTickets enables resumption in a server's tlsConfig. Without a key, every handshake is a full one.
func (c *Credentials) issueTickets(tlsConfig *tls.Config) {
	key, err := c.getResumption().getKey()
	if err != nil {
		return
	}
	tlsConfig.SessionTicketsDisabled = false
	tlsConfig.SetSessionTicketKeys([][32]byte{[32]byte(key)})
	// VerifyConnection would refuse a resumed peer too early for it to read the
	// alert, so a revoked one gets a full handshake.
	tlsConfig.WrapSession = func(state tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		session.Extra = [][]byte{state.PeerCertificates[0].SerialNumber.Bytes()}
		return tlsConfig.EncryptTicket(state, session)
	}
	tlsConfig.UnwrapSession = func(ticket []byte, state tls.ConnectionState) (*tls.SessionState, error) {
		session, err := tlsConfig.DecryptTicket(ticket, state)
		if session != nil && c.revocations.admitPeer(nil, &x509.Certificate{SerialNumber: new(big.Int).SetBytes(session.Extra[0])}) != nil {
			session = nil
		}
		return session, err
	}
}

// useTickets enables resumption in a client's tlsConfig.
func (c *Credentials) useTickets(tlsConfig *tls.Config) {
	tlsConfig.SessionTicketsDisabled, tlsConfig.ClientSessionCache = false, c.getResumption().sessions
	// The key exchange is most of what remains. Go has assembly for P-256, and little for X25519.
	tlsConfig.CurvePreferences = []tls.CurveID{tls.SecP256r1MLKEM768}
}
