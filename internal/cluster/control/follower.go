package control

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// filePollInterval is how often Follow looks for changes that another process made.
const filePollInterval = time.Second

// Follower keeps one host's copy of the cluster map current. Several processes
// can follow the same file: each replaces it under flock on its directory, and
// only with a later version.
type Follower struct {
	file        string
	credentials *pki.Credentials
	logger      *slog.Logger
	lastSource  config.Endpoint // the server that fetchNext asked last; only Follow's refresh goroutine uses it

	mutex sync.Mutex // guards the fields below; taken after the flock
	text  []byte     // the content of file that current was built from
	// current is never modified in place. If its signature is invalid, it has no
	// Text and its Version is 0, so that any signed map replaces it.
	current SignedMap
	// isUnstored: current is later than file, which a workstation could not replace.
	isUnstored bool
	// appliedVersion is that of the last map that Follow's caller has acted on.
	appliedVersion uint64
	// refusalCount counts the times that a server refused this host's certificate.
	refusalCount int
	changed      chan struct{} // closed when any of the three changes
}

// NewFollower reads the cluster map in file.
func NewFollower(file string, credentials *pki.Credentials, logger *slog.Logger) (*Follower, error) {
	f := &Follower{file: file, credentials: credentials, logger: logger, changed: make(chan struct{})}
	return f, f.reload()
}

// GetMap returns the current map, which the caller must not modify.
func (f *Follower) GetMap() SignedMap {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.current
}

// NewClient returns a client for the current map.
func (f *Follower) NewClient() *Client { return NewClient(f.credentials, f.GetMap().ClusterMap) }

// reload brings current up to date with the file.
func (f *Follower) reload() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	text, err := os.ReadFile(f.file)
	if err != nil || (f.text != nil && bytes.Equal(text, f.text)) {
		return err
	}
	current, verifyErr := VerifyMap(f.credentials.Issuer, text)
	if verifyErr != nil {
		if current.ClusterMap, err = config.LoadClusterMap(f.file); err != nil {
			return err
		}
		if current.Version = 0; current.Authority != "" {
			f.logger.Warn("the next map from a server replaces this one", "file", f.file, "error", verifyErr)
		}
	}
	if f.text = text; !f.isUnstored || current.Version >= f.current.Version {
		f.current, f.isUnstored = current, false
	}
	f.broadcastLocked()
	return nil
}

// store makes signed the current map. The caller has the flock. A workstation uses it even if
// its disk is full, or it would lose each volume that moves. A server enforces only what it has stored.
func (f *Follower) store(signed SignedMap) error {
	err := signed.Store(f.file, f.credentials.Files.RevocationList)
	if err == nil {
		return f.reload()
	} else if pki.GetRole(f.credentials.GetCertificate()) != pki.RoleClient {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if signed.Version > f.current.Version {
		f.logger.Warn("using a cluster map that cannot be stored", "error", err, "remedy", "free space, or a restart uses an earlier map")
		f.current, f.isUnstored = signed, true
		f.broadcastLocked()
	}
	return nil
}

// syncFile reads the changes of other processes, and stores a map that store could not.
func (f *Follower) syncFile() error {
	err := f.reload()
	f.mutex.Lock()
	isUnstored, text := f.isUnstored, f.current.Text
	f.mutex.Unlock()
	if isUnstored {
		return f.Install(text)
	}
	return err
}

func (f *Follower) broadcastLocked() {
	close(f.changed)
	f.changed = make(chan struct{})
}

// waitUntil returns once condition, which runs under the mutex, holds or ctx ends.
func (f *Follower) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		f.mutex.Lock()
		isMet, changed := condition(), f.changed
		f.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

var errDiverged = errors.New("the authority was restored and made a change before it had caught up; check `nelfs host list` and `nelfs volume list`, and repeat what is missing")

// Install stores a signed map unless this host has it or a later one. When it
// returns nil, no connection of a host that the map revokes is open.
func (f *Follower) Install(text []byte) error {
	signed, err := VerifyMap(f.credentials.Issuer, text)
	if err != nil {
		return err
	}
	lock, err := config.LockDirectory(filepath.Dir(f.file), unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	isDamaged := f.reload() != nil
	f.mutex.Lock()
	isDamaged = isDamaged || f.isUnstored
	f.mutex.Unlock()
	switch current := f.GetMap(); {
	case signed.Version > current.Version, signed.Version == current.Version && isDamaged:
		if !signed.Revocations.Contains(current.Revocations) {
			f.logger.Error("a later cluster map lacks a revocation", "error", errDiverged)
		}
		if err := f.store(signed); err != nil {
			return err
		}
	case signed.Version == current.Version && !bytes.Equal(text, current.Text), !current.Revocations.Contains(signed.Revocations):
		return errDiverged
	}
	return f.credentials.CloseRevoked(f.logger)
}

// mapRequest asks for a reply once the server's version differs from Version, or after Wait.
type mapRequest struct {
	Version uint64
	Wait    time.Duration
}

// mapReply has the server's version, and its map if that is later than the request's.
type mapReply struct {
	Version uint64
	Text    []byte
}

func (f *Follower) serveMap(request *http.Request, input mapRequest) (mapReply, error) {
	ctx, cancel := context.WithTimeout(request.Context(), min(input.Wait, maxMapWait))
	defer cancel()
	// A revoked server never gets the map that says so, and must send its waiters elsewhere.
	f.mutex.Lock()
	refusalCount := f.refusalCount
	f.mutex.Unlock()
	_ = f.waitUntil(ctx, func() bool { return f.current.Version != input.Version || f.refusalCount != refusalCount })
	current := f.GetMap()
	if current.Version <= input.Version {
		current.Text = nil
	}
	return mapReply{current.Version, current.Text}, nil
}

// applyMap returns once this server has acted on the map in text.
func (f *Follower) applyMap(request *http.Request, text []byte) (any, error) {
	if err := f.Install(text); err != nil {
		return nil, err
	}
	version := f.GetMap().Version
	return nil, f.waitUntil(request.Context(), func() bool { return f.appliedVersion >= version })
}

// Follow refreshes the map and renews this host's certificate until ctx ends. It
// calls onChange, one call at a time, with each map that differs from the
// previous one, starting from known.
func (f *Follower) Follow(ctx context.Context, known config.ClusterMap, onChange func(config.ClusterMap)) {
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { f.repeat(ctx, "refresh the cluster map", 0, f.fetchNext) })
	group.Go(func() {
		f.repeat(ctx, "renew this host's certificate", filePollInterval, func(ctx context.Context, _ int) error { return f.Renew(ctx) })
	})
	group.Go(func() {
		f.repeat(ctx, "read the cluster map", filePollInterval, func(context.Context, int) error { return f.syncFile() })
	})
	for {
		current := f.GetMap()
		if !reflect.DeepEqual(current.ClusterMap, known) {
			known = current.ClusterMap
			f.logger.Info("the cluster map changed", "version", known.Version, "servers", len(known.Servers), "volumes", len(known.Volumes))
			onChange(known)
		}
		f.mutex.Lock()
		f.appliedVersion = known.Version
		f.broadcastLocked()
		f.mutex.Unlock()
		if f.waitUntil(ctx, func() bool { return !reflect.DeepEqual(f.current.ClusterMap, known) }) != nil {
			return
		}
	}
}
