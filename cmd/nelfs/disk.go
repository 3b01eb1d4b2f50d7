package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/ops/provision"
	"nelmark.example/nelfs/internal/ops/repair"
)

func init() {
	group := addCommandGroup("disk", "Offer disks for the replicas that replace a lost server's")

	var allowsUnsafe bool
	addAdminCommand(group, "add SERVER:/DIRECTORY", "Let the cluster create replicas in a directory", 1, func(admin administrator, arguments []string) error {
		server, directory, err := provision.ParseLocation(arguments[0])
		if err != nil {
			return err
		}
		if err := admin.callAuthority(repair.CheckRoute, nil, nil); err != nil {
			return fmt.Errorf("the disk was not added, because nothing would use it: %w", err)
		}
		return admin.reportChange(provision.OfferDisk(admin.ctx, admin.Follower, server, directory, allowsUnsafe))
	}).Flags().BoolVar(&allowsUnsafe, "allow-unsafe-file-system", false, "accept a file system that only the volumes which were added with this flag can use")

	addAdminCommand(group, "remove SERVER:/DIRECTORY", "Create no more replicas in a directory; those that it has stay", 1, func(admin administrator, arguments []string) error {
		server, directory, err := provision.ParseLocation(arguments[0])
		if err != nil {
			return err
		}
		return admin.changeMap(func(clusterMap *config.ClusterMap) error {
			return provision.WithdrawDisk(clusterMap, server, directory)
		})
	})

	var printsJSON bool
	addAdminCommand(group, "list", "List the offered disks and their free space", 0, func(admin administrator, _ []string) error {
		return admin.listDisks(printsJSON)
	}).Flags().BoolVar(&printsJSON, "json", false, "print JSON")
}

// listDisks prints every disk, and returns the errors of those that it could not read.
func (a administrator) listDisks(printsJSON bool) error {
	ctx, cancel := context.WithTimeout(a.ctx, defaultServerTimeout)
	defer cancel()
	disks, servers := []provision.Disk{}, a.GetMap().Servers
	for _, server := range slices.Sorted(maps.Keys(servers)) {
		for _, directory := range servers[server].Disks {
			disks = append(disks, provision.Disk{Server: server, Directory: directory})
		}
	}
	errs := make([]error, len(disks))
	var group sync.WaitGroup
	for index, disk := range disks {
		group.Go(func() {
			disks[index], errs[index] = provision.DescribeDisk(ctx, a.NewClient(), disk.Server, disk.Directory, "")
			if errs[index] == nil && !disks[index].HasMarker {
				errs[index] = fmt.Errorf("the offered disk is not mounted at %s:%s; mount it, or offer the present one with `nelfs disk add`", disk.Server, disk.Directory)
			}
		})
	}
	if group.Wait(); printsJSON {
		writeJSONLine(disks)
		return errors.Join(errs...)
	}
	writeTable("DISK\tTYPE\tUSED\tFREE", disks, func(disk provision.Disk) []any {
		if !disk.HasMarker {
			return []any{disk.Server + ":" + disk.Directory, "-", "-", "-"}
		}
		return []any{disk.Server + ":" + disk.Directory, disk.FileSystemType, formatSize(float64(disk.Used.ByteCount)), formatSize(float64(disk.Available.ByteCount))}
	})
	return errors.Join(errs...)
}
