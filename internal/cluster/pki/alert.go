package pki

import (
	"crypto/tls"
	"errors"
	"net"
)

// A server of release 1c02a8f ends the handshake with this alert if the first
// application protocol is rpc.NoticeProtocol. No other signal precedes a session.
const errInternalAlert tls.AlertError = 80

// isInternalErrorAlert compares texts, since crypto/tls does not export the type of a received alert.
func isInternalErrorAlert(err error) bool {
	var remote *net.OpError
	return errors.As(err, &remote) && remote.Op == "remote error" && remote.Err.Error() == errInternalAlert.Error()
}
