package server

import (
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/server/callqueue"
	"nelmark.example/nelfs/internal/storage/volume"
)

// Limits on what one volume executes at a time. They also bound descriptors and threads.
const maxReadCount, maxMutationCount = 256, 512

// servedVolume is a volume and its limits, or the reason why it is not served.
type servedVolume struct {
	*volume.Volume
	openErr          error
	reads, mutations callqueue.Queue
	reasserts        tokens
	caches           *cacheHub

	connections     map[*connection]bool          // guarded by Server.mu
	mainConnections map[connectionKey]*connection // those that a secondary one may join; guarded by Server.mu
	running         sync.WaitGroup                // counts connections
}

// Attach serves v under name, until Detach. The caller still owns v.
func (s *Server) Attach(name string, v *volume.Volume) {
	served := &servedVolume{
		Volume: v, connections: map[*connection]bool{}, mainConnections: map[connectionKey]*connection{},
		reads: callqueue.Queue{Capacity: maxReadCount}, mutations: callqueue.Queue{Capacity: maxMutationCount}, reasserts: make(tokens, maxReassertCount),
	}
	served.reads.RegulateDepth(v.Done())
	served.caches = newCacheHub(s, name, served)
	s.replaceVolume(name, served)
}

// Detach ends the connections of the named volume, and returns once their calls
// have. The volume cannot be attached again. Later clients are refused with cause; nil makes the name unknown.
func (s *Server) Detach(name string, cause error) {
	if cause == nil {
		s.replaceVolume(name, nil)
	} else {
		s.replaceVolume(name, &servedVolume{openErr: cause})
	}
}

func (s *Server) replaceVolume(name string, next *servedVolume) {
	s.mu.Lock()
	previous := s.volumes[name]
	if s.mu.Unlock(); previous != nil && previous.Volume != nil {
		previous.EndLargeWrites()
	}
	s.mu.Lock()
	previous = s.volumes[name]
	if s.volumes[name] = next; next == nil {
		delete(s.volumes, name)
	}
	if previous == nil {
		s.mu.Unlock()
		return
	}
	if previous.Volume != nil {
		previous.caches.cancel()
	}
	for c := range previous.connections {
		c.cancel()
		c.stream.Close() // now, so that no call whose wait is interrupted is answered
	}
	s.mu.Unlock()
	if previous.Volume != nil {
		previous.InterruptClientWaits()
	}
	previous.running.Wait()
}

// ListDirectHosts returns the hosts that are connected to the named volume as if it had no other server.
func (s *Server) ListDirectHosts(name string) (hosts []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if served := s.volumes[name]; served != nil {
		for _, c := range served.mainConnections {
			if !c.hasSearched {
				hosts = append(hosts, c.host)
			}
		}
	}
	slices.Sort(hosts)
	return slices.Compact(hosts)
}

// acquireVolume returns the named volume or nil, and makes Detach end c.
func (c *connection) acquireVolume(name string) *servedVolume {
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	served := c.server.volumes[name]
	if served != nil && served.Volume != nil {
		served.connections[c] = true
		c.rights = c.server.findRights(name, config.Client{Name: c.host, Groups: c.hostGroups})
		served.running.Add(1)
	}
	return served
}

// registerMain lets secondary connections join c.
func (c *connection) registerMain() {
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	c.volume.mainConnections[c.key] = c
}

// releaseVolume follows the end of the connection's calls.
func (c *connection) releaseVolume() {
	c.server.mu.Lock()
	defer c.server.mu.Unlock()
	if c.volume != nil && c.volume.connections[c] {
		delete(c.volume.connections, c)
		if c.volume.mainConnections[c.key] == c {
			delete(c.volume.mainConnections, c.key)
		}
		c.volume.running.Done()
	}
}
