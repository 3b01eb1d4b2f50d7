// Package control is the HTTPS API that each server offers on the port after its
// data port, and its client. It distributes the signed cluster map and renews
// certificates; other packages add their own routes. No file call depends on it.
package control

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

const (
	requestTimeout = 10 * time.Second // to receive a request
	maxRequestSize = 2 * config.MaxFileSize
	// maxAnonymousRequestSize applies to peers without a certificate.
	maxAnonymousRequestSize = 8 << 10
)

// Anonymous is the role of a peer that has no certificate.
const Anonymous pki.Role = ""

// Server routes control requests. Routes can be added while it serves.
type Server struct {
	// Follower is nil on a server that has no cluster map.
	Follower *Follower

	credentials *pki.Credentials
	routes      http.ServeMux
}

// NewServer returns a server that hands out the map of follower, which may be nil.
func NewServer(credentials *pki.Credentials, follower *Follower) *Server {
	s := &Server{Follower: follower, credentials: credentials}
	if follower != nil {
		s.Handle(RouteGetMap, JSON(follower.serveMap), pki.Roles...)
		s.Handle(routePutMap, JSON(follower.applyMap), pki.Roles...) // The signature is the authorization.
	}
	s.routes.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, fmt.Sprintf("this server does not offer %s %q; check its version and its server file", request.Method, request.URL.Path), http.StatusNotFound)
	})
	return s
}

// Handle serves pattern, which has the syntax of http.ServeMux, to the given roles.
func (s *Server) Handle(pattern string, handler http.Handler, roles ...pki.Role) {
	s.routes.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
		peer, limit := GetPeer(request), int64(maxRequestSize)
		if !slices.Contains(roles, peer.Role) {
			http.Error(writer, fmt.Sprintf("%s needs a certificate with a role in %q, not %q", pattern, roles, peer.Role), http.StatusForbidden)
			return
		} else if peer.Role == Anonymous {
			limit = maxAnonymousRequestSize
		}
		request.Body = http.MaxBytesReader(writer, request.Body, limit)
		handler.ServeHTTP(writer, request)
	})
}

// Serve accepts connections until ctx ends.
func (s *Server) Serve(ctx context.Context, listener net.Listener, logger *slog.Logger) {
	// The read deadline ends with the request's body, so a reply can take any time.
	server := &http.Server{
		Handler:        &s.routes,
		ReadTimeout:    requestTimeout,
		MaxHeaderBytes: maxAnonymousRequestSize,
		ErrorLog:       slog.NewLogLogger(logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(listener, s.credentials.NewControlConfig())); ctx.Err() == nil {
		logger.Error("the control API stopped; restart this server", "error", err)
	}
}

// GetPeer returns the identity in the request's verified certificate.
func GetPeer(request *http.Request) pki.Host {
	if len(request.TLS.VerifiedChains) == 0 {
		return pki.Host{Role: Anonymous}
	}
	return pki.GetHost(request.TLS.VerifiedChains[0][0])
}

// ErrConflict is the cause of a change that was based on an outdated map.
// errors.Is recognizes it in the client too.
var ErrConflict = errors.New("the cluster map changed meanwhile")

// JSON returns a handler that decodes the request's body, if any, calls handle,
// and sends its result or the text of its error.
func JSON[In, Out any](handle func(*http.Request, In) (Out, error)) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var input In
		body, err := io.ReadAll(request.Body)
		if err == nil && len(body) > 0 {
			err = json.Unmarshal(body, &input)
		}
		if err != nil {
			http.Error(writer, "invalid request: "+err.Error(), http.StatusBadRequest)
			return
		}
		switch output, err := handle(request, input); {
		case errors.Is(err, ErrConflict):
			http.Error(writer, err.Error(), http.StatusConflict)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		default:
			writer.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(writer).Encode(output) // The client reports a short reply.
		}
	})
}
