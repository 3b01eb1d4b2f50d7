package replica

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"nelmark.example/nelfs/internal/mirror/health"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/storage/wal"
	"nelmark.example/nelfs/internal/wire/rpc"
)

const (
	// DefaultBytesPerSecond limits a catch-up or a verification.
	DefaultBytesPerSecond = 200 << 20

	joinTimeout  = 3 * membershipTimeout
	renewTimeout = 2 * time.Second // of a standby that is following; it then redials
	// After a failed catch-up, the next waits from minRetryDelay up to maxRetryDelay.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Minute

	// maxIncrementalFailureCount failed catch-ups in a row make the next one scan, which depends on no journal.
	maxIncrementalFailureCount = 2

	directoryCheckInterval = time.Second
)

var errOutdatedPrimary = errors.New("the primary runs release 1c02a8f, which this standby cannot follow; upgrade both replicas to release 06d6d31 first")

// FollowerOptions configure a Follower.
type FollowerOptions struct {
	Dial           func(context.Context) (net.Conn, error) // to the current primary
	BytesPerSecond int64                                   // 0 selects DefaultBytesPerSecond
	Logger         *slog.Logger                            // nil selects slog.Default
	Monitor        *health.Monitor                         // may be nil

	// Tests set these.
	ignoresLogStream bool
	maxTrafficSize   int64 // of one connection; 0 selects rpc.MaxTrafficSize
}

// Follower brings a standby up to its primary, and keeps it there.
type Follower struct {
	options    FollowerOptions
	standby    *volume.Standby
	cancel     context.CancelFunc
	done       <-chan struct{} // closed by cancel
	goroutines sync.WaitGroup
	heardAt    atomic.Int64 // by the standby's clock, before the lease that this caused was granted

	mu            sync.Mutex
	status        FollowerStatus
	progress      *treecopy.Progress
	primary       *remote        // while it is following
	verifications sync.WaitGroup // they end with primary's context
}

// FollowerStatus is the progress of a catch-up. The totals are those of the primary's whole file system
// or of the changes, or the counts once repeated copies of changing files have exceeded those.
type FollowerStatus struct {
	IsFollowing                    bool
	IsIncremental                  bool // the latest catch-up has needed no scan
	FileCount, ByteCount           uint64
	TotalFileCount, TotalByteCount uint64
	Error                          string // why the last attachment ended, until one follows, or that the disk hangs
	IsHung                         bool
}

// Report is the result of Verify.
type Report = treecopy.Report

// NewFollower starts in the background. Until Close, nothing else may change s.
func NewFollower(s *volume.Standby, options FollowerOptions) *Follower {
	options.BytesPerSecond, options.Logger = cmp.Or(options.BytesPerSecond, DefaultBytesPerSecond), cmp.Or(options.Logger, slog.Default())
	options.maxTrafficSize = cmp.Or(options.maxTrafficSize, rpc.MaxTrafficSize)
	ctx, cancel := context.WithCancel(context.Background())
	f := &Follower{options: options, standby: s, cancel: cancel, done: ctx.Done(), progress: new(treecopy.Progress)}
	f.heardAt.Store(int64(s.ReadClock())) // an earlier process may have granted a lease just now
	f.goroutines.Go(func() { f.run(ctx) })
	f.goroutines.Go(func() { f.watchStandby(ctx) })
	return f
}

// watchStandby ends the Follower once the standby has stopped, or has lost its directories.
func (f *Follower) watchStandby(ctx context.Context) {
	defer f.cancel()
	for {
		select {
		case <-f.standby.Done():
			return
		case <-ctx.Done():
			return
		case <-time.After(directoryCheckInterval):
			_ = f.standby.CheckDirectories() // an error has stopped it
		}
	}
}

// GetSilence returns the time since the last lease that this replica may have granted.
func (f *Follower) GetSilence() time.Duration {
	return f.standby.ReadClock() - time.Duration(f.heardAt.Load())
}

// Close returns once nothing more is acknowledged or granted.
func (f *Follower) Close() {
	f.cancel()
	f.goroutines.Wait()
}

// WaitForLeaseEnd follows Close. When it returns, no lease from this replica is running.
func (f *Follower) WaitForLeaseEnd() {
	for f.GetSilence() < LeaseDuration {
		time.Sleep(LeaseDuration - f.GetSilence())
	}
}

// GetStatus never waits for the network or a disk.
func (f *Follower) GetStatus() FollowerStatus {
	f.mu.Lock()
	defer f.mu.Unlock()
	status := f.status
	status.IsFollowing, status.FileCount, status.ByteCount = f.primary != nil, f.progress.FileCount.Load(), f.progress.ByteCount.Load()
	status.TotalFileCount, status.TotalByteCount = max(status.TotalFileCount, status.FileCount), max(status.TotalByteCount, status.ByteCount)
	if err := f.options.Monitor.CheckHang(); err != nil {
		status.IsHung, status.Error = true, err.Error()
	}
	return status
}

