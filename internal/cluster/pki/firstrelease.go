package pki

import (
	"context"
	"crypto/tls"
	"errors"
	"net"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/wire/rpc"
)

// A server of the first release ends the handshake with this alert if the first
// application protocol is rpc.NoticeProtocol. No other signal precedes a session.
const errInternalAlert tls.AlertError = 80

// isInternalErrorAlert compares texts, since crypto/tls does not export the type of a received alert.
func isInternalErrorAlert(err error) bool {
	var remote *net.OpError
	return errors.As(err, &remote) && remote.Op == "remote error" && remote.Err.Error() == errInternalAlert.Error()
}

// IsFirstRelease reports whether server refuses a handshake that offers rpc.NoticeProtocol,
// and authenticates itself in one that does not. It is false for an unreachable server.
func (c *Credentials) IsFirstRelease(ctx context.Context, server config.Endpoint) bool {
	tryHandshake := func(ctx context.Context) error {
		connection, err := c.Dial(ctx, server, 0)
		if err == nil {
			connection.Close()
		}
		return err
	}
	return isInternalErrorAlert(tryHandshake(rpc.WithNoticeHandler(ctx, func() {}))) && tryHandshake(ctx) == nil
}
