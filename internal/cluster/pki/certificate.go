// Package pki issues certificates and builds the mutual TLS 1.3 configurations
// that use them. A certificate names one host and has one role, so a client's
// key cannot impersonate a server, nor a server's key a client.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"regexp"

	"nelmark.example/nelfs/internal/cluster/config"
)

// Role is what a certificate permits. It is the subject's organizational unit.
type Role string

// The three roles.
const (
	RoleServer Role = "server" // serves volumes, and connects to other servers
	RoleClient Role = "client" // mounts volumes
	RoleAdmin  Role = "admin"  // administers the cluster through the control API
)

// Roles lists every role.
var Roles = []Role{RoleServer, RoleClient, RoleAdmin}

// Host is the identity in a certificate.
type Host struct {
	Role Role
	Name string
}

func (h Host) String() string { return fmt.Sprintf("%s %q", h.Role, h.Name) }

// GetHost returns the identity in certificate.
func GetHost(certificate *x509.Certificate) Host {
	return Host{GetRole(certificate), certificate.Subject.CommonName}
}

// GetClient returns the name in certificate, and its groups, which are the subject's organizations.
func GetClient(certificate *x509.Certificate) config.Client {
	return config.Client{Name: certificate.Subject.CommonName, Groups: certificate.Subject.Organization}
}

// GetRole returns the role in certificate, which is empty for an authority's own.
func GetRole(certificate *x509.Certificate) Role {
	if units := certificate.Subject.OrganizationalUnit; len(units) == 1 {
		return Role(units[0])
	}
	return ""
}

// Check reports whether the role is one of Roles.
func (r Role) Check() error {
	if r != RoleServer && r != RoleClient && r != RoleAdmin {
		return fmt.Errorf(`role: expected "server", "client" or "admin", got %q`, r)
	}
	return nil
}

// namePattern admits DNS names and IP addresses that fit a common name. TLS
// ignores case, so upper case would give two hosts the same name.
var namePattern = regexp.MustCompile(`^[a-z0-9:]([a-z0-9._:-]{0,62}[a-z0-9])?$`)

// Check reports whether a certificate can hold this identity.
func (h Host) Check() error {
	if !namePattern.MatchString(h.Name) {
		return fmt.Errorf("host name: expected a lower-case DNS name or an IP address of at most 64 characters, got %q", h.Name)
	}
	return h.Role.Check()
}

// GenerateKey returns a new private key, and its PEM form.
func GenerateKey() (*ecdsa.PrivateKey, []byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	return key, encodePEM("PRIVATE KEY", encoded), err
}

// EncodeCertificate returns the PEM form of certificate.
func EncodeCertificate(certificate *x509.Certificate) []byte {
	return encodePEM("CERTIFICATE", certificate.Raw)
}

func encodePEM(blockType string, data []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})
}

// DecodePEM returns the content of the first PEM block of text, or nil.
func DecodePEM(text []byte) []byte {
	if block, _ := pem.Decode(text); block != nil {
		return block.Bytes
	}
	return nil
}

// ReadCertificate parses the first PEM block of a file.
func ReadCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(DecodePEM(text))
	if err != nil {
		return nil, fmt.Errorf("%s is not a PEM certificate: %w", path, err)
	}
	return certificate, nil
}
