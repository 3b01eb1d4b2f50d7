package eventloop

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// sweepInterval is how often a Group looks for loops without sockets.
const sweepInterval = 5 * time.Second

// Group is a bounded number of loops. Each starts with its first socket, and stops soon after
// its last, so that a burst of connections leaves no threads, rings and descriptors behind.
type Group struct {
	maxLoopCount int
	newProcessor func() Processor

	running  sync.WaitGroup          // the loops that have not released their descriptors
	peers    atomic.Pointer[[]*loop] // a copy of loops, replaced under mu
	isClosed atomic.Bool             // written under mu

	mu        sync.Mutex
	loops     []*loop
	sweeper   *time.Timer // pending while there are loops
	turnCount int         // of AddSocketInTurn
}

// NewGroup returns a Group whose loops each get a result of newProcessor.
func NewGroup(maxLoopCount int, newProcessor func() Processor) *Group {
	g := &Group{maxLoopCount: maxLoopCount, newProcessor: newProcessor}
	g.setLoopsLocked(nil)
	return g
}

func (g *Group) setLoopsLocked(loops []*loop) {
	g.loops = loops
	g.peers.Store(new(slices.Clone(loops)))
}

// AddSocket is Poller.AddSocket on the loop that has the fewest sockets.
func (g *Group) AddSocket(descriptor int, owner any) (*Socket, error) {
	return g.addSocket(descriptor, owner, false)
}

// AddSocketInTurn is AddSocket for a socket with the load of many. Once all loops run, they get such sockets in turn.
func (g *Group) AddSocketInTurn(descriptor int, owner any) (*Socket, error) {
	return g.addSocket(descriptor, owner, true)
}

func (g *Group) addSocket(descriptor int, owner any, isInTurn bool) (*Socket, error) {
	poller, err := g.reservePoller(isInTurn)
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	defer poller.socketCount.Add(-1)
	return poller.AddSocket(descriptor, owner)
}

// reservePoller adds one to the result's socketCount. Thousands of clients pass mu at once after a restart, so it covers no epoll_ctl.
func (g *Group) reservePoller(isInTurn bool) (*Poller, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	selected, err := g.selectLoopLocked()
	if err != nil {
		return nil, err
	}
	if isInTurn && len(g.loops) == g.maxLoopCount {
		g.turnCount++
		selected = g.loops[g.turnCount%len(g.loops)]
	}
	selected.poller.socketCount.Add(1)
	return selected.poller, nil
}

func (g *Group) selectLoopLocked() (*loop, error) {
	if g.isClosed.Load() {
		return nil, net.ErrClosed
	}
	if len(g.loops) > 0 {
		least := slices.MinFunc(g.loops, func(a, b *loop) int { return cmp.Compare(a.poller.socketCount.Load(), b.poller.socketCount.Load()) })
		if len(g.loops) >= g.maxLoopCount || least.poller.socketCount.Load() == 0 {
			return least, nil
		}
	}
	started, err := startLoop(g)
	if err == nil {
		if g.setLoopsLocked(append(g.loops, started)); len(g.loops) == 1 {
			g.sweeper = time.AfterFunc(sweepInterval, g.stopEmptyLoops)
		}
	}
	return started, err
}

func (g *Group) stopEmptyLoops() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.setLoopsLocked(slices.DeleteFunc(g.loops, func(l *loop) bool {
		isEmpty := l.poller.socketCount.Load() == 0
		if isEmpty {
			l.stop()
		}
		return isEmpty
	}))
	if len(g.loops) > 0 {
		g.sweeper.Reset(sweepInterval)
	}
}

// Close returns once the loops have released their descriptors. It does not wait for jobs.
func (g *Group) Close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.isClosed.Store(true)
	for _, l := range g.loops {
		l.stop()
	}
	if g.sweeper != nil {
		g.sweeper.Stop()
	}
	g.setLoopsLocked(nil)
	g.running.Wait()
}
