package provision

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

const (
	routeOfferDisk    = "POST /v1/disks"    // diskOffer to the resolved directory
	routeDescribeDisk = "GET /v1/disk"      // diskQuery to Disk
	routeMeasureTree  = "GET /v1/tree-size" // a directory to Size
)

// diskMarkerName is a file in each offered directory. Without it the disk is not
// mounted, and a copy would fill the file system below the mountpoint.
const diskMarkerName = ".nelfs-disk"

// Size is an amount of a file system.
type Size struct {
	ByteCount uint64 `json:"bytes"`
	FileCount uint64 `json:"files"`
}

// Disk describes the file system of a directory on a server.
type Disk struct {
	Server         string `json:"server"`
	Directory      string `json:"directory"`
	FileSystemType string `json:"file_system"`
	Used           Size   `json:"used"`
	Available      Size   `json:"available"`
	HasMarker      bool   `json:"is_mounted"` // the offered disk is the one at Directory
	// NewDirectory is an unused path in Directory for a replica of the volume that was asked about.
	NewDirectory string `json:"new_directory,omitempty"`
}

type diskOffer struct {
	Directory             string
	AllowUnsafeFileSystem bool
}

type diskQuery struct{ Directory, Volume string }

func registerDiskRoutes(server *control.Server, listVolumes func() map[string]config.ServerVolume) {
	server.Handle(routeOfferDisk, control.JSON(func(_ *http.Request, offer diskOffer) (string, error) { return markDisk(offer, listVolumes()) }), pki.RoleAdmin)
	server.Handle(routeDescribeDisk, control.JSON(func(_ *http.Request, query diskQuery) (Disk, error) { return describeDisk(query, listVolumes()) }), pki.RoleAdmin)
	server.Handle(routeMeasureTree, control.JSON(func(r *http.Request, directory string) (Size, error) { return measureTree(r.Context(), directory) }), pki.RoleAdmin)
}

func markDisk(offer diskOffer, volumes map[string]config.ServerVolume) (directory string, err error) {
	if directory, err = filepath.EvalSymlinks(offer.Directory); err != nil {
		return "", fmt.Errorf("%w; mount its disk or create it", err)
	}
	if err := volume.CheckFileSystem(directory); errors.Is(err, volume.ErrUnsafeFileSystem) && !offer.AllowUnsafeFileSystem {
		return "", fmt.Errorf("%w; or offer it to the volumes that accept this with --allow-unsafe-file-system", err)
	} else if err != nil && !errors.Is(err, volume.ErrUnsafeFileSystem) {
		return "", err
	}
	if _, err := findNewDirectory(directory, "replica", volumes); err != nil {
		return "", err
	}
	return directory, config.ReplaceFile(filepath.Join(directory, diskMarkerName), []byte("nelfs may create replicas in this directory.\n"), 0o644)
}

// findNewDirectory skips the files that an earlier replica has left, which nothing automatic erases.
func findNewDirectory(parent, volumeName string, volumes map[string]config.ServerVolume) (string, error) {
	for _, settings := range volumes {
		for _, directory := range []string{settings.ExportDirectory, settings.StateDirectory} {
			if relative, err := filepath.Rel(directory, parent); err == nil && filepath.IsLocal(relative) {
				return "", fmt.Errorf("%s is inside %s, which belongs to a volume; offer a directory outside it", parent, directory)
			}
		}
	}
	isUsed := func(path string) bool {
		for _, settings := range volumes {
			if path == settings.ExportDirectory || path == settings.StateDirectory {
				return true
			}
		}
		return !isEmpty(path)
	}
	const maxNumber = 100
	for number, path := 2, filepath.Join(parent, volumeName); number <= maxNumber; number++ {
		if !isUsed(path) && !isUsed(path+stateSuffix) {
			return path, nil
		}
		path = fmt.Sprintf("%s.%d", filepath.Join(parent, volumeName), number)
	}
	return "", fmt.Errorf("%s has no unused name for a replica of %s; check that it is a readable directory, and delete former replicas", parent, volumeName)
}

func describeDisk(query diskQuery, volumes map[string]config.ServerVolume) (disk Disk, err error) {
	var status unix.Statfs_t
	if err := unix.Statfs(query.Directory, &status); err != nil {
		return disk, fmt.Errorf("%s: %w; mount its disk", query.Directory, err)
	}
	blockSize := uint64(status.Bsize)
	disk = Disk{
		Directory: query.Directory, FileSystemType: mounttable.FormatType(status.Type),
		Used: Size{(status.Blocks - status.Bfree) * blockSize, status.Files - status.Ffree}, Available: Size{status.Bavail * blockSize, status.Ffree},
	}
	_, err = os.Stat(filepath.Join(query.Directory, diskMarkerName))
	if disk.HasMarker = err == nil; !disk.HasMarker || query.Volume == "" {
		return disk, nil
	}
	disk.NewDirectory, err = findNewDirectory(query.Directory, query.Volume, volumes)
	return disk, err
}

// measureTree counts a file with several names once for each.
func measureTree(ctx context.Context, directory string) (size Size, _ error) {
	err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil && path == directory {
			return err
		}
		if info, err := entry.Info(); err == nil { // The tree is in use, so names come and go.
			size.ByteCount += uint64(info.Sys().(*syscall.Stat_t).Blocks) * 512
			size.FileCount++
		}
		return ctx.Err()
	})
	return size, err
}

// DescribeDisk asks server about directory. NewDirectory is set if volumeName is not empty, and the disk HasMarker.
func DescribeDisk(ctx context.Context, client *control.Client, server, directory, volumeName string) (disk Disk, err error) {
	err = client.Call(ctx, client.ClusterMap.GetEndpoint(server), routeDescribeDisk, diskQuery{directory, volumeName}, &disk)
	disk.Server, disk.Directory = server, directory
	return disk, err
}

// MeasureTree has server read every inode below directory, however long that takes.
func MeasureTree(ctx context.Context, client *control.Client, server, directory string) (size Size, err error) {
	ctx, cancel := context.WithTimeout(ctx, math.MaxInt64)
	defer cancel()
	return size, client.Call(ctx, client.ClusterMap.GetEndpoint(server), routeMeasureTree, directory, &size)
}

// OfferDisk lets repairs create replicas in directory on server.
func OfferDisk(ctx context.Context, admin *control.Follower, server, directory string, allowsUnsafeFileSystem bool) error {
	if _, err := findServer(admin.GetMap().ClusterMap, server); err != nil {
		return err
	}
	if err := admin.NewClient().Call(ctx, admin.GetMap().GetEndpoint(server), routeOfferDisk, diskOffer{directory, allowsUnsafeFileSystem}, &directory); err != nil {
		return err
	}
	return admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		settings, err := findServer(*clusterMap, server)
		if err == nil && !slices.Contains(settings.Disks, directory) {
			settings.Disks = append(settings.Disks, directory)
			clusterMap.Servers[server] = settings
		}
		return err
	})
}

// WithdrawDisk undoes OfferDisk. The replicas in directory stay.
func WithdrawDisk(clusterMap *config.ClusterMap, server, directory string) error {
	settings, err := findServer(*clusterMap, server)
	if err != nil {
		return err
	}
	index := slices.Index(settings.Disks, directory)
	if index < 0 {
		return fmt.Errorf("server %q offers %q, not %q", server, settings.Disks, directory)
	}
	settings.Disks = slices.Delete(settings.Disks, index, index+1)
	clusterMap.Servers[server] = settings
	return nil
}
