package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
)

// Row is the usage of a directory's quota, or of one user on a volume. A limit of zero is none.
type Row struct {
	Path      string  `json:"path"`
	UID       *uint32 `json:"uid,omitempty"`
	Bytes     uint64  `json:"bytes"`
	ByteLimit uint64  `json:"byte_limit"`
	Files     uint64  `json:"files"`
	FileLimit uint64  `json:"file_limit"`
	// IsMisplaced: the directory was renamed or removed, or its `nelfs quota set` was interrupted.
	IsMisplaced bool `json:"is_misplaced,omitempty"`
}

func isWithin(inner, outer string) bool {
	return strings.HasPrefix(inner+"/", strings.TrimSuffix(outer, "/")+"/")
}

// Report returns the quotas at, below and above namespacePath, or with isByUser the users of those volumes, the largest first.
// Above a volume, it lists users only if those have a limit. After an error it returns the rows of the other volumes.
func Report(ctx context.Context, client *control.Client, namespacePath string, isByUser bool) ([]Row, error) {
	containing, _, err := client.ClusterMap.FindVolumeAt(namespacePath)
	namespacePath = path.Clean(namespacePath)
	var routes []config.Route
	for _, name := range slices.Sorted(maps.Keys(client.ClusterMap.Volumes)) {
		route := client.ClusterMap.Volumes[name]
		if isWithin(route.Path, namespacePath) {
			err = nil
		} else if name != containing.Name {
			continue
		}
		if !isByUser && len(route.Quotas) > 0 || isByUser && (route.UserQuota != nil || name == containing.Name) {
			routes = append(routes, route)
		}
	}
	if err != nil && namespacePath != "/" {
		return nil, err
	}
	rows, errs := make([][]Row, len(routes)), make([]error, len(routes))
	var group sync.WaitGroup
	for index, route := range routes {
		group.Go(func() { rows[index], errs[index] = reportVolume(ctx, client, route, isByUser) })
	}
	group.Wait()
	all := slices.DeleteFunc(append([]Row{}, slices.Concat(rows...)...), func(row Row) bool {
		return !isWithin(row.Path, namespacePath) && !isWithin(namespacePath, row.Path)
	})
	slices.SortStableFunc(all, func(a, b Row) int { return cmp.Or(strings.Compare(a.Path, b.Path), cmp.Compare(b.Bytes, a.Bytes)) })
	return all, errors.Join(errs...)
}

func reportVolume(ctx context.Context, client *control.Client, route config.Route, isByUser bool) (rows []Row, _ error) {
	var usages []usage
	primary, _, err := failover.TakeSurvey(ctx, client, route.ListMembers()).FindPrimary(route.Name)
	if err == nil {
		err = client.Call(ctx, client.ClusterMap.GetEndpoint(primary), routeUsage, usageRequest{route.Name, isByUser}, &usages)
	}
	if err != nil {
		return nil, fmt.Errorf("volume %s: %w", route.Name, err)
	}
	for _, used := range usages {
		row := Row{Path: route.Path, Bytes: used.Size, ByteLimit: used.SizeLimit, Files: used.FileCount, FileLimit: used.FileLimit}
		if isByUser && used.FileCount > 0 {
			row.UID = &used.ID
			rows = append(rows, row)
		} else if index := slices.IndexFunc(route.Quotas, func(quota config.Quota) bool { return quota.ProjectID == used.ID }); !isByUser && index >= 0 {
			row.Path, row.IsMisplaced = path.Join(route.Path, route.Quotas[index].Path), !used.IsAtPath || !route.Quotas[index].IsCounted
			rows = append(rows, row)
		}
	}
	return rows, nil
}
