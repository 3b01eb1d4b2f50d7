// Package provision sets up hosts and volumes. A host's configuration directory has,
// for each of its roles:
//
//	server.toml, mount.toml or admin.toml   written once; the administrator's to edit
//	ROLE/ca.crt, ROLE/ca.crl                the authority's certificate and revocation list
//	ROLE/host.pem                           this host's certificate and key
//	ROLE/map.toml                           the signed cluster map
//
// The authority also has authority/. The TOML file is written last, so an
// interrupted command leaves no role that seems complete, and can be repeated.
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// DefaultPort is a server's data port.
const DefaultPort = "7440"

// Options describe a host. Only Directory is required.
type Options struct {
	Directory string // the configuration directory
	Name      string // the host name by default
	// IsMonitored writes a metrics_listen key.
	IsMonitored bool

	// For a server:
	Address  string // HOST[:PORT] that others connect to; the name by default
	Listen   string // all addresses by default
	Identity string

	// For a client:
	Mountpoint string
}

var configNames = map[pki.Role]string{pki.RoleServer: "server.toml", pki.RoleClient: "mount.toml", pki.RoleAdmin: "admin.toml"}

// GetConfigPath returns the TOML file of role.
func (o Options) GetConfigPath(role pki.Role) string {
	return filepath.Join(o.Directory, configNames[role])
}

func (o Options) getPath(role pki.Role, name string) string {
	return filepath.Join(o.Directory, string(role), name)
}

func (o Options) getFiles(role pki.Role) config.TLS {
	return config.TLS{CA: o.getPath(role, "ca.crt"), RevocationList: o.getPath(role, "ca.crl"), Certificate: o.getPath(role, "host.pem"), Key: o.getPath(role, "host.pem")}
}

func getHostName() string {
	name, _ := os.Hostname() // Host.Check refuses an empty name.
	return strings.ToLower(name)
}

// completeAddress adds the default port to a HOST[:PORT], and validates it.
func completeAddress(address string) (string, error) {
	if _, _, err := net.SplitHostPort(address); err != nil {
		address = net.JoinHostPort(strings.Trim(address, "[]"), DefaultPort)
	}
	return address, config.CheckAddress(address)
}

// resolveServer fills in and validates a server's options.
func (o *Options) resolveServer() (err error) {
	if o.Address, err = completeAddress(cmp.Or(o.Address, o.Name, getHostName())); err != nil {
		return fmt.Errorf("--address: %w", err)
	}
	_, port, _ := net.SplitHostPort(o.Address)
	o.Listen, o.Identity = cmp.Or(o.Listen, ":"+port), cmp.Or(o.Identity, config.IdentityServer)
	if _, err := config.SplitAddress(o.Listen); err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	if err := config.CheckIdentity(o.Identity); err != nil {
		return fmt.Errorf("--identity: %w", err)
	}
	return nil
}

// createDirectory creates the directory of role's files.
func (o Options) createDirectory(role pki.Role) error {
	err := os.MkdirAll(o.getPath(role, ""), 0o755)
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%w; run this command as root", err)
	}
	return err
}

// install writes role's files, and keeps its TOML file if that exists.
func (o Options) install(role pki.Role, issuerText, hostText []byte, clusterMap control.SignedMap, extraKeys string) error {
	files := o.getFiles(role)
	if err := errors.Join(
		config.ReplaceFile(files.CA, issuerText, 0o644),
		clusterMap.Store(o.getPath(role, "map.toml"), files.RevocationList),
		config.ReplaceFile(files.Certificate, hostText, 0o600),
	); err != nil {
		return err
	}
	if _, err := os.Stat(o.GetConfigPath(role)); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	text := fmt.Appendf(nil, `# See nelfs(1). Relative paths start at this file's directory.
%scluster_map = "%[2]s/map.toml"

[tls]
ca = "%[2]s/ca.crt"
revocation_list = "%[2]s/ca.crl"
certificate = "%[2]s/host.pem"
key = "%[2]s/host.pem"
`, o.formatKeys(role)+extraKeys, role)
	return config.ReplaceFile(o.GetConfigPath(role), text, 0o644)
}

// formatKeys returns the lines that only role's file has.
func (o Options) formatKeys(role pki.Role) (keys string) {
	var metricsAddress string
	switch role {
	case pki.RoleServer:
		host, _, _ := net.SplitHostPort(o.Listen)
		keys, metricsAddress = fmt.Sprintf("listen = %q\nidentity = %q\n", o.Listen, o.Identity), net.JoinHostPort(host, "7449")
	case pki.RoleClient:
		keys, metricsAddress = fmt.Sprintf("mountpoint = %q\n", o.Mountpoint), ":7448"
	}
	if o.IsMonitored && metricsAddress != "" {
		keys += fmt.Sprintf("metrics_listen = %q\n", metricsAddress)
	}
	return keys
}

// SetAddress changes the HOST[:PORT] at which hosts connect to server.
func SetAddress(clusterMap *config.ClusterMap, name, address string) (err error) {
	server, err := findServer(*clusterMap, name)
	if err != nil {
		return err
	}
	server.Address, err = completeAddress(address)
	clusterMap.Servers[name] = server
	return err
}

func findServer(clusterMap config.ClusterMap, name string) (config.MapServer, error) {
	server, ok := clusterMap.Servers[name]
	if !ok {
		return server, fmt.Errorf("no server is named %q; `nelfs host list --role server` shows the names", name)
	}
	return server, nil
}
