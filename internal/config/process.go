package config

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"regexp"
	"strconv"
)

// Process holds the keys that the server file and the mount file share.
type Process struct {
	// PprofListen serves net/http/pprof. It is off by default because the
	// endpoint has no authentication; set it while profiling.
	PprofListen string `toml:"pprof_listen,omitempty"`
	TLS         TLS    `toml:"tls"`
}

// TLS names the PEM files that authenticate a host and its peers.
type TLS struct {
	CA             string `toml:"ca"`
	RevocationList string `toml:"revocation_list"`
	Certificate    string `toml:"certificate"`
	Key            string `toml:"key"`
}

func (p *Process) validate(source Source) error {
	var pprofError error
	if address, err := netip.ParseAddrPort(p.PprofListen); p.PprofListen != "" && (err != nil || !address.Addr().IsLoopback()) {
		pprofError = fmt.Errorf(`expected a loopback address such as "127.0.0.1:6060", got %q`, p.PprofListen)
	}
	return errors.Join(
		source.WrapError("pprof_listen", pprofError),
		source.resolvePath("tls.ca", &p.TLS.CA, checkReadable),
		source.resolvePath("tls.revocation_list", &p.TLS.RevocationList, checkReadable),
		source.resolvePath("tls.certificate", &p.TLS.Certificate, checkReadable),
		source.resolvePath("tls.key", &p.TLS.Key, checkReadable),
	)
}

func checkReadable(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return file.Close()
}

// splitAddress validates a required HOST:PORT and returns its host.
func splitAddress(address string) (string, error) {
	if address == "" {
		return "", errRequired
	}
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("expected HOST:PORT with a port from 1 to 65535, got %q", address)
	}
	return host, nil
}

var volumeNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

func checkVolumeName(name string) error {
	if !volumeNamePattern.MatchString(name) {
		return errors.New("a volume name consists of 1 to 64 letters, digits, underscores and hyphens")
	}
	return nil
}

var errNoVolumes = errors.New("at least one [volumes.NAME] table is required")
