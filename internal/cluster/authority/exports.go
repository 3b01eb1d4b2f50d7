package authority

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
)

// checkNewClients refuses a privilege in next for a name that is not enrolled, which could go to any
// host with a token, and for a group that no host or token has. Only here is that atomic with revoke.
func (s *Service) checkNewClients(current, next config.ClusterMap) error {
	names := slices.Concat(listAdded(current.RootHosts, next.RootHosts),
		listAdded(slices.Collect(maps.Keys(current.HostGroups)), slices.Collect(maps.Keys(next.HostGroups))))
	for _, name := range names {
		if err := s.checkEnrolled(name); err != nil {
			return err
		}
	}
	listGroups := sync.OnceValues(func() (map[string]bool, error) { return s.listGroups(next) })
	for volume, route := range next.Volumes {
		for _, name := range listAdded(current.Volumes[volume].Export.ListHosts(), route.Export.ListHosts()) {
			group, isGroup := strings.CutPrefix(name, config.GroupPrefix)
			if !isGroup {
				if err := s.checkEnrolled(name); err != nil {
					return err
				}
			} else if groups, err := listGroups(); err != nil {
				return err
			} else if !groups[group] {
				return fmt.Errorf("no host or token has the group %q; give it with `nelfs token create --group` or `nelfs host set-groups`", group)
			}
		}
	}
	return nil
}

func listAdded(before, after []string) []string {
	isKnown := map[string]bool{}
	for _, name := range before {
		isKnown[name] = true
	}
	return slices.DeleteFunc(slices.Sorted(slices.Values(after)), func(name string) bool { return isKnown[name] })
}

func (s *Service) checkEnrolled(name string) error {
	if host := (pki.Host{Role: pki.RoleClient, Name: name}); host.Check() != nil || s.findCertificate(host) == nil {
		return fmt.Errorf("no client named %q is enrolled; run `nelfs join` on it first, and see `nelfs host list`", name)
	}
	return nil
}

// listGroups returns those of the enrolled clients in clusterMap, and of the valid tokens.
func (s *Service) listGroups(clusterMap config.ClusterMap) (map[string]bool, error) {
	hosts, err := s.listHosts(nil, nil)
	if err != nil {
		return nil, err
	}
	tokens, err := s.listTokens(nil, nil)
	groups := map[string]bool{}
	addGroups := func(names []string) {
		for _, name := range names {
			groups[name] = true
		}
	}
	for _, host := range hosts {
		addGroups(clusterMap.ListGroups(config.Client{Name: host.Name, Groups: host.Groups}))
	}
	for _, token := range tokens {
		addGroups(token.Groups)
	}
	return groups, err
}
