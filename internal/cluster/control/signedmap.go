package control

import (
	"bytes"
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"regexp"

	"github.com/pelletier/go-toml/v2"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// SignedMap is a cluster map that the authority signed. Its first line is
//
//	signature = "BASE64"
//
// with an ECDSA signature over signatureContext and the remaining bytes. So any
// server can hand out the map, and none but the authority can change it.
type SignedMap struct {
	config.ClusterMap
	Text        []byte
	Revocations pki.RevocationList
}

// signatureContext keeps a map's signature from being valid for a certificate.
const signatureContext = "nelfs cluster map\n"

var signaturePattern = regexp.MustCompile(`^signature = "([A-Za-z0-9+/=]+)"\n`)

// SignMap validates clusterMap and signs it.
func SignMap(issuer pki.Issuer, clusterMap config.ClusterMap) (SignedMap, error) {
	body, err := encodeMap(clusterMap)
	if err != nil {
		return SignedMap{}, err
	}
	signature, err := crypto.SignMessage(issuer.Key, rand.Reader, append([]byte(signatureContext), body...), crypto.SHA256)
	if err != nil {
		return SignedMap{}, err
	}
	return VerifyMap(issuer.Certificate, fmt.Appendf(nil, "signature = %q\n%s", base64.StdEncoding.EncodeToString(signature), body))
}

// CheckMap returns the error that SignMap would.
func CheckMap(clusterMap config.ClusterMap) error {
	body, err := encodeMap(clusterMap)
	if err == nil {
		_, err = config.ParseClusterMap("", body) // No file has this text, so errors name only the key.
	}
	return err
}

const mapOrigin = "cluster map"

func encodeMap(clusterMap config.ClusterMap) ([]byte, error) {
	clusterMap.Signature, clusterMap.Format = "", config.MapFormat
	body, err := toml.Marshal(clusterMap)
	return append([]byte("# The authority signs this file. An edited copy is replaced from the servers.\n"), config.CommentNewKeys(body)...), err
}

// VerifyMap parses text if issuer signed it.
func VerifyMap(issuer *x509.Certificate, text []byte) (signed SignedMap, err error) {
	var line, signature []byte
	if match := signaturePattern.FindSubmatch(text); match != nil {
		line = match[0]
		signature, _ = base64.StdEncoding.DecodeString(string(match[1]))
	}
	message := append([]byte(signatureContext), bytes.TrimPrefix(text, line)...)
	if issuer.CheckSignature(x509.ECDSAWithSHA256, message, signature) != nil {
		return signed, fmt.Errorf("the cluster map is not signed by %q: it was edited, or belongs to another cluster; copy a server's map over it", issuer.Subject.CommonName)
	}
	signed.Text = text
	if signed.ClusterMap, err = config.ParseClusterMap(mapOrigin, text); err != nil {
		return SignedMap{}, err
	}
	signed.Revocations, err = pki.ParseRevocationList("revocation_list", []byte(signed.RevocationList), issuer)
	return signed, err
}

// Store writes the map to mapFile, after its revocation list: a host that has a
// version of the map enforces that version's revocations.
func (s SignedMap) Store(mapFile, revocationListFile string) error {
	if err := config.ReplaceFile(revocationListFile, []byte(s.RevocationList), 0o644); err != nil {
		return err
	}
	return config.ReplaceFile(mapFile, s.Text, 0o644)
}
