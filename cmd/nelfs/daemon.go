package main

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	_ "net/http/pprof" // registers /debug/pprof/ on http.DefaultServeMux
	"os"
	"runtime/debug"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// heapBallast keeps the garbage collector from running after every few megabytes
// while the heap is small. It is never touched, so it is not resident itself.
var heapBallast []byte //nolint:unused // Only the collector reads it.

const heapBallastSize = 64 << 20

// maxThreadCount replaces the 10,000 at which Go ends a process. Threads are bounded
// for each volume, so a hung disk below 14 busy volumes would reach that.
const maxThreadCount = 1 << 20

// startDaemon is prepareDaemon followed by startProfiler.
func startDaemon(ctx context.Context, source config.Source, process config.Process, role pki.Role) (*slog.Logger, *pki.Credentials, error) {
	logger, credentials, err := prepareDaemon(ctx, source, process, role)
	if err != nil {
		return nil, nil, err
	}
	return logger, credentials, startProfiler(source, process, logger)
}

// prepareDaemon does the setup that the server and the mount share, and binds no
// port. It returns a logger and credentials whose revocation list is enforced
// until ctx ends.
func prepareDaemon(ctx context.Context, source config.Source, process config.Process, role pki.Role) (*slog.Logger, *pki.Credentials, error) {
	heapBallast = make([]byte, heapBallastSize)
	debug.SetMaxThreads(maxThreadCount)
	logger := process.NewLogger()
	slog.SetDefault(logger)
	credentials, err := pki.LoadCredentials(source, process.TLS, role)
	if err != nil {
		return nil, nil, err
	}
	interval := pki.ServerRevocationInterval
	if role == pki.RoleClient {
		interval = pki.ClientRevocationInterval
	}
	go credentials.EnforceRevocations(ctx, interval, logger)
	return logger, credentials, nil
}

func startProfiler(source config.Source, process config.Process, logger *slog.Logger) error {
	if process.PprofListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", process.PprofListen)
	if err != nil {
		return source.WrapError("pprof_listen", err)
	}
	go func() { logger.Error("pprof stopped", "error", http.Serve(listener, nil)) }()
	return nil
}

// notifyReady tells the supervisor, if any, that this process serves. systemd
// and `nelfs cluster` both listen on NOTIFY_SOCKET; see sd_notify(3).
func notifyReady(logger *slog.Logger, attributes ...any) {
	logger.With(attributes...).Info("ready", "pid", os.Getpid())
	address := os.Getenv("NOTIFY_SOCKET")
	if address == "" {
		return
	}
	socket, err := net.Dial("unixgram", address)
	if err == nil {
		defer socket.Close()
		_, err = socket.Write([]byte("READY=1"))
	}
	if err != nil {
		logger.Warn("cannot notify the supervisor", "error", err,
			"remedy", "unset NOTIFY_SOCKET unless a supervisor listens there")
	}
}
