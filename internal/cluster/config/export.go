package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Access is what a client host may do on a volume.
type Access string

// The levels of Access.
const (
	AccessNone      Access = "none"
	AccessReadOnly  Access = "ro"
	AccessReadWrite Access = "rw"
)

// GroupPrefix marks a group among the hosts of ExportRules.
const GroupPrefix = "@"

// ExportRules say which client hosts may use a volume. Each list has names of hosts, and of groups after GroupPrefix.
type ExportRules struct {
	ReadWrite []string `toml:"rw,omitempty" json:"rw,omitempty"`
	ReadOnly  []string `toml:"ro,omitempty" json:"ro,omitempty"`
	// Root are the hosts whose root user is not squashed. They may write unless ReadOnly applies to them.
	Root []string `toml:"root,omitempty" json:"root,omitempty"`
	// Default applies to every other host. Empty means AccessNone.
	Default Access `toml:"default,omitempty" json:"default,omitempty"`
}

// Client is the identity in a client's certificate.
type Client struct {
	Name   string
	Groups []string
}

// Rights are those of one client on one volume.
type Rights struct {
	Access Access `json:"access"`
	IsRoot bool   `json:"root"` // its root user is not squashed
}

// ListGroups returns the groups of client: those of HostGroups if that names it, and otherwise its certificate's.
func (m ClusterMap) ListGroups(client Client) []string {
	if groups, isListed := m.HostGroups[client.Name]; isListed {
		return groups
	}
	return client.Groups
}

// FindRights applies a volume's rules. A rule for the host's name precedes one for
// its groups, among which the most permissive applies. Without rules, every host may write.
// A snapshot has the rules of its volume, and like a read-only volume no host that may write.
func (m ClusterMap) FindRights(name string, client Client) Rights {
	volume, _, isSnapshot := SplitSnapshotName(name)
	route, exists := m.Volumes[volume]
	if isSnapshot && !exists {
		return Rights{Access: AccessNone}
	}
	rights := m.applyRules(route.Export, client)
	if rights.Access == AccessReadWrite && (isSnapshot || route.IsReadOnly()) {
		rights.Access = AccessReadOnly
	}
	return rights
}

func (m ClusterMap) applyRules(rules *ExportRules, client Client) Rights {
	isRootHost := IsRootHost(m.RootHosts, client.Name)
	if rules == nil {
		return Rights{AccessReadWrite, isRootHost}
	}
	groups := m.ListGroups(client)
	hasName := func(hosts []string) bool { return slices.Contains(hosts, client.Name) }
	hasGroup := func(hosts []string) bool {
		return slices.ContainsFunc(groups, func(group string) bool { return slices.Contains(hosts, GroupPrefix+group) })
	}
	isRoot, access := hasName(rules.Root) || hasGroup(rules.Root), cmp.Or(rules.Default, AccessNone)
	switch {
	case hasName(rules.ReadOnly), !hasName(rules.ReadWrite) && !hasGroup(rules.ReadWrite) && hasGroup(rules.ReadOnly):
		access = AccessReadOnly
	case hasName(rules.ReadWrite), hasGroup(rules.ReadWrite), isRoot:
		access = AccessReadWrite
	}
	return Rights{access, (isRoot || isRootHost) && access != AccessNone}
}

// IsRootHost reports whether rootHosts has host, or "*".
func IsRootHost(rootHosts []string, host string) bool {
	return slices.Contains(rootHosts, host) || slices.Contains(rootHosts, "*")
}

// SelectVisible returns m without the volumes to which client has no access.
func (m ClusterMap) SelectVisible(client Client) ClusterMap {
	visible := m
	visible.Volumes = maps.Clone(m.Volumes)
	maps.DeleteFunc(visible.Volumes, func(name string, _ Route) bool { return m.FindRights(name, client).Access == AccessNone })
	return visible
}

// ListHosts returns every host and group that r names. r may be nil.
func (r *ExportRules) ListHosts() []string {
	if r == nil {
		return nil
	}
	return slices.Concat(r.ReadWrite, r.ReadOnly, r.Root)
}

// CheckGroupName reports whether name can be a group of hosts.
func CheckGroupName(name string) error {
	if CheckVolumeName(name) != nil {
		return fmt.Errorf("expected a group name of 1 to 64 letters, digits, underscores and hyphens, got %q", name)
	}
	return nil
}

// Check reports the first malformed or contradictory rule. r may be nil.
func (r *ExportRules) Check() error {
	if r == nil {
		return nil
	}
	if !slices.Contains([]Access{"", AccessNone, AccessReadOnly, AccessReadWrite}, r.Default) {
		return fmt.Errorf("default: expected %q, %q or %q, got %q", AccessNone, AccessReadOnly, AccessReadWrite, r.Default)
	}
	for _, host := range r.ListHosts() {
		if group, isGroup := strings.CutPrefix(host, GroupPrefix); isGroup && CheckGroupName(group) != nil {
			return CheckGroupName(group)
		} else if !isGroup && (host == "" || host != strings.ToLower(host) || strings.ContainsAny(host, "*? ,")) {
			return fmt.Errorf("expected the lower-case name of a host, or %sGROUP, got %q", GroupPrefix, host)
		}
	}
	isReadWrite := map[string]bool{}
	for _, host := range r.ReadWrite {
		isReadWrite[host] = true
	}
	if index := slices.IndexFunc(r.ReadOnly, func(host string) bool { return isReadWrite[host] }); index >= 0 {
		return fmt.Errorf("%q is both in rw and in ro", r.ReadOnly[index])
	}
	return nil
}

func (m ClusterMap) checkHostGroups() (err error) {
	for _, host := range slices.Sorted(maps.Keys(m.HostGroups)) {
		for _, group := range m.HostGroups[host] {
			err = errors.Join(err, CheckGroupName(group))
		}
	}
	return err
}

// RemoveClient ends the privileges that m gives to the name of a revoked client. The volumes'
// other rules for it stay, since the default could give a reinstalled host more.
func (m *ClusterMap) RemoveClient(name string) {
	isName := func(host string) bool { return host == name }
	m.RootHosts = slices.DeleteFunc(m.RootHosts, isName)
	delete(m.HostGroups, name)
	for volume, route := range m.Volumes {
		if route.Export != nil && slices.Contains(route.Export.Root, name) {
			rules := *route.Export
			rules.Root, rules.Default = slices.DeleteFunc(slices.Clone(rules.Root), isName), cmp.Or(rules.Default, AccessNone)
			route.Export = &rules
			m.Volumes[volume] = route
		}
	}
}
