package coordinator

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
)

const (
	retryDelay     = 50 * time.Millisecond
	maxRetryDelay  = time.Second
	statusInterval = 250 * time.Millisecond
	// quietPeriod is how long a start may fail before that is logged. It normally
	// fails until the other coordinators are up.
	quietPeriod = 5 * time.Second
	barrierKey  = "/nelfs/barrier"
)

// member keeps this server's etcd process running, and never lets it vote from
// forgotten state:
//
//   - Without data, with a disk that is known to be old, or after a crash of etcd
//     that the others survived, it is removed and joins as a new member, which has
//     no vote until it has caught up.
//   - With other data, it first has the others commit a write if they are a
//     majority. Then they hold every committed entry, whatever this disk has lost.
//   - Only the first coordinator founds a cluster, once all others have said that they have no data.
type member struct {
	coordinator *Coordinator
	name        string
	logger      *slog.Logger
	startedAt   time.Time
	cancel      context.CancelFunc
	done        chan struct{}

	directory           atomic.Pointer[os.File] // set once it is locked and generations is loaded
	status              atomic.Pointer[MemberStatus]
	isRunning, isForced atomic.Bool
	hasTrustedRecords   atomic.Bool // see staleRecordsFileName
	// isServingPeers is false while the process bootstraps. etcd listens by then, but
	// answers nothing, so each request of the leader or of another joining member
	// would wait for its timeout of 6 to 10 s. The relay refuses them instead.
	isServingPeers atomic.Bool
	// omissionCount is the number of maps that have not listed it; see isCompared.
	omissionCount, comparedOmissionCount atomic.Uint64

	// run owns these.
	relays     map[string]net.Listener // by server
	hasCrashed bool
	// unusedLearnerID is the learner that rejoin has added, until its process has created data.
	unusedLearnerID uint64

	mu          sync.Mutex
	generations generations
}

func startMember(c *Coordinator) *member {
	ctx, cancel := context.WithCancel(context.Background())
	m := &member{
		coordinator: c, name: c.options.Name, logger: c.options.Logger, startedAt: time.Now(), cancel: cancel, done: make(chan struct{}),
		relays: map[string]net.Listener{}, generations: generations{Seen: map[string]uint64{}},
	}
	m.status.Store(&MemberStatus{})
	go m.run(ctx)
	return m
}

func (m *member) close() {
	m.cancel()
	<-m.done
}

func (m *member) run(ctx context.Context) {
	defer close(m.done)
	lastRun, lastLogged := time.Now(), ""
	for delay := retryDelay; ctx.Err() == nil; delay = min(delay+delay/8, maxRetryDelay) {
		options, err := m.prepareStart(ctx)
		if err == nil {
			start := time.Now()
			if err = m.runProcess(ctx, options); time.Since(start) > quietPeriod {
				delay, lastRun = retryDelay, start
			}
		}
		m.status.Store(&MemberStatus{Error: err.Error()})
		if ctx.Err() == nil && time.Since(lastRun) > quietPeriod && err.Error() != lastLogged && !errors.Is(err, errNotListed) {
			lastLogged = err.Error()
			m.logger.Warn("this server's etcd member is not running; retrying", "error", err,
				"remedy", "start the other coordinators; if two have lost their disks, run `nelfs coordinator recover`")
		}
		sleep(ctx, delay)
	}
	for _, relay := range m.relays {
		relay.Close()
	}
	if directory := m.directory.Swap(nil); directory != nil {
		directory.Close()
	}
}

func (m *member) openDirectory() error {
	if m.directory.Load() != nil {
		return nil
	}
	path := m.coordinator.options.Directory
	if err := os.MkdirAll(path, 0o700); err != nil {
		return err
	}
	directory, err := config.LockDirectory(path, unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return fmt.Errorf("another process uses coordinator_directory %s; stop it, or give each server its own", path)
	} else if err != nil {
		return err
	}
	// The sockets have no other access control.
	if err = directory.Chmod(0o700); err == nil {
		err = errors.Join(m.loadGenerations(), m.loadStaleRecordsFlag())
	}
	if err != nil {
		directory.Close()
		return err
	}
	m.directory.Store(directory)
	return nil
}

var (
	errNotListed  = errors.New("this server is no longer a coordinator")
	errSuperseded = errors.New("its data is of a former etcd")
)

