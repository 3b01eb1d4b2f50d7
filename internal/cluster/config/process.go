package config

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"regexp"
	"slices"
	"strconv"
)

// Process holds the keys that the server file and the mount file share.
type Process struct {
	// PprofListen serves net/http/pprof. It is off by default because the
	// endpoint has no authentication; set it while profiling.
	PprofListen string `toml:"pprof_listen,omitempty"`
	// MetricsListen serves /metrics, /healthz and /readyz over plain HTTP.
	MetricsListen string `toml:"metrics_listen,omitempty"`
	LogFormat     string `toml:"log_format,omitempty"` // "text" (default) or "json"
	LogLevel      string `toml:"log_level,omitempty"`  // a key of logLevels
	TLS           TLS    `toml:"tls"`
}

// TLS names the PEM files that authenticate a host and its peers.
type TLS struct {
	CA             string `toml:"ca"`
	RevocationList string `toml:"revocation_list"`
	Certificate    string `toml:"certificate"`
	Key            string `toml:"key"`
}

func (p *Process) validate(source Source) error {
	errs := []error{p.TLS.validate(source)}
	if address, err := netip.ParseAddrPort(p.PprofListen); p.PprofListen != "" && (err != nil || !address.Addr().IsLoopback()) {
		errs = append(errs, source.WrapError("pprof_listen", fmt.Errorf(`expected a loopback address such as "127.0.0.1:6060", got %q`, p.PprofListen)))
	}
	if _, err := SplitAddress(p.MetricsListen); p.MetricsListen != "" {
		errs = append(errs, source.WrapError("metrics_listen", err))
	}
	if !slices.Contains([]string{"", "text", "json"}, p.LogFormat) {
		errs = append(errs, source.WrapError("log_format", fmt.Errorf(`expected "text" or "json", got %q`, p.LogFormat)))
	}
	if _, ok := logLevels[p.LogLevel]; !ok {
		errs = append(errs, source.WrapError("log_level", fmt.Errorf(`expected "debug", "info", "warn" or "error", got %q`, p.LogLevel)))
	}
	return errors.Join(errs...)
}

var logLevels = map[string]slog.Level{"": slog.LevelInfo, "debug": slog.LevelDebug, "info": slog.LevelInfo, "warn": slog.LevelWarn, "error": slog.LevelError}

// NewLogger returns a logger for standard error, with LogFormat and LogLevel.
func (p *Process) NewLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: logLevels[p.LogLevel]}
	if p.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

func (t *TLS) validate(source Source) error {
	return errors.Join(
		source.resolvePath("tls.ca", &t.CA, checkReadable),
		source.resolvePath("tls.revocation_list", &t.RevocationList, checkReadable),
		source.resolvePath("tls.certificate", &t.Certificate, checkReadable),
		source.resolvePath("tls.key", &t.Key, checkReadable),
	)
}

func checkReadable(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%w; run this command as root", err)
	} else if err != nil {
		return err
	}
	return file.Close()
}

// SplitAddress validates a required HOST:PORT and returns its host.
func SplitAddress(address string) (string, error) {
	if address == "" {
		return "", errRequired
	}
	host, port, _ := net.SplitHostPort(address)
	if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 {
		return "", fmt.Errorf("expected HOST:PORT with a port from 1 to 65535, got %q", address)
	}
	return host, nil
}

// CheckAddress validates the HOST:PORT that other hosts connect to.
func CheckAddress(address string) error {
	host, err := SplitAddress(address)
	if err == nil && host == "" {
		return fmt.Errorf("address %q has no host", address)
	}
	return err
}

var volumeNamePattern = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)

// CheckVolumeName validates the name of a volume.
func CheckVolumeName(name string) error {
	if !volumeNamePattern.MatchString(name) {
		return errors.New("a volume name consists of 1 to 64 letters, digits, underscores and hyphens")
	}
	return nil
}
