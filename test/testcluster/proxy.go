package testcluster

import (
	"bytes"
	"io"
	"net"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/dev/localcluster"
	"nelmark.example/nelfs/internal/sys/netdelay"
)

// Proxy relays the TCP connections from one node to one server, and injects
// network faults into them. It runs in the test process; see serializeGCWithForks.
type Proxy struct {
	target string
	delay  time.Duration // added to each round trip

	mutex   sync.Mutex
	changed sync.Cond // signals a change of blocked or links
	blocked [2]bool   // by direction
	links   map[*link]bool
}

// link holds the two sockets of a relayed connection, indexed by the direction
// of the data that is read from each.
type link [2]*net.TCPConn

const directionToServer, directionToClient = 0, 1

// Channel is one kind of traffic between two servers.
type Channel int

// A client's traffic is not divided, and counts as the first.
const (
	ChannelReplication Channel = iota
	ChannelEtcd
)

type proxyKey struct {
	source  string // the node that dials
	server  int
	channel Channel
}

func (c *Cluster) startProxies(sources []localcluster.Node, delay time.Duration) {
	for _, source := range sources {
		addresses := map[string]string{}
		for _, server := range c.local.ListServers() {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(c.t, err)
			var channels [2]*Proxy
			for channel := range channels {
				proxy := &Proxy{target: server.GetEndpoint().Address, delay: delay, links: map[*link]bool{}}
				proxy.changed.L = &proxy.mutex
				c.t.Cleanup(proxy.ResetConnections)
				channels[channel], c.proxies[proxyKey{source.GetName(), server.Index, Channel(channel)}] = proxy, proxy
			}
			c.t.Cleanup(func() { listener.Close() })
			go acceptConnections(listener, channels, c.allowsRelays)
			addresses[server.GetName()] = listener.Addr().String()
		}
		c.local.Settings.Proxies[source.GetName()] = addresses
	}
}

// acceptConnections tells the channel from the ClientHello, whose ALPN is not encrypted.
func acceptConnections(listener net.Listener, channels [2]*Proxy, allowsRelays bool) {
	for {
		source, err := listener.Accept()
		if err != nil {
			return
		}
		go func() {
			hello := make([]byte, 16<<10)
			size, _ := source.Read(hello) // The relay's next read fails too.
			if !allowsRelays && bytes.Contains(hello[:size], []byte(pki.ProtocolRelay)) {
				source.Close()
				return
			}
			channel := ChannelReplication
			if bytes.Contains(hello[:size], []byte("nelfs-etcd")) {
				channel = ChannelEtcd
			}
			channels[channel].relayConnection(source.(*net.TCPConn), hello[:size])
		}()
	}
}

// GetProxy returns the proxy between a client and a server. It needs Options.Proxy.
func (c *Cluster) GetProxy(client, server int) *Proxy {
	c.t.Helper()
	proxy := c.proxies[proxyKey{source: c.local.ListClients()[client].GetName(), server: server}]
	require.NotNil(c.t, proxy, "no proxy from client %d to server %d: set Options.Proxy", client, server)
	return proxy
}

// GetServerProxy returns the proxy of the connections that server from dials. The
// standby dials the primary. It needs Options.ServerProxy.
func (c *Cluster) GetServerProxy(from, to int, channel Channel) *Proxy {
	c.t.Helper()
	proxy := c.proxies[proxyKey{c.local.ListServers()[from].GetName(), to, channel}]
	require.NotNil(c.t, proxy, "no proxy from server %d to server %d: set Options.ServerProxy", from, to)
	return proxy
}

// SetServersBlocked holds back everything that server from sends to server to,
// whichever of them dialed, on the given channels or else on both.
func (c *Cluster) SetServersBlocked(from, to int, isBlocked bool, channels ...Channel) {
	c.t.Helper()
	if len(channels) == 0 {
		channels = []Channel{ChannelReplication, ChannelEtcd}
	}
	for _, channel := range channels {
		c.GetServerProxy(from, to, channel).setDirectionBlocked(directionToServer, isBlocked)
		c.GetServerProxy(to, from, channel).setDirectionBlocked(directionToClient, isBlocked)
	}
}

// IsolateServer blocks both directions between server and all other servers and,
// with Options.Proxy, all clients. Administrators' commands still reach it.
func (c *Cluster) IsolateServer(server int, isIsolated bool) {
	c.t.Helper()
	for other := range c.local.ListServers() {
		if other != server {
			c.SetServersBlocked(server, other, isIsolated)
			c.SetServersBlocked(other, server, isIsolated)
		}
	}
	for _, client := range c.local.ListClients() {
		if proxy := c.proxies[proxyKey{source: client.GetName(), server: server}]; proxy != nil {
			proxy.SetBlocked(isIsolated, isIsolated)
		}
	}
}

func (p *Proxy) setDirectionBlocked(direction int, isBlocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.blocked[direction] = isBlocked
	p.changed.Broadcast()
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

func (p *Proxy) relayConnection(client *net.TCPConn, received []byte) {
	defer client.Close()
	server, err := net.Dial("tcp", p.target)
	if err != nil {
		return
	}
	delayedServer := netdelay.Wrap(server, p.delay)
	defer delayedServer.Close()
	sockets := &link{directionToServer: client, directionToClient: server.(*net.TCPConn)}
	p.mutex.Lock()
	p.links[sockets] = true
	p.mutex.Unlock()

	var group sync.WaitGroup
	group.Go(func() {
		p.relayDirection(sockets, directionToServer, io.MultiReader(bytes.NewReader(received), client), delayedServer)
	})
	p.relayDirection(sockets, directionToClient, delayedServer, client)
	group.Wait()
	p.mutex.Lock()
	delete(p.links, sockets)
	p.mutex.Unlock()
}

func (p *Proxy) relayDirection(sockets *link, direction int, source io.Reader, destination io.Writer) {
	buffer := make([]byte, 64<<10)
	for {
		count, readError := source.Read(buffer)
		p.mutex.Lock()
		for p.blocked[direction] && p.links[sockets] {
			p.changed.Wait()
		}
		p.mutex.Unlock()
		if readError != nil {
			_ = sockets[1-direction].CloseWrite() // The destination may be gone too.
			return
		}
		// After a failed write the source is still drained: the opposite
		// direction reports the failure when it is not blocked.
		_, _ = destination.Write(buffer[:count])
	}
}
