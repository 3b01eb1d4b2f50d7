// Package pki issues certificates and builds the mutual TLS 1.3 configurations
// that use them. A certificate names one host and has one role, so a client's
// key cannot impersonate a server, nor a server's key a client.
package pki

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/config"
)

const (
	validityYears = 10
	clockSkew     = 24 * time.Hour // a new certificate is backdated by this much
)

// Role is the side of a connection that a certificate authenticates.
type Role string

// The two roles.
const (
	RoleServer Role = "server"
	RoleClient Role = "client"
)

var keyUsages = map[Role]x509.ExtKeyUsage{RoleServer: x509.ExtKeyUsageServerAuth, RoleClient: x509.ExtKeyUsageClientAuth}

// hostPattern admits DNS names and IP addresses that fit a common name.
var hostPattern = regexp.MustCompile(`^[A-Za-z0-9:][A-Za-z0-9._:-]{0,63}$`)

// Authority is a certificate authority kept in a directory:
//
//	ca.crt, ca.key                 its own certificate and key
//	ca.crl                         the revocation list
//	ROLE/HOST.crt, ROLE/HOST.key   each certificate that is not revoked
//
// Changes hold flock on the directory. A certificate is written after its key,
// so its presence means that both are complete.
type Authority struct{ Directory string }

// GetFiles returns the paths of the files that host needs in role.
func (a Authority) GetFiles(role Role, host string) config.TLS {
	base := filepath.Join(a.Directory, string(role), host)
	return config.TLS{CA: a.getPath("crt"), RevocationList: a.getPath("crl"), Certificate: base + ".crt", Key: base + ".key"}
}

func (a Authority) getPath(extension string) string {
	return filepath.Join(a.Directory, "ca."+extension)
}

// Initialize creates the authority with an empty revocation list. The error is
// os.ErrExist if the directory already holds one.
func (a Authority) Initialize() error {
	for role := range keyUsages {
		if err := os.MkdirAll(filepath.Join(a.Directory, string(role)), 0o700); err != nil {
			return err
		}
	}
	lock, err := a.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "nelfs CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	issuer, err := createCertificate(template, nil, a.getPath("crt"), a.getPath("key"))
	if err != nil {
		return err
	}
	return a.writeRevocationList(issuer, nil)
}

// Issue creates a key and a certificate for host. The error is os.ErrExist if
// host already has a certificate for role that is not revoked.
func (a Authority) Issue(role Role, host string) error {
	return a.changeHost(role, host, func(issuer *tls.Certificate, files config.TLS) error {
		template := &x509.Certificate{
			Subject:     pkix.Name{CommonName: host},
			KeyUsage:    x509.KeyUsageDigitalSignature,
			ExtKeyUsage: []x509.ExtKeyUsage{keyUsages[role]},
		}
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = []net.IP{address}
		} else {
			template.DNSNames = []string{host}
		}
		_, err := createCertificate(template, issuer, files.Certificate, files.Key)
		return err
	})
}

// Revoke adds host's certificate to the revocation list and then deletes it
// with its key, so that Issue can replace it.
func (a Authority) Revoke(role Role, host string) error {
	return a.changeHost(role, host, func(issuer *tls.Certificate, files config.TLS) error {
		certificate, err := readCertificate(files.Certificate)
		if err != nil {
			return err
		}
		text, err := os.ReadFile(files.RevocationList)
		if err != nil {
			return err
		}
		list, err := parseRevocationList(files.RevocationList, text, issuer.Leaf)
		if err != nil {
			return err
		}
		entry := x509.RevocationListEntry{SerialNumber: certificate.SerialNumber, RevocationTime: time.Now()}
		if err := a.writeRevocationList(issuer, append(list.RevokedCertificateEntries, entry)); err != nil {
			return err
		}
		return errors.Join(os.Remove(files.Certificate), os.RemoveAll(files.Key))
	})
}

// changeHost validates role and host, and calls change under the lock.
func (a Authority) changeHost(role Role, host string, change func(*tls.Certificate, config.TLS) error) error {
	if _, ok := keyUsages[role]; !ok {
		return fmt.Errorf(`role: expected "server" or "client", got %q`, role)
	}
	if !hostPattern.MatchString(host) {
		return fmt.Errorf("host: expected a DNS name or an IP address of at most 64 characters, got %q", host)
	}
	lock, err := a.lockDirectory()
	if err != nil {
		return err
	}
	defer lock.Close()
	issuer, err := tls.LoadX509KeyPair(a.getPath("crt"), a.getPath("key"))
	if err != nil {
		return fmt.Errorf("load the certificate authority in %s: %w", a.Directory, err)
	}
	return change(&issuer, a.GetFiles(role, host))
}

func (a Authority) lockDirectory() (*os.File, error) {
	directory, err := os.Open(a.Directory)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(os.NewSyscallError("flock", err), directory.Close())
	}
	return directory, nil
}

func (a Authority) writeRevocationList(issuer *tls.Certificate, entries []x509.RevocationListEntry) error {
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number:                    big.NewInt(int64(len(entries))),
		ThisUpdate:                time.Now(),
		NextUpdate:                issuer.Leaf.NotAfter,
		RevokedCertificateEntries: entries,
	}, issuer.Leaf, issuer.PrivateKey.(crypto.Signer))
	if err != nil {
		return err
	}
	return writePEM(a.getPath("crl"), "X509 CRL", list, 0o644)
}

// createCertificate generates a key, has issuer sign template for it, and
// writes both. With a nil issuer the certificate is self-signed.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate, certificatePath, keyPath string) (*tls.Certificate, error) {
	if _, err := os.Stat(certificatePath); err == nil {
		return nil, fmt.Errorf("%s: %w", certificatePath, os.ErrExist)
	}
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-clockSkew), time.Now().AddDate(validityYears, 0, 0)
	encodedCertificate, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := writePEM(keyPath, "PRIVATE KEY", encodedKey, 0o600); err != nil {
		return nil, err
	}
	if err := writePEM(certificatePath, "CERTIFICATE", encodedCertificate, 0o644); err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encodedCertificate)
	return &tls.Certificate{Leaf: certificate, PrivateKey: key}, err
}

// writePEM replaces the file at path atomically and durably.
func writePEM(path, blockType string, data []byte, mode os.FileMode) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.OpenFile(path+".new", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: data}), file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return directory.Sync()
}

// decodePEM returns the content of the first PEM block of text, or nil.
func decodePEM(text []byte) []byte {
	if block, _ := pem.Decode(text); block != nil {
		return block.Bytes
	}
	return nil
}

func readCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(decodePEM(text))
	if err != nil {
		return nil, fmt.Errorf("%s is not a PEM certificate: %w", path, err)
	}
	return certificate, nil
}

func parseRevocationList(path string, text []byte, issuer *x509.Certificate) (*x509.RevocationList, error) {
	list, err := x509.ParseRevocationList(decodePEM(text))
	if err == nil {
		err = list.CheckSignatureFrom(issuer)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is not a PEM revocation list of %q: %w", path, issuer.Subject.CommonName, err)
	}
	return list, nil
}
