package failover

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"nelmark.example/nelfs/internal/cluster/locate"
	"nelmark.example/nelfs/internal/mirror/coordinator"
	"nelmark.example/nelfs/internal/mirror/replica"
)

const (
	pollInterval = 500 * time.Millisecond
	// urgentPollInterval applies for the second or two before this replica may take over.
	urgentPollInterval = 20 * time.Millisecond
)

// candidate is a replica that does not serve.
type candidate struct {
	*role
	standby   Standby
	self      coordinator.Replica
	hasMarker bool
	follower  Follower  // nil until a record has been read
	startedAt time.Time // of follower

	minEpoch        atomic.Uint64 // of a primary to follow
	connectionCount atomic.Int64
	wasConnected    atomic.Bool
}

// follow keeps standby up to date until it may serve. It then returns its record,
// and no other replica can answer a call. Otherwise the record is zero.
func (r *role) follow(ctx context.Context, standby Standby, hasMarker bool) (none coordinator.Record, _ error) {
	c := &candidate{role: r, standby: standby, self: r.identify(standby), hasMarker: hasMarker}
	defer func() {
		if c.follower != nil {
			c.follower.Close()
		}
	}()
	for ctx.Err() == nil && standby.Err() == nil && r.pendingForce == nil {
		isClaimed := false
		record, err := r.updateRecord(ctx, func(record *coordinator.Record) error {
			isClaimed = c.decide(record)
			return nil
		})
		// After an error this replica keeps following. If its claim lands
		// nevertheless, a later round finds itself named and claims again.
		if err == nil && record.Epoch != 0 {
			if err := c.startFollowing(record); err != nil {
				return none, err
			}
			if isClaimed {
				return record, c.fencePrimary(record)
			}
		}
		if ctx.Err() == nil {
			c.publishState(record, err)
		}
		r.waitWhileNotServing(ctx, time.After(c.getPollDelay(record, err)), standby.Done())
	}
	return none, standby.Err()
}

// decide changes record as this replica must, and returns whether it claims the volume.
func (c *candidate) decide(record *coordinator.Record) (isClaimed bool) {
	mayHaveLease := record.MayHaveLease
	switch {
	case record.Epoch == 0:
		isClaimed = c.getAssignment().isFirst && !c.hasMarker
	case record.Primary == c.self:
		// The standby goes first. It is ready, and this disk may have gone back in time unnoticed.
		hasStandby := record.Standby != coordinator.Replica{}
		record.IsReleased = record.IsReleased || hasStandby
		isClaimed = !hasStandby || c.follower != nil && time.Since(c.startedAt) >= handoverTimeout
	case record.Standby == c.self && c.follower != nil:
		// A standby that has itself been restarted has no such advantage.
		isClaimed = record.IsReleased && c.wasConnected.Load() || c.follower.GetSilence() >= replica.LeaseDuration
		mayHaveLease = !record.IsReleased
	}
	isClaimed = isClaimed && record.Retired != c.self.Server
	if !isClaimed || !c.standby.CanServe(record.Floor) {
		return false
	}
	if record.Standby != (coordinator.Replica{}) {
		c.displaced = displacement{c.self, *record}
	}
	*record = coordinator.Record{Epoch: record.GetNextEpoch(), Primary: c.self, Floor: record.Floor, MayHaveLease: mayHaveLease, Retired: record.Retired}
	return true
}

// displacement is a claim that removes the other in-sync replica from record.
type displacement struct {
	claimant coordinator.Replica
	record   coordinator.Record
}

// withdrawClaim follows a failure. If this replica has claimed the volume and has not served
// since, the other still has every acknowledged call, and returns to the record. The claim's
// epoch stays, so a primary that is still running is deposed, and has to claim again.
func (r *role) withdrawClaim(ctx context.Context) {
	displaced := r.displaced
	if displaced.record.Epoch == 0 {
		return
	}
	_, err := r.updateRecord(ctx, func(record *coordinator.Record) error {
		if epoch := record.Epoch; epoch > displaced.record.Epoch && record.Primary == displaced.claimant {
			*record = displaced.record
			record.Epoch = epoch
		}
		return nil
	})
	if err != nil {
		r.logger.Warn("cannot return the volume to its other replica", "error", err, "remedy", "restore a majority of etcd")
	}
}

func (c *candidate) startFollowing(record coordinator.Record) error {
	minEpoch := record.Epoch
	if record.Primary.Server == c.self.Server {
		minEpoch++
	}
	c.minEpoch.Store(minEpoch)
	if c.follower != nil {
		return nil
	}
	if err := c.storage.WriteMarker(c.getAssignment().key); err != nil {
		return err
	}
	c.hasMarker, c.startedAt, c.follower = true, time.Now(), c.standby.NewFollower(c.dialPrimary)
	return nil
}