func (f *Follower) run(ctx context.Context) {
	for delay, failureCount := minRetryDelay, 0; ; {
		hasCopyFailed, err := f.runAttachment(ctx)
		f.mu.Lock()
		if f.primary != nil || !f.status.IsIncremental {
			failureCount = 0
		} else if hasCopyFailed && !errors.Is(err, errNotSwapped) {
			failureCount++
		}
		isNew := f.status.Error != err.Error()
		f.primary, f.status.Error = nil, err.Error()
		if f.mu.Unlock(); isNew && ctx.Err() == nil {
			f.options.Logger.Warn("the standby is not following its primary; retrying", "error", err)
		}
		if failureCount >= maxIncrementalFailureCount {
			f.standby.GetJournal().Discard(err)
		}
		f.verifications.Wait()
		if delay = min(2*delay, maxRetryDelay); isExclusion(err) {
			delay = exclusionRetryDelay
		} else if !hasCopyFailed {
			delay = minRetryDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// runAttachment always ends with an error. hasCopyFailed tells one that is likely to recur.
func (f *Follower) runAttachment(ctx context.Context) (hasCopyFailed bool, _ error) {
	data, leases := newChannel(&f.options), newChannel(&f.options) // bulk data must not delay a lease
	defer data.close()
	defer leases.close()
	if _, err := data.getClient(ctx); err != nil { // a dial may wait for a primary
		return false, err
	}
	joinCtx, cancel := context.WithTimeout(ctx, joinTimeout)
	joined, err := call[JoinReply](joinCtx, data, "Join", &JoinRequest{version, f.standby.GetReplicaID(), f.standby.GetWitness(), record.FormatVersion, f.standby.GetTree().Has32BitTimes(), f.standby.GetJournal().IsEnabled(), f.options.Monitor.ReadReport()})
	if cancel(); err != nil {
		return false, err
	}
	if !joined.AwaitsApplication {
		return true, errOutdatedPrimary
	}
	progress := new(treecopy.Progress)
	f.mu.Lock()
	f.progress, f.status.TotalFileCount, f.status.TotalByteCount = progress, joined.TotalFileCount, joined.TotalByteCount
	f.mu.Unlock()

	group, ctx := errgroup.WithContext(ctx)
	primary := &remote{ctx, data, joined.Token}
	var isReady atomic.Bool
	stream := &logReceiver{standby: f.standby, connector: newConnector(&f.options), progress: acknowledgment{token: joined.Token}}
	defer stream.connector.close()
	reconnect := func() {
		data.disconnect(nil)
		stream.disconnect()
	}
	group.Go(func() error { return f.grantLeases(primary, leases, reconnect, joined.Primary.ReplicaID, &isReady) })
	group.Go(func() error {
		position, err := f.catchUp(primary, &joined, progress)
		if err != nil {
			hasCopyFailed = ctx.Err() == nil && err.Error() != errDetached.Error() && callRemote(primary, "GetPausedState", true, new(volume.PausedState)) == nil
			return err
		}
		if joined.HasLogStream && !f.options.ignoresLogStream {
			group.Go(func() error { return stream.run(ctx, position) })
		} else {
			group.Go(func() error { return f.fetchLog(primary, position) })
			group.Go(func() error {
				return forwardReports(ctx, f.standby.GetAppliedPositions(), makeReporter[wal.Position](primary, "ReportApplied"))
			})
		}
		undoReports := make(chan volume.UndoReport, 1)
		group.Go(func() error { return f.standby.SaveUndoRecords(ctx, undoReports) })
		group.Go(func() error {
			return forwardReports(ctx, undoReports, makeReporter[volume.UndoReport](primary, "ReportUndo"))
		})
		for queue := range joined.PayloadQueueCount {
			group.Go(func() error { return f.receivePayloads(primary, queue) })
		}
		if err := f.makeCopyDurable(); err != nil {
			return err
		}
		isReady.Store(true)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.primary, f.status.Error = primary, ""
		return nil
	})
	err = group.Wait()
	return hasCopyFailed, err
}

// grantLeases calls reconnect after each timeout.
func (f *Follower) grantLeases(primary *remote, leases *channel, reconnect func(), primaryID uint64, isReady *atomic.Bool) error {
	for renewal := (Renewal{}); ; {
		timeout := copySilenceTimeout / 3
		if renewal.StandbyFloor, renewal.IsReady = f.standby.GetClockFloor(), isReady.Load(); renewal.IsReady {
			timeout = renewTimeout
		}
		renewal.Baseline, renewal.Health = f.standby.GetJournal().GetSavedBaseline(), f.options.Monitor.ReadReport()
		// A connection that has gone silent may never fail by itself.
		redial := time.AfterFunc(timeout, reconnect)
		ctx, cancel := context.WithTimeout(primary.ctx, timeout)
		next, err := call[Renewal](ctx, leases, "Renew", &Request[Renewal]{primary.token, renewal})
		hasTimedOut := ctx.Err() != nil && primary.ctx.Err() == nil
		if cancel(); err != nil && hasTimedOut {
			continue
		}
		if redial.Stop(); err != nil {
			return err
		}
		f.heardAt.Store(int64(f.standby.ReadClock()))
		if f.standby.GetJournal().NotePeerBaseline(next.Baseline); next.IsPaired {
			f.standby.NotePairing(volume.Pairing{PeerID: primaryID, PeerFloor: next.PrimaryFloor, OwnFloor: renewal.StandbyFloor})
		}
		renewal = next
	}
}

// fetchLog follows a primary without a log stream, from position on. Each Fetch acknowledges what precedes it.
func (f *Follower) fetchLog(primary *remote, position wal.Position) error {
	for {
		var part Part
		if err := callRemote(primary, "Fetch", position, &part); err != nil {
			return err
		}
		if len(part.Batch.Payload) > 0 {
			if err := f.standby.Receive(primary.ctx, &part.Batch, part.IsLast); err != nil {
				return err
			}
			position = part.Batch.End
		}
	}
}
