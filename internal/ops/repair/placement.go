package repair

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/ops/provision"
)

const (
	// stateSize covers a replica's log and its reserves.
	stateSize = 1 << 30
	// measurementLifetime limits how often a tree is read while no disk has room for it.
	measurementLifetime = time.Hour
)

// Placer finds offered disks for new replicas. Its zero value is ready, and one goroutine at a time uses it.
type Placer struct {
	measurements map[string]measurement // by SERVER:/DIRECTORY
}

type measurement struct {
	size provision.Size
	time time.Time
}

// hasRoom leaves a tenth for the volume's growth during the copy.
func hasRoom(disk provision.Disk, size provision.Size) bool {
	return disk.Available.ByteCount >= size.ByteCount+size.ByteCount/10+stateSize && disk.Available.FileCount >= size.FileCount+size.FileCount/10
}

// ListDisks returns the disks of servers that could take a copy of volume from source, those with the most free space first.
func (p *Placer) ListDisks(ctx context.Context, client *control.Client, volume, source string, servers []string) ([]provision.Disk, error) {
	export := client.ClusterMap.Servers[source].Volumes[volume].ExportDirectory
	if export == "" {
		return nil, fmt.Errorf("%s has %s in its own server file, where no other host can see its directory", source, volume)
	}
	original, err := provision.DescribeDisk(ctx, client, source, export, "")
	if err != nil {
		return nil, err
	}
	var disks []provision.Disk
	causes := []error{fmt.Errorf("no other server offers a disk with %s", original.FileSystemType)}
	for _, server := range servers {
		for _, directory := range client.ClusterMap.Servers[server].Disks {
			switch disk, err := provision.DescribeDisk(ctx, client, server, directory, volume); {
			case err != nil:
				causes = append(causes, err)
			case !disk.HasMarker:
				causes = append(causes, fmt.Errorf("the offered disk is not mounted at %s:%s", server, directory))
			case disk.FileSystemType == original.FileSystemType:
				disks = append(disks, disk)
			}
		}
	}
	if len(disks) == 0 {
		return nil, errors.Join(causes...)
	}
	slices.SortStableFunc(disks, func(a, b provision.Disk) int { return cmp.Compare(b.Available.ByteCount, a.Available.ByteCount) })
	// All that the source's file system holds is an upper bound, which costs nothing to read.
	size := original.Used
	if !hasRoom(disks[0], size) {
		if size, err = p.measureTree(ctx, client, source, export); err != nil {
			return nil, err
		}
	}
	if disks = slices.DeleteFunc(disks, func(disk provision.Disk) bool { return !hasRoom(disk, size) }); len(disks) == 0 {
		return nil, fmt.Errorf("no offered disk has room for %d MiB in %d files, with a tenth and %d MiB to spare", size.ByteCount>>20, size.FileCount, stateSize>>20)
	}
	return disks, nil
}

func (p *Placer) measureTree(ctx context.Context, client *control.Client, server, directory string) (provision.Size, error) {
	location := server + ":" + directory
	if known := p.measurements[location]; time.Since(known.time) < measurementLifetime {
		return known.size, nil
	}
	size, err := provision.MeasureTree(ctx, client, server, directory)
	if err != nil {
		return size, err
	}
	if p.measurements == nil {
		p.measurements = map[string]measurement{}
	}
	p.measurements[location] = measurement{size, time.Now()}
	return size, nil
}
