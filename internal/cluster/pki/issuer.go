package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"math/big"
	"net"
	"slices"
	"time"
)

// clockSkew is how far a new certificate is backdated.
const clockSkew = 24 * time.Hour

// Issuer signs with an authority's key.
type Issuer struct {
	Certificate *x509.Certificate
	Key         crypto.Signer
}

// An enrollment is a host's first certificate and all its renewals. Their serial
// numbers share all but the low serialRandomBits, so one entry of the revocation
// list covers them, including the one that an open connection started with.
// A host has one live enrollment at a time. Its ID follows from the host and the
// revocation list, so an authority restored from a backup can revoke hosts that
// it has no record of.
type enrollmentID string

const serialRandomBits = 64

func getEnrollmentID(serialNumber *big.Int) enrollmentID {
	return enrollmentID(new(big.Int).Rsh(serialNumber, serialRandomBits).Bytes())
}

// RevocationList is a parsed list whose signature is verified.
type RevocationList struct {
	entries []x509.RevocationListEntry
	revoked map[enrollmentID]bool
}

// ParseRevocationList parses the PEM text that issuer signed. Errors start with origin.
func ParseRevocationList(origin string, text []byte, issuer *x509.Certificate) (RevocationList, error) {
	parsed, err := x509.ParseRevocationList(DecodePEM(text))
	if err == nil {
		err = parsed.CheckSignatureFrom(issuer)
	}
	if err != nil {
		return RevocationList{}, fmt.Errorf("%s is not a PEM revocation list of %q: %w", origin, issuer.Subject.CommonName, err)
	}
	list := RevocationList{entries: parsed.RevokedCertificateEntries, revoked: map[enrollmentID]bool{}}
	for _, entry := range list.entries {
		list.revoked[getEnrollmentID(entry.SerialNumber)] = true
	}
	return list, nil
}

// IsRevoked reports whether the list covers certificate.
func (l RevocationList) IsRevoked(certificate *x509.Certificate) bool {
	return l.revoked[getEnrollmentID(certificate.SerialNumber)]
}

// Contains reports whether the list covers all that other does.
func (l RevocationList) Contains(other RevocationList) bool {
	for enrollment := range other.revoked {
		if !l.revoked[enrollment] {
			return false
		}
	}
	return true
}

// WasRevoked reports whether the list covers any enrollment of host.
func (l RevocationList) WasRevoked(host Host) bool {
	return l.revoked[getEnrollmentID(buildSerialNumber(host, 0))]
}

// findSerialNumber returns the lowest serial number of host's live enrollment.
func (l RevocationList) findSerialNumber(host Host) *big.Int {
	for generation := 0; ; generation++ {
		if serialNumber := buildSerialNumber(host, generation); !l.revoked[getEnrollmentID(serialNumber)] {
			return serialNumber
		}
	}
}

// buildSerialNumber stays within the 20 octets of RFC 5280, sign included.
func buildSerialNumber(host Host, generation int) *big.Int {
	hash := sha256.Sum256(fmt.Appendf(nil, "%s/%s/%d", host.Role, host.Name, generation))
	hash[0] &= 0x7f
	return new(big.Int).Lsh(new(big.Int).SetBytes(hash[:12]), serialRandomBits)
}

// Revoke returns list in PEM form, with the live enrollment of each host added.
func (i Issuer) Revoke(list RevocationList, hosts ...Host) ([]byte, error) {
	entries := slices.Clip(list.entries)
	for _, host := range hosts {
		entries = append(entries, x509.RevocationListEntry{SerialNumber: list.findSerialNumber(host), RevocationTime: time.Now()})
	}
	encoded, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number:                    big.NewInt(int64(len(entries))),
		ThisUpdate:                time.Now(),
		NextUpdate:                i.Certificate.NotAfter,
		RevokedCertificateEntries: entries,
	}, i.Certificate, i.Key)
	return encodePEM("X509 CRL", encoded), err
}

// Certify returns a certificate of host's live enrollment in list.
func (i Issuer) Certify(list RevocationList, host Host, key crypto.PublicKey, lifetime time.Duration, groups ...string) (*x509.Certificate, error) {
	if err := host.Check(); err != nil {
		return nil, err
	}
	random, err := rand.Int(rand.Reader, new(big.Int).Lsh(big.NewInt(1), serialRandomBits))
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		SerialNumber: random.Or(random, list.findSerialNumber(host)),
		Subject:      pkix.Name{CommonName: host.Name, Organization: groups, OrganizationalUnit: []string{string(host.Role)}},
		KeyUsage:     x509.KeyUsageDigitalSignature,
		ExtKeyUsage:  []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if host.Role == RoleServer {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	}
	if address := net.ParseIP(host.Name); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{host.Name}
	}
	return i.sign(template, key, lifetime)
}

func (i Issuer) sign(template *x509.Certificate, key crypto.PublicKey, lifetime time.Duration) (*x509.Certificate, error) {
	now := time.Now()
	template.NotBefore, template.NotAfter = now.Add(-clockSkew), now.Add(lifetime)
	encoded, err := x509.CreateCertificate(rand.Reader, template, i.Certificate, key, i.Key)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(encoded)
}

// GetRenewalTime returns the end of the first third of certificate's lifetime.
func GetRenewalTime(certificate *x509.Certificate) time.Time {
	issueTime := certificate.NotBefore.Add(clockSkew)
	return issueTime.Add(certificate.NotAfter.Sub(issueTime) / 3)
}
