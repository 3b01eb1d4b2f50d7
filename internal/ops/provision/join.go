package provision

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// Join enrolls this host in the token's role. If it has a certificate for that
// role that the authority accepts, it changes nothing and isNew is false.
func Join(ctx context.Context, options Options, token authority.Token) (host pki.Host, isNew bool, err error) {
	role, files := token.Role, options.getFiles(token.Role)
	if issuer, err := pki.ReadCertificate(files.CA); err == nil && authority.ComputePin(issuer) != token.Pin {
		return host, false, fmt.Errorf("this host belongs to another cluster; to leave that one, delete %s and %s", options.getPath(role, ""), options.GetConfigPath(role))
	}
	if credentials, err := pki.LoadCredentials(config.Source{}, files, role); err == nil && fileExists(options.GetConfigPath(role)) {
		if control.NewClient(credentials, config.ClusterMap{}).Call(ctx, token.Authority, control.RouteGetMap, nil, nil) == nil {
			return pki.GetHost(credentials.GetCertificate()), false, nil
		}
	}
	if err := options.prepareRole(role); err != nil {
		return host, false, err
	}
	// The key is saved first: the authority gives the same key its certificate again.
	pendingFile := options.getPath(role, "pending.key")
	keyText, request, err := buildRequest(pendingFile)
	if err != nil {
		return host, false, err
	}
	var issuer *x509.Certificate
	client := control.Client{Dial: func(ctx context.Context, server config.Endpoint) (net.Conn, error) {
		dialer := tls.Dialer{Config: &tls.Config{
			MinVersion:         tls.VersionTLS13,
			InsecureSkipVerify: true, // VerifyConnection does it, against the pin.
			VerifyConnection: func(state tls.ConnectionState) (err error) {
				issuer, err = verifyAuthority(state.PeerCertificates, token)
				return err
			},
		}}
		return dialer.DialContext(ctx, "tcp", server.Address)
	}}
	var reply authority.JoinReply
	if err := client.Call(ctx, token.Authority, authority.RouteJoin, authority.JoinRequest{
		Secret: token.Secret, Role: role, Name: options.Name, DefaultName: getHostName(), Address: options.Address, CertificateRequest: request,
	}, &reply); err != nil {
		return host, false, err
	}
	signed, err := control.VerifyMap(issuer, reply.ClusterMap)
	if err != nil {
		return host, false, err
	}
	if err := options.install(role, pki.EncodeCertificate(issuer), append(reply.Certificate, keyText...), signed, ""); err != nil {
		return host, false, err
	}
	credentials, err := pki.LoadCredentials(config.Source{}, files, role)
	if err != nil {
		return host, false, err
	}
	return pki.GetHost(credentials.GetCertificate()), true, os.Remove(pendingFile)
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

// prepareRole does all that can fail locally, before the host takes a name.
func (o *Options) prepareRole(role pki.Role) (err error) {
	if role == pki.RoleServer {
		err = o.resolveServer()
	} else if o.Address != "" || o.Listen != "" || o.Identity != "" {
		err = fmt.Errorf("--address, --listen and --identity are for a server, and this token is for the role %q; make one with `nelfs token create --role server`", role)
	}
	if err == nil {
		err = o.createDirectory(role)
	}
	if err != nil || role != pki.RoleClient || fileExists(o.GetConfigPath(role)) {
		return err
	}
	if o.Mountpoint, err = filepath.Abs(o.Mountpoint); err != nil {
		return err
	}
	return os.MkdirAll(o.Mountpoint, 0o755)
}

// buildRequest returns the key in keyFile, which it creates if necessary, and a
// certificate request for it.
func buildRequest(keyFile string) (keyText, request []byte, err error) {
	if keyText, err = os.ReadFile(keyFile); errors.Is(err, os.ErrNotExist) {
		if _, keyText, err = pki.GenerateKey(); err == nil {
			err = config.ReplaceFile(keyFile, keyText, 0o600)
		}
	}
	if errors.Is(err, os.ErrPermission) {
		return nil, nil, fmt.Errorf("%w; run this command as root", err)
	} else if err != nil {
		return nil, nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(pki.DecodePEM(keyText))
	if err != nil {
		return nil, nil, fmt.Errorf("%s is not a PEM key, so delete it: %w", keyFile, err)
	}
	request, err = x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{}, key)
	return keyText, request, err
}

// verifyAuthority returns the pinned issuer if chain is that of the token's authority.
func verifyAuthority(chain []*x509.Certificate, token authority.Token) (*x509.Certificate, error) {
	index := slices.IndexFunc(chain, func(certificate *x509.Certificate) bool { return authority.ComputePin(certificate) == token.Pin })
	if index < 0 {
		return nil, errors.New("this server does not belong to the token's cluster, so the token was not sent; make another with `nelfs token create`")
	}
	roots := x509.NewCertPool()
	roots.AddCert(chain[index])
	// Only a server's certificate has the default key usage, ServerAuth.
	if _, err := chain[0].Verify(x509.VerifyOptions{Roots: roots, DNSName: token.Authority.Name}); err != nil {
		return nil, fmt.Errorf("%w; check this host's clock, and that this address is the authority's", err)
	}
	return chain[index], nil
}
