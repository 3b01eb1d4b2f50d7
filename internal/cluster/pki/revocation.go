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

	"nelmark.example/nelfs/internal/sys/monotime"
)

// These bound how long a connection outlives its revocation. A workstation's checks share the tick of its other periodic tasks.
const (
	ServerRevocationInterval = 250 * time.Millisecond
	ClientRevocationInterval = time.Second
)

// revocationChecker applies the revocation list file to handshakes and to the
// connections that it admitted. While the file is unreadable or invalid, it
// refuses handshakes and leaves established connections alone.
type revocationChecker struct {
	path   string
	issuer *x509.Certificate

	mutex       sync.Mutex // guards the fields below
	text        []byte     // the content of path that list was built from; nil before the first load
	list        RevocationList
	connections map[net.Conn]peer
}

type peer struct {
	host       Host
	enrollment enrollmentID
}

func newRevocationChecker(path string, issuer *x509.Certificate) *revocationChecker {
	return &revocationChecker{path: path, issuer: issuer, connections: map[net.Conn]peer{}}
}

// reloadList brings list up to date. The caller holds the mutex or is the
// only user.
func (r *revocationChecker) reloadList() error {
	text, err := os.ReadFile(r.path)
	if err != nil || (r.text != nil && bytes.Equal(text, r.text)) {
		return err
	}
	list, err := ParseRevocationList(r.path, text, r.issuer)
	if err != nil {
		return err
	}
	r.text, r.list = text, list
	return nil
}

// admitPeer checks certificate against the current file, and registers
// connection, unless it is nil, for later checks.
func (r *revocationChecker) admitPeer(connection net.Conn, certificate *x509.Certificate) error {
	candidate := peer{GetHost(certificate), getEnrollmentID(certificate.SerialNumber)}
	text, err := os.ReadFile(r.path) // outside the mutex, which thousands of handshakes would queue for
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || !bytes.Equal(text, r.text) {
		if err := r.reloadList(); err != nil {
			return err
		}
	}
	if r.list.IsRevoked(certificate) {
		return fmt.Errorf("the certificate of host %q is revoked; to admit it, enroll it again with a new token", candidate.host.Name)
	}
	if connection != nil {
		r.connections[connection] = candidate
	}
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
		} else if r.list.revoked[peer.enrollment] {
			logger.Warn("closing the connection of a revoked certificate", "host", peer.host.Name)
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

// CloseRevoked does at once what EnforceRevocations does periodically.
func (c *Credentials) CloseRevoked(logger *slog.Logger) error {
	return c.revocations.closeRevoked(logger)
}

// EnforceRevocations closes each connection whose peer's certificate appears in
// the revocation list, until ctx ends.
func (c *Credentials) EnforceRevocations(ctx context.Context, interval time.Duration, logger *slog.Logger) {
	var previous error
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(monotime.UntilNextTick(interval)):
		}
		err := c.revocations.closeRevoked(logger)
		if err != nil && previous == nil {
			logger.Error("refusing new connections until the revocation list is valid", "error", err)
		}
		previous = err
	}
}
