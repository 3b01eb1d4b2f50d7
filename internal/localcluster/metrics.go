package localcluster

import "net/netip"

// GetMetricsAddress returns where the node, a server or a client, serves its metrics and health.
func (n Node) GetMetricsAddress() string {
	const portOffset = 9 // as from 7440 to 7449
	address := netip.MustParseAddrPort(n.GetEndpoint().Address)
	return netip.AddrPortFrom(address.Addr(), address.Port()+portOffset).String()
}
