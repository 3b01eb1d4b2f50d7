package provision

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// minCertificateLifetime leaves a renewal, which is checked every second, time to succeed.
const minCertificateLifetime = 5 * time.Second

// Initialize creates a cluster whose authority and first administrator are this
// host, and returns its map. On the authority of an existing cluster, it only
// issues those two certificates again, which recovers from their expiry or loss.
func Initialize(options Options, certificateLifetime time.Duration) (signed control.SignedMap, err error) {
	files := pki.Authority{Directory: filepath.Join(options.Directory, "authority")}
	options.Name = cmp.Or(options.Name, getHostName())
	if err := (pki.Host{Role: pki.RoleServer, Name: options.Name}).Check(); err != nil {
		return signed, fmt.Errorf("%w; pass --name", err)
	}
	if certificateLifetime < minCertificateLifetime {
		return signed, fmt.Errorf("--certificate-lifetime: expected at least %v, got %v", minCertificateLifetime, certificateLifetime)
	}
	if err := options.resolveServer(); err != nil {
		return signed, err
	}
	if _, err := os.Stat(files.Directory); errors.Is(err, os.ErrNotExist) {
		for _, role := range pki.Roles {
			if _, err := os.Stat(options.GetConfigPath(role)); err == nil {
				return signed, fmt.Errorf("%s exists, so this host belongs to a cluster; to start another, move %s away", options.GetConfigPath(role), options.Directory)
			}
		}
	}
	if err := options.createDirectory(pki.RoleServer); err != nil {
		return signed, err
	}
	if err := errors.Join(options.createDirectory(pki.RoleAdmin), files.Initialize()); err != nil && !errors.Is(err, os.ErrExist) {
		return signed, err
	}
	issuer, err := files.LoadIssuer()
	if err != nil {
		return signed, err
	}
	if signed, err = options.loadOrCreateMap(files, issuer, certificateLifetime); err != nil {
		return signed, err
	}
	for _, role := range []pki.Role{pki.RoleAdmin, pki.RoleServer} {
		key, keyText, err := pki.GenerateKey()
		if err != nil {
			return signed, err
		}
		text, err := authority.Certify(files, issuer, signed, pki.Host{Role: role, Name: signed.Authority}, key.Public())
		if err != nil {
			return signed, err
		}
		extraKeys := map[pki.Role]string{pki.RoleServer: "authority_directory = \"authority\"\n"}[role]
		if err := options.install(role, pki.EncodeCertificate(issuer.Certificate), append(text, keyText...), signed, extraKeys); err != nil {
			return signed, err
		}
	}
	return signed, nil
}

func (o Options) loadOrCreateMap(files pki.Authority, issuer pki.Issuer, certificateLifetime time.Duration) (signed control.SignedMap, err error) {
	mapFile := o.getPath(pki.RoleServer, "map.toml")
	text, err := os.ReadFile(mapFile)
	if err == nil {
		if signed, err = control.VerifyMap(issuer.Certificate, text); err == nil {
			return signed, nil
		}
	}
	// A new map for an existing cluster would lack its volumes and revocations.
	if servers, _ := os.ReadDir(filepath.Join(files.Directory, string(pki.RoleServer))); len(servers) > 0 {
		return signed, fmt.Errorf("%w; copy another host's map.toml to %s", err, mapFile)
	}
	list, err := issuer.Revoke(pki.RevocationList{})
	if err != nil {
		return signed, err
	}
	if signed, err = control.SignMap(issuer, config.ClusterMap{
		Version: 1, Authority: o.Name, CertificateLifetime: config.Duration{Duration: certificateLifetime},
		RevocationList: string(list), Servers: map[string]config.MapServer{o.Name: {Address: o.Address}},
	}); err != nil {
		return signed, err
	}
	// The map has the list from now on. Without a copy, `nelfs ca` refuses this directory.
	return signed, errors.Join(os.RemoveAll(files.GetFiles(pki.RoleServer, o.Name).RevocationList), config.ReplaceFile(mapFile, signed.Text, 0o644))
}
