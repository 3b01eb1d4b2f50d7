package testcluster

import (
	"net"
	"sync"

	"github.com/stretchr/testify/require"
)

// Proxy relays the TCP connections from one client to one server, and injects
// network faults into them. It runs in the test process, so start programs with
// `sh -c 'cd DIRECTORY && exec ...'`: exec.Cmd.Dir on a proxied mount makes file
// calls during vfork, when a garbage collection would stop the proxy.
type Proxy struct {
	listener net.Listener
	target   string

	mutex   sync.Mutex
	changed sync.Cond // signals a change of blocked or links
	blocked [2]bool   // by direction
	links   map[*link]bool
}

// link holds the two sockets of a relayed connection, indexed by the direction
// of the data that is read from each.
type link [2]*net.TCPConn

const directionToServer, directionToClient = 0, 1

func (c *Cluster) startProxies() {
	c.proxies, c.local.Settings.Proxies = map[[2]int]*Proxy{}, map[string]map[string]string{}
	for _, client := range c.local.ListClients() {
		addresses := map[string]string{}
		for _, server := range c.local.ListServers() {
			proxy, err := startProxy(server.GetEndpoint().Address)
			require.NoError(c.t, err)
			c.t.Cleanup(proxy.close)
			c.proxies[[2]int{client.Index, server.Index}], addresses[server.GetName()] = proxy, proxy.listener.Addr().String()
		}
		c.local.Settings.Proxies[client.GetName()] = addresses
	}
}

// GetProxy returns the proxy between a client and a server. It needs Options.Proxy.
func (c *Cluster) GetProxy(client, server int) *Proxy {
	c.t.Helper()
	proxy := c.proxies[[2]int{client, server}]
	require.NotNil(c.t, proxy, "no proxy from client %d to server %d: set Options.Proxy", client, server)
	return proxy
}

func startProxy(target string) (*Proxy, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	proxy := &Proxy{listener: listener, target: target, links: map[*link]bool{}}
	proxy.changed.L = &proxy.mutex
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.relayConnection(client.(*net.TCPConn))
		}
	}()
	return proxy, nil
}

// SetBlocked holds back data and end-of-stream in the given directions, on
// current and new connections. As after a real partition, what was held back
// arrives once the direction is unblocked, unless ResetConnections came first.
func (p *Proxy) SetBlocked(toServer, toClient bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blocked[directionToServer], p.blocked[directionToClient] = toServer, toClient
	p.changed.Broadcast()
}

// ResetConnections sends RST to both ends of every connection, and discards the
// data that was held back.
func (p *Proxy) ResetConnections() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for sockets := range p.links {
		for _, socket := range sockets {
			_ = socket.SetLinger(0) // It fails only on a closed socket.
			socket.Close()
		}
	}
	clear(p.links)
	p.changed.Broadcast()
}

func (p *Proxy) close() {
	p.listener.Close()
	p.ResetConnections()
}

func (p *Proxy) relayConnection(client *net.TCPConn) {
	defer client.Close()
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	defer server.Close()
	sockets := &link{directionToServer: client, directionToClient: server.(*net.TCPConn)}
	p.mutex.Lock()
	p.links[sockets] = true
	p.mutex.Unlock()

	var group sync.WaitGroup
	group.Go(func() { p.relayDirection(sockets, directionToServer) })
	p.relayDirection(sockets, directionToClient)
	group.Wait()
	p.mutex.Lock()
	delete(p.links, sockets)
	p.mutex.Unlock()
}

func (p *Proxy) relayDirection(sockets *link, direction int) {
	source, destination := sockets[direction], sockets[1-direction]
	buffer := make([]byte, 64<<10)
	for {
		count, readError := source.Read(buffer)
		p.mutex.Lock()
		for p.blocked[direction] && p.links[sockets] {
			p.changed.Wait()
		}
		p.mutex.Unlock()
		if readError != nil {
			_ = destination.CloseWrite() // The destination may be gone too.
			return
		}
		// After a failed write the source is still drained: the opposite
		// direction reports the failure when it is not blocked.
		_, _ = destination.Write(buffer[:count])
	}
}