// prepareStart returns nil once the process may start, by the rules at member.
func (m *member) prepareStart(ctx context.Context) (options processOptions, err error) {
	options = processOptions{SocketName: getPeerSocketName(m.name)}
	options.InitialCluster = options.SocketName + "=" + getPeerURL(m.name)
	coordinators := m.coordinator.getMap().Coordinators
	isListed, isEmpty := slices.Contains(coordinators, m.name), !hasData(m.coordinator.options.Directory)
	if !isListed && (isEmpty || m.hasCrashed) {
		return options, errNotListed
	}
	if err := m.openDirectory(); err != nil {
		return options, err
	}
	if err := m.startRelays(); err != nil {
		return options, err
	}
	compared, peers, isSuperseded := m.compareWithPeers(ctx)
	if !slices.Equal(compared, coordinators) {
		return options, errors.New("the coordinators have just changed")
	} else if isSuperseded {
		m.logger.Warn("erasing the data of a former etcd, since the coordinators have founded another")
		return options, cmp.Or(m.eraseData(), errSuperseded)
	}
	runningCount := len(slices.DeleteFunc(slices.Clone(peers), func(peer peerState) bool { return !peer.IsRunning }))
	isAgreed := !slices.ContainsFunc(peers, func(peer peerState) bool { return !slices.Equal(peer.Coordinators, coordinators) })
	isFounder := isEmpty && coordinators[0] == m.name && isAgreed && len(peers) == len(coordinators)-1 &&
		!slices.ContainsFunc(peers, func(peer peerState) bool { return peer.HasData })
	switch {
	case isFounder:
		m.logger.Info("founding etcd", "coordinators", coordinators)
		options.Token = rand.Text()
		return options, m.eraseData()
	case !isEmpty && m.isForced.Swap(false):
		m.logger.Warn("continuing etcd from this member alone")
		options.IsForced = true
		return options, errors.Join(m.markRecordsStale(), m.advanceGeneration(generationMargin))
	case isEmpty, m.isRolledBack():
		if runningCount == 0 || !isListed {
			remedy := ""
			if !isEmpty {
				remedy = "; if theirs is missing or old too, run `nelfs coordinator recover` for this server"
			}
			return options, errors.New("its data is missing or old, so it waits for a majority of the other coordinators" + remedy)
		}
		// Raft drops one of two concurrent changes of membership, which costs a timeout.
		if time.Since(m.startedAt) < requestTimeout &&
			slices.ContainsFunc(peers, func(peer peerState) bool { return !peer.IsVoter && peer.index < slices.Index(coordinators, m.name) }) {
			return options, errors.New("it lets another coordinator join first")
		}
		return options, m.rejoin(ctx, &options)
	case (runningCount > len(coordinators)/2 || runningCount > 0 && m.hasCrashed) && m.commitBarrier(ctx) == nil && m.hasCrashed:
		return options, m.rejoin(ctx, &options)
	}
	m.countGeneration()
	return options, nil
}

// commitBarrier writes to etcd while this member is not running.
func (m *member) commitBarrier(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*electionTimeout)
	defer cancel()
	_, err := callAny(ctx, m.coordinator.getPool(), func(ctx context.Context, client *clientv3.Client) (*clientv3.PutResponse, error) {
		return client.Put(ctx, barrierKey, m.name)
	})
	return err
}

func listMembers(ctx context.Context, p *pool) ([]*etcdserverpb.Member, error) {
	reply, err := callAny(ctx, p, func(ctx context.Context, client *clientv3.Client) (*clientv3.MemberListResponse, error) {
		return client.MemberList(ctx)
	})
	if err != nil {
		return nil, err
	}
	return reply.Members, nil
}

// rejoin prepares a start as a learner without data.
//
// That start fails if the membership changes before etcd has fetched it. So a retry
// keeps its learner: replacing it would in turn fail another coordinator's start.
func (m *member) rejoin(ctx context.Context, options *processOptions) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	pool := m.coordinator.getPool()
	members, err := listMembers(ctx, pool)
	if err != nil {
		return fmt.Errorf("its data is missing or old, and it cannot join anew: %w", err)
	}
	if slices.ContainsFunc(members, func(member *etcdserverpb.Member) bool { return member.ID == m.unusedLearnerID }) {
		err = m.eraseData() // A failed start leaves a database without a log.
	} else {
		members, err = m.replaceWithLearner(ctx, pool, members)
	}
	var entries []string
	for _, member := range members {
		entries = append(entries, strings.TrimPrefix(member.PeerURLs[0], "unix://")+"="+member.PeerURLs[0])
	}
	options.InitialCluster = strings.Join(entries, ",")
	return err
}

// replaceWithLearner removes this server's member, if members has one, and returns the new membership.
func (m *member) replaceWithLearner(ctx context.Context, p *pool, members []*etcdserverpb.Member) ([]*etcdserverpb.Member, error) {
	for _, member := range members {
		if member.PeerURLs[0] == getPeerURL(m.name) {
			if _, err := p.getPreferred().MemberRemove(ctx, member.ID); err != nil {
				return nil, fmt.Errorf("remove its former self: %w", err)
			}
		}
	}
	if err := m.eraseData(); err != nil {
		return nil, err
	}
	added, err := p.getPreferred().MemberAddAsLearner(ctx, []string{getPeerURL(m.name)})
	if err != nil {
		return nil, fmt.Errorf("add a learner: %w", err)
	}
	m.unusedLearnerID = added.Member.ID
	m.logger.Info("joining etcd as a new member")
	return added.Members, nil
}

