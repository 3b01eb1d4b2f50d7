package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
)

const (
	year              = 365 * 24 * time.Hour
	authorityLifetime = 30 * year
	manualLifetime    = 10 * year // nothing renews a certificate that Issue made
)

// Authority is a certificate authority kept in a directory:
//
//	ca.crt, ca.key   its own certificate and key
//	ca.crl           the revocation list
//	ROLE/HOST.crt    each host's latest certificate
//	ROLE/HOST.key    its key, only if Issue generated it
//
// Issue and Revoke hold flock on the directory. A certificate is written after
// its key, so its presence means that both are complete.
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
	for _, role := range Roles {
		if err := os.MkdirAll(filepath.Join(a.Directory, string(role)), 0o700); err != nil {
			return err
		}
	}
	lock, err := config.LockDirectory(a.Directory, unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	return createKeyPair(a.getPath("crt"), a.getPath("key"), func(key crypto.Signer) (*x509.Certificate, error) {
		template := &x509.Certificate{
			Subject:               pkix.Name{CommonName: "nelfs CA " + rand.Text()[:8]},
			KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign | x509.KeyUsageDigitalSignature,
			BasicConstraintsValid: true,
			IsCA:                  true,
			MaxPathLenZero:        true,
		}
		certificate, err := Issuer{template, key}.sign(template, key.Public(), authorityLifetime)
		if err != nil {
			return nil, err
		}
		return certificate, a.writeRevocationList(Issuer{certificate, key}, RevocationList{})
	})
}

// LoadIssuer reads the authority's certificate and key.
func (a Authority) LoadIssuer() (Issuer, error) {
	pair, err := tls.LoadX509KeyPair(a.getPath("crt"), a.getPath("key"))
	if err != nil {
		return Issuer{}, fmt.Errorf("load the certificate authority in %s: %w", a.Directory, err)
	}
	return Issuer{pair.Leaf, pair.PrivateKey.(crypto.Signer)}, nil
}

// Issue creates a key and a certificate for host. The error is os.ErrExist if
// host already has a certificate for role that is not revoked.
func (a Authority) Issue(role Role, host string) error {
	return a.changeHost(role, host, func(issuer Issuer, list RevocationList, files config.TLS) error {
		return createKeyPair(files.Certificate, files.Key, func(key crypto.Signer) (*x509.Certificate, error) {
			return issuer.Certify(list, Host{role, host}, key.Public(), manualLifetime)
		})
	})
}

// Revoke adds host's certificate to the revocation list and then deletes it
// with its key, so that Issue can replace it.
func (a Authority) Revoke(role Role, host string) error {
	return a.changeHost(role, host, func(issuer Issuer, list RevocationList, files config.TLS) error {
		if _, err := os.Stat(files.Certificate); err != nil {
			return err
		}
		if err := a.writeRevocationList(issuer, list, Host{role, host}); err != nil {
			return err
		}
		return errors.Join(os.Remove(files.Certificate), os.RemoveAll(files.Key))
	})
}

// changeHost validates role and host, and calls change under the lock.
func (a Authority) changeHost(role Role, host string, change func(Issuer, RevocationList, config.TLS) error) error {
	if err := (Host{role, host}).Check(); err != nil {
		return err
	}
	lock, err := config.LockDirectory(a.Directory, unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	issuer, err := a.LoadIssuer()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(a.getPath("crl"))
	if err != nil {
		return err
	}
	list, err := ParseRevocationList(a.getPath("crl"), text, issuer.Certificate)
	if err != nil {
		return err
	}
	return change(issuer, list, a.GetFiles(role, host))
}

func (a Authority) writeRevocationList(issuer Issuer, list RevocationList, added ...Host) error {
	text, err := issuer.Revoke(list, added...)
	if err != nil {
		return err
	}
	return config.ReplaceFile(a.getPath("crl"), text, 0o644)
}

// createKeyPair generates a key, calls certify for its certificate, and writes both.
func createKeyPair(certificatePath, keyPath string, certify func(crypto.Signer) (*x509.Certificate, error)) error {
	if _, err := os.Stat(certificatePath); err == nil {
		return fmt.Errorf("%s: %w", certificatePath, os.ErrExist)
	}
	key, keyText, err := GenerateKey()
	if err != nil {
		return err
	}
	certificate, err := certify(key)
	if err != nil {
		return err
	}
	if err := config.ReplaceFile(keyPath, keyText, 0o600); err != nil {
		return err
	}
	return config.ReplaceFile(certificatePath, EncodeCertificate(certificate), 0o644)
}
