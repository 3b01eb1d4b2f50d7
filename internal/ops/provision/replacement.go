package provision

import (
	"fmt"
	"slices"

	"nelmark.example/nelfs/internal/cluster/config"
)

// CheckNoReplacement returns an error while a replica of the named volume is being replaced.
func CheckNoReplacement(name string, route config.Route) error {
	if outgoing, successor := route.GetReplacement(); outgoing != "" {
		return fmt.Errorf("%s is replacing %s in volume %q; complete that with the command that started it, or cancel it with `nelfs volume remove-replica %s %s`",
			successor, outgoing, name, name, successor)
	}
	return nil
}

// CompleteReplacement gives the position of outgoing, which etcd must have retired, to successor.
func CompleteReplacement(clusterMap *config.ClusterMap, name, outgoing, successor string) error {
	route := clusterMap.Volumes[name]
	if !slices.Equal(route.Replacement, []string{outgoing, successor}) {
		return fmt.Errorf("an administrator has changed the replicas of volume %q meanwhile", name)
	}
	route.Servers, route.Replacement = append(slices.DeleteFunc(route.Servers, func(server string) bool { return server == outgoing }), successor), []string{}
	clusterMap.Volumes[name] = route
	delete(clusterMap.Servers[outgoing].Volumes, name)
	return nil
}

// RemoveSuccessor cancels a replacement by successor, which etcd must have retired.
func RemoveSuccessor(clusterMap *config.ClusterMap, name, successor string) error {
	route := clusterMap.Volumes[name]
	if _, current := route.GetReplacement(); current != successor {
		return fmt.Errorf("an administrator has changed the replicas of volume %q meanwhile", name)
	}
	route.Replacement = []string{}
	clusterMap.Volumes[name] = route
	delete(clusterMap.Servers[successor].Volumes, name)
	return nil
}
