package bare

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"math/big"
	"time"
)

// NewTLSConfig returns a configuration for both ends of a connection. Each end
// accepts only a peer whose configuration was made from the same secret.
func NewTLSConfig(secret []byte) (*tls.Config, error) {
	const name = "nelfs-bench"
	seed := sha256.Sum256(secret)
	key := ed25519.NewKeyFromSeed(seed[:])
	// Ed25519 signatures are deterministic, so every host derives the same certificate.
	template := &x509.Certificate{SerialNumber: big.NewInt(1), DNSNames: []string{name}, NotAfter: time.Date(9999, 1, 1, 0, 0, 0, 0, time.UTC)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}},
		RootCAs:      roots, ClientCAs: roots, ClientAuth: tls.RequireAndVerifyClientCert,
		ServerName: name, MinVersion: tls.VersionTLS13, SessionTicketsDisabled: true,
	}, nil
}
