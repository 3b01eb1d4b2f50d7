package pki

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// revocationInterval bounds how long a connection outlives its revocation.
const revocationInterval = 250 * time.Millisecond

// revocationChecker applies the revocation list file to handshakes and to the
// connections that it admitted. While the file is unreadable or invalid, it
// refuses handshakes and leaves established connections alone.
type revocationChecker struct {
	path   string
	issuer *x509.Certificate

	mutex       sync.Mutex      // guards the fields below
	text        []byte          // the content of path that revoked was built from
	revoked     map[string]bool // by serial number; nil before the first load
	connections map[net.Conn]peer
}

type peer struct{ host, serialNumber string }

func newRevocationChecker(path string, issuer *x509.Certificate) *revocationChecker {
	return &revocationChecker{path: path, issuer: issuer, connections: map[net.Conn]peer{}}
}

// reloadList brings revoked up to date. The caller holds the mutex or is the
// only user.
func (r *revocationChecker) reloadList() error {
	text, err := os.ReadFile(r.path)
	if err != nil || (r.revoked != nil && bytes.Equal(text, r.text)) {
		return err
	}
	list, err := parseRevocationList(r.path, text, r.issuer)
	if err != nil {
		return err
	}
	r.text, r.revoked = text, map[string]bool{}
	for _, entry := range list.RevokedCertificateEntries {
		r.revoked[entry.SerialNumber.String()] = true
	}
	return nil
}

// admitPeer checks certificate against the current file, and registers
// connection for later checks.
func (r *revocationChecker) admitPeer(connection net.Conn, certificate *x509.Certificate) error {
	candidate := peer{certificate.Subject.CommonName, certificate.SerialNumber.String()}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err := r.reloadList(); err != nil {
		return err
	}
	if r.revoked[candidate.serialNumber] {
		return fmt.Errorf("the certificate of host %q is revoked", candidate.host)
	}
	r.connections[connection] = candidate
	return nil
}

// closeRevoked closes the connections of revoked peers, and unregisters every
// closed connection.
func (r *revocationChecker) closeRevoked(logger *slog.Logger) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := r.reloadList()
	for connection, peer := range r.connections {
		if isClosed(connection) {
			delete(r.connections, connection)
		} else if r.revoked[peer.serialNumber] {
			logger.Warn("closing the connection of a revoked certificate", "host", peer.host)
			connection.Close()
			delete(r.connections, connection)
		}
	}
	return err
}

func isClosed(connection net.Conn) bool {
	socket, ok := connection.(syscall.Conn)
	if !ok {
		return false
	}
	raw, err := socket.SyscallConn()
	return err != nil || raw.Control(func(uintptr) {}) != nil
}

// EnforceRevocations closes each connection whose peer's certificate appears in
// the revocation list, until ctx ends.
func (c *Credentials) EnforceRevocations(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(revocationInterval)
	defer ticker.Stop()
	var previous error
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		err := c.revocations.closeRevoked(logger)
		if err != nil && previous == nil {
			logger.Error("refusing new connections until the revocation list is valid", "error", err)
		}
		previous = err
	}
}