// eraseData declares the disk current only once the old data is durably gone.
func (m *member) eraseData() error {
	if err := errors.Join(os.RemoveAll(filepath.Join(m.coordinator.options.Directory, dataDirectoryName)), m.directory.Load().Sync()); err != nil {
		return err
	}
	m.setClusterID(0)
	return m.advanceGeneration(generationMargin)
}

// runProcess returns why the process has ended.
func (m *member) runProcess(ctx context.Context, options processOptions) error {
	local, err := newClient("", nil, func(context.Context) (net.Conn, error) { return m.dialLocal(clientSocketName) })
	if err != nil {
		return err
	}
	defer local.Close()
	running, err := startProcess(m.directory.Load(), options, func() { m.isServingPeers.Store(true) })
	if err != nil {
		return err
	}
	m.isRunning.Store(true)
	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	group.Go(func() { cancel(m.trackStatus(ctx, local)) })
	group.Go(func() { cancel(m.maintainMembership(ctx)) })
	select {
	case <-running.done:
		m.hasCrashed = true
		cancel(running.err)
	case <-ctx.Done():
		m.hasCrashed = false
		running.stop()
	}
	if m.isServingPeers.Swap(false) || hasData(m.coordinator.options.Directory) {
		m.unusedLearnerID = 0
	}
	m.isRunning.Store(false)
	group.Wait()
	return context.Cause(ctx)
}

// trackStatus also promotes a learner, which etcd permits once it has caught up.
func (m *member) trackStatus(ctx context.Context, local *clientv3.Client) error {
	for ctx.Err() == nil {
		if m.isForced.Load() {
			return errors.New("it restarts as the only member")
		}
		status, err := m.readStatus(ctx, local)
		if err == nil && status.HasLeader {
			err = m.deleteStaleRecords(ctx, local)
			status.HasLeader = err == nil
		}
		if err != nil {
			status.Error = "it has not reached a majority: " + err.Error()
		}
		m.status.Store(&status)
		if status.IsVoter && status.HasLeader {
			sleep(ctx, statusInterval)
		} else {
			sleep(ctx, retryDelay)
		}
	}
	return ctx.Err()
}

func (m *member) readStatus(ctx context.Context, local *clientv3.Client) (MemberStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	reply, err := etcdserverpb.NewMaintenanceClient(local.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
	if err != nil {
		return MemberStatus{}, err
	}
	m.setClusterID(reply.Header.ClusterId)
	if pool := m.coordinator.getPool(); reply.IsLearner {
		if _, err = listMembers(ctx, pool); err == nil {
			_, err = pool.getPreferred().MemberPromote(ctx, reply.Header.MemberId)
		}
	}
	return MemberStatus{IsVoter: !reply.IsLearner, IsLeader: reply.Leader == reply.Header.MemberId, HasLeader: reply.Leader != 0}, err
}

// maintainMembership returns when the process must stop.
func (m *member) maintainMembership(ctx context.Context) error {
	for {
		coordinators, peers, isSuperseded := m.compareWithPeers(ctx)
		if isSuperseded {
			return errSuperseded
		}
		if m.isRolledBack() {
			return errors.New("another coordinator has seen a later state of its disk")
		}
		// A leader whose map is outdated must not remove a new member.
		if m.status.Load().IsLeader && !slices.ContainsFunc(peers, func(peer peerState) bool { return !slices.Equal(peer.Coordinators, coordinators) }) &&
			len(peers) == len(slices.DeleteFunc(slices.Clone(coordinators), func(server string) bool { return server == m.name })) {
			m.removeUnlisted(ctx, coordinators)
		}
		if sleep(ctx, generationInterval); ctx.Err() != nil {
			return ctx.Err()
		}
		m.countGeneration()
		_ = m.startRelays() // A new server's relay is tried again.
	}
}

// removeUnlisted removes one member that is not a coordinator, once all coordinators vote.
func (m *member) removeUnlisted(ctx context.Context, coordinators []string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	pool := m.coordinator.getPool()
	members, _ := listMembers(ctx, pool) // After an error it runs again.
	memberCount := len(members)
	members = slices.DeleteFunc(members, func(member *etcdserverpb.Member) bool {
		return !member.IsLearner && slices.ContainsFunc(coordinators, func(server string) bool { return getPeerURL(server) == member.PeerURLs[0] })
	})
	if len(members) > 0 && memberCount-len(members) == len(coordinators) {
		if _, err := pool.getPreferred().MemberRemove(ctx, members[0].ID); err == nil {
			m.logger.Info("removed a former coordinator from etcd")
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
}
