package exporter_test

import (
	"context"
	"crypto/x509"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/ops/exporter"
)

// A removed volume's client can outlast the addition of another with its name.
func TestTwoClientsOfAVolumeShareOneSeries(t *testing.T) {
	monitor := new(client.Monitor)
	for range 2 {
		t.Cleanup(client.New(client.Options{
			Volume: "assets", Monitor: monitor, Logger: slog.New(slog.DiscardHandler),
			Dial: func(context.Context) (net.Conn, error) { return nil, net.ErrClosed },
		}).Close)
	}
	handler := exporter.NewHandler(exporter.Mount{Monitor: monitor}, func() *x509.Certificate { return new(x509.Certificate) })
	require.HTTPBodyContains(t, handler.ServeHTTP, http.MethodGet, "/metrics", nil, "\nnelfs_mount_volume_unavailable{volume=\"assets\"} 1\n")
}