func (c *candidate) dialPrimary(ctx context.Context) (net.Conn, error) {
	// The timeout lets a change of the map or of minEpoch take effect.
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	a := c.getAssignment()
	if a.peer.Name == "" {
		return nil, errors.New("the volume has no other server")
	}
	socket, err := locate.Search{Volume: c.name, Servers: a.listPossiblePrimaries(), Dial: c.manager.options.Dial}.Connect(ctx, c.minEpoch.Load())
	if err != nil {
		return nil, err
	}
	c.connectionCount.Add(1)
	c.wasConnected.Store(true)
	return &countedConn{socket, sync.OnceFunc(func() {
		c.connectionCount.Add(-1)
		c.wakeUp() // The primary may have released the volume.
	})}, nil
}

type countedConn struct {
	net.Conn
	onEnd func()
}

// NetConn returns the wrapped connection.
func (c *countedConn) NetConn() net.Conn { return c.Conn }

func (c *countedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	if err != nil && !errors.Is(err, syscall.EAGAIN) { // the log stream is polled
		c.onEnd()
	}
	return size, err
}

func (c *countedConn) Close() error {
	c.onEnd()
	return c.Conn.Close()
}

// fencePrimary returns nil once the previous primary cannot answer a call.
func (c *candidate) fencePrimary(record coordinator.Record) error {
	follower := c.follower
	c.follower = nil
	follower.Close()
	next := state{Status: Status{Role: RoleWaiting, IsInSync: true}}
	if c.wasConnected.Load() {
		c.logger.Info("taking over", "epoch", record.Epoch, "waits_for_lease", record.MayHaveLease)
		next.TakeoverCount = 1
	}
	c.setState(next)
	if record.MayHaveLease {
		follower.WaitForLeaseEnd()
	}
	if !c.standby.CanServe(record.Floor) {
		return fmt.Errorf("the copy became incomplete while it claimed epoch %d", record.Epoch)
	}
	return nil
}

// isInSync spares a following standby CanServe, which would stall the primary's log.
func (c *candidate) isInSync(record coordinator.Record) bool {
	return (record.Primary == c.self || record.Standby == c.self) && (c.follower.GetStatus().IsFollowing || c.standby.CanServe(record.Floor))
}

func (c *candidate) getPollDelay(record coordinator.Record, err error) time.Duration {
	switch {
	case err != nil, record.Epoch == 0 && !c.hasMarker: // etcd or the first server is starting.
		return 5 * urgentPollInterval
	case c.connectionCount.Load() > 0 && !c.isInSync(record): // Its status is to show the end of the catch-up soon.
		return 5 * urgentPollInterval
	case !c.isInSync(record):
		return pollInterval
	case c.connectionCount.Load() > 0:
		return min(pollInterval, max(urgentPollInterval, replica.LeaseDuration-c.follower.GetSilence()))
	}
	return urgentPollInterval
}

func (c *candidate) publishState(record coordinator.Record, err error) {
	next := state{Status: Status{Role: RoleWaiting, Epoch: record.Epoch}, follower: c.follower}
	switch previous := c.getState(); {
	case err != nil:
		next.Epoch, next.IsInSync, next.Error = previous.Epoch, previous.IsInSync, err.Error()
	case record.Retired == c.self.Server:
		next.Error = "this replica is being removed, and does not take over; if that was interrupted, repeat `nelfs volume remove-replica`, `replace-replica` or `move`"
		c.setState(next)
		return
	case c.isInSync(record):
		next.IsInSync = true
	case c.getAssignment().peer.Name == "":
		next.Error = "this copy was mirrored and may be stale; list the other server in the cluster map again, or stop this server and run `nelfs volume accept-rollback`"
	case record.Epoch == 0 && (c.hasMarker || c.getAssignment().isFirst):
		next.Error = "etcd has no record of the volume, and this copy is empty or may be stale; run `nelfs volume force-primary` for the server with the latest one"
	case record.Primary.Server == c.self.Server && record.Standby == coordinator.Replica{}:
		next.Error = "the only in-sync replica was on this server, whose disk is now another or an older one; mount the right disk, or run `nelfs volume force-primary`"
	}
	if next.IsInSync && record.Primary != c.self {
		next.Role = RoleStandby
	} else if c.connectionCount.Load() > 0 {
		next.Role, next.IsInSync = RoleCatchingUp, false
	}
	c.setState(next)
}
