package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/quota"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

const (
	routePrepare       = "POST /v1/replicas"   // Replica to its config.ServerVolume
	routeGetFileSystem = "GET /v1/file-system" // a directory to the result of getFileSystemType
)

// stateSuffix makes the default state directory of an export directory.
const stateSuffix = ".nelfs"

// Replica is one server's copy of a volume.
type Replica struct {
	// Replaces, unless it is empty, is the server whose replica this standby is to replace.
	Replaces string `json:"-"`
	// IsMoveTarget sets config.Route.MoveTarget.
	IsMoveTarget   bool `json:"-"`
	Server, Volume string
	// An empty StateDirectory stands for ExportDirectory with stateSuffix appended.
	config.ServerVolume
	// IsStandby requires an empty tree, which the primary then fills.
	IsStandby bool
	// FileSystemType is the primary's, which a standby must have too.
	FileSystemType string
	// KeepsState accepts the state of a volume that was removed.
	KeepsState bool
}

// ParseLocation splits SERVER:/DIRECTORY.
func ParseLocation(location string) (server, directory string, err error) {
	server, directory, ok := strings.Cut(location, ":/")
	if !ok || server == "" {
		return "", "", fmt.Errorf("expected SERVER:/DIRECTORY, such as store1:/srv/disk1/projects, got %q", location)
	}
	return strings.ToLower(server), filepath.Join("/", directory), nil
}

// RegisterVolumeRoutes lets administrators prepare replicas on this server.
func RegisterVolumeRoutes(server *control.Server, settings *config.Server, name string) {
	listVolumes := func() map[string]config.ServerVolume {
		return settings.ListVolumes(name, server.Follower.GetMap().ClusterMap)
	}
	registerDiskRoutes(server, listVolumes)
	var mutex sync.Mutex
	server.Handle(routePrepare, control.JSON(func(_ *http.Request, replica Replica) (config.ServerVolume, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if replica.IsReadOnly && replica.StateDirectory == "" { // there may be no writable directory beside the tree
			parent := settings.GetDataDirectory("read-only")
			if err := errors.Join(config.CheckVolumeName(replica.Volume), os.MkdirAll(parent, 0o700)); err != nil {
				return config.ServerVolume{}, err
			}
			replica.StateDirectory = filepath.Join(parent, replica.Volume+"@"+name)
		}
		if route := server.Follower.GetMap().Volumes[replica.Volume]; replica.IsStandby {
			directory := replica.ExportDirectory
			if _, err := os.Stat(directory); err != nil { // it is created later
				directory = filepath.Dir(directory)
			}
			if err := quota.CheckFileSystem(directory, len(route.Quotas) > 0, route.UserQuota != nil); err != nil {
				return config.ServerVolume{}, fmt.Errorf("volume %q has quotas: %w", replica.Volume, err)
			}
		}
		return prepareReplica(replica, listVolumes())
	}), pki.RoleAdmin)
	server.Handle(routeGetFileSystem, control.JSON(func(_ *http.Request, directory string) (string, error) { return getFileSystemType(directory) }), pki.RoleAdmin)
}

func getFileSystemType(directory string) (string, error) {
	var status unix.Statfs_t
	if err := unix.Statfs(directory, &status); err != nil {
		return "", fmt.Errorf("%s: %w; mount its disk or create it", directory, err)
	}
	return mounttable.FormatType(status.Type), nil
}

// prepareReplica checks replica against the volumes that this server has, and
// creates its state. It never changes an existing tree.
func prepareReplica(replica Replica, volumes map[string]config.ServerVolume) (settings config.ServerVolume, err error) {
	if _, ok := volumes[replica.Volume]; ok {
		return settings, fmt.Errorf("this server already has a volume %q; choose another name", replica.Volume)
	}
	settings = replica.ServerVolume
	if settings.ExportDirectory, err = resolveDirectory(settings.ExportDirectory); err != nil {
		return settings, err
	}
	if settings.StateDirectory, err = resolveDirectory(cmp.Or(settings.StateDirectory, settings.ExportDirectory+stateSuffix)); err != nil {
		return settings, err
	}
	volumes[replica.Volume] = settings
	if err := config.CheckVolumes(volumes); err != nil {
		return settings, err
	}
	if replica.IsStandby {
		err = prepareStandby(settings, replica.FileSystemType)
	} else if err = preparePrimary(settings, replica.KeepsState); err == nil {
		// The map has not given it an ID yet.
		err = failover.Disk{Name: replica.Volume, Options: volume.Options{StateDirectory: settings.StateDirectory}}.WriteIdentity()
	}
	if errors.Is(err, volume.ErrUnsafeFileSystem) {
		err = fmt.Errorf("%w; or accept that a power loss can damage it with --allow-unsafe-file-system", err)
	}
	return settings, err
}

// resolveDirectory resolves the symlinks of an absolute path whose last
// component need not exist.
func resolveDirectory(path string) (string, error) {
	if !filepath.IsAbs(path) {
		return "", fmt.Errorf("expected an absolute path, got %q", path)
	}
	if resolved, err := filepath.EvalSymlinks(path); !errors.Is(err, os.ErrNotExist) {
		return resolved, err
	}
	parent, err := filepath.EvalSymlinks(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return "", fmt.Errorf("%w; mount that disk or create the directory", err)
	}
	return filepath.Join(parent, filepath.Base(path)), nil
}

func preparePrimary(settings config.ServerVolume, keepsState bool) error {
	// A mistyped path or an unmounted disk must not become an empty volume.
	if info, err := os.Stat(settings.ExportDirectory); err != nil || !info.IsDir() {
		return fmt.Errorf("%s is not a directory; mount its disk or, for an empty volume, create it", settings.ExportDirectory)
	}
	if !isEmpty(settings.StateDirectory) {
		if keepsState {
			return nil
		}
		return fmt.Errorf("state directory %s is not empty; if it is this tree's and nothing has written to the tree since nelfs served it, "+
			"pass --keep-state, and otherwise delete it", settings.StateDirectory)
	}
	if !settings.IsReadOnly && errors.Is(unix.Access(settings.ExportDirectory, unix.W_OK), unix.EROFS) {
		return fmt.Errorf("%s is on a read-only mount; pass --read-only, or remount it", settings.ExportDirectory)
	}
	return volume.Initialize(volume.Options{
		ExportDirectory: settings.ExportDirectory, StateDirectory: settings.StateDirectory,
		AllowUnsafeFileSystem: settings.AllowUnsafeFileSystem, IsReadOnly: settings.IsReadOnly, Logger: slog.New(slog.DiscardHandler),
	})
}

func prepareStandby(settings config.ServerVolume, expectedType string) error {
	for _, directory := range []string{settings.ExportDirectory, settings.StateDirectory} {
		if !isEmpty(directory) {
			return fmt.Errorf("%s is not empty, and a standby would overwrite it; choose a new directory", directory)
		}
	}
	parent := filepath.Dir(settings.ExportDirectory)
	if actualType, err := getFileSystemType(parent); err != nil {
		return err
	} else if actualType != expectedType {
		return fmt.Errorf("%s is on %s, and the primary's tree on %s; mount a disk of the same type there, since their limits differ", parent, actualType, expectedType)
	}
	err := volume.CheckFileSystem(parent)
	if err != nil && (!settings.AllowUnsafeFileSystem || !errors.Is(err, volume.ErrUnsafeFileSystem)) {
		return err
	}
	return errors.Join(os.MkdirAll(settings.ExportDirectory, 0o700), os.MkdirAll(settings.StateDirectory, 0o700))
}

// isEmpty reports whether path is missing or an empty directory.
func isEmpty(path string) bool {
	directory, err := os.Open(path)
	if err != nil {
		return errors.Is(err, os.ErrNotExist)
	}
	defer directory.Close()
	_, err = directory.Readdirnames(1)
	return errors.Is(err, io.EOF)
}

// AddReplicas prepares each replica on its server, and then adds them to the map
// in one change. edit runs first in that change, and creates the volume's route.
func AddReplicas(ctx context.Context, admin *control.Follower, replicas []Replica, edit func(*config.ClusterMap) error) error {
	addAll, err := PrepareReplicas(ctx, admin, replicas, edit)
	if err != nil {
		return err
	}
	return admin.ChangeMap(ctx, addAll)
}

// PrepareReplicas is AddReplicas, but returns the change of the map instead of making it.
func PrepareReplicas(ctx context.Context, admin *control.Follower, replicas []Replica, edit func(*config.ClusterMap) error) (func(*config.ClusterMap) error, error) {
	addAll := func(clusterMap *config.ClusterMap) error {
		if err := edit(clusterMap); err != nil {
			return err
		}
		for _, replica := range replicas {
			if err := addReplica(clusterMap, replica); err != nil {
				return err
			}
		}
		return nil
	}
	// Nothing is created on a server for a change that cannot be signed.
	preview, err := admin.PreviewChange(addAll)
	if err != nil {
		return nil, err
	}
	client := admin.NewClient()
	if err := client.CallAuthority(ctx, control.RouteGetMap, nil, nil); err != nil {
		return nil, err
	}
	if standby := &replicas[len(replicas)-1]; standby.IsStandby {
		servers := preview.Volumes[standby.Volume].Servers
		primary := servers[0]
		if primary == standby.Replaces { // it may be down
			primary = servers[1]
		}
		directory := preview.Servers[primary].Volumes[standby.Volume].ExportDirectory
		if err := client.Call(ctx, preview.GetEndpoint(primary), routeGetFileSystem, directory, &standby.FileSystemType); err != nil {
			return nil, err
		}
	}
	// A standby's preparation can be repeated, so it comes before the primary's.
	for index, replica := range slices.Backward(replicas) {
		if err := client.Call(ctx, client.ClusterMap.GetEndpoint(replica.Server), routePrepare, replica, &replicas[index].ServerVolume); err != nil {
			return nil, err
		}
	}
	return addAll, nil
}

func addReplica(clusterMap *config.ClusterMap, replica Replica) error {
	route, err := findVolume(*clusterMap, replica.Volume)
	if err != nil {
		return err
	}
	server, err := findServer(*clusterMap, replica.Server)
	if err != nil {
		return err
	}
	if slices.Contains(route.Servers, replica.Server) {
		return fmt.Errorf("server %q already has a replica of volume %q; choose another server", replica.Server, replica.Volume)
	}
	if err := CheckNoReplacement(replica.Volume, route); err != nil {
		return err
	}
	if len(route.Servers) == config.MaxReplicaCount && replica.Replaces == "" {
		return fmt.Errorf("volume %q already has replicas on %q; move one with `nelfs volume replace-replica`, or remove one with `nelfs volume remove-replica` first", replica.Volume, route.Servers)
	}
	replica.StateDirectory = cmp.Or(replica.StateDirectory, replica.ExportDirectory+stateSuffix)
	server.Volumes[replica.Volume] = replica.ServerVolume
	if replica.Replaces != "" {
		route.Replacement = []string{replica.Replaces, replica.Server}
	} else {
		route.Servers = append(route.Servers, replica.Server)
	}
	if replica.IsMoveTarget {
		route.MoveTarget = replica.Server
	}
	clusterMap.Volumes[replica.Volume] = route
	if len(route.Servers) > 1 && len(clusterMap.Coordinators)+len(clusterMap.EtcdEndpoints) == 0 {
		return chooseCoordinators(clusterMap)
	}
	return nil
}

// RemoveReplicas takes the named servers' replicas out of the map, and leaves
// their files. Without servers, it removes the whole volume.
func RemoveReplicas(clusterMap *config.ClusterMap, name string, servers ...string) error {
	route, err := findVolume(*clusterMap, name)
	if err != nil {
		return err
	}
	if len(servers) == 0 {
		for _, server := range route.ListMembers() {
			delete(clusterMap.Servers[server].Volumes, name)
		}
		delete(clusterMap.Volumes, name)
		return nil
	}
	if err := CheckNoReplacement(name, route); err != nil {
		return err
	}
	for _, server := range servers {
		index := slices.Index(route.Servers, server)
		if index < 0 {
			return fmt.Errorf("volume %q has replicas on %q, not on %q", name, route.Servers, server)
		} else if len(route.Servers) == 1 {
			return fmt.Errorf("server %q has the only replica of volume %q; use `nelfs volume remove`", server, name)
		}
		route.Servers = slices.Delete(route.Servers, index, index+1)
		delete(clusterMap.Servers[server].Volumes, name)
	}
	clusterMap.Volumes[name] = route
	return nil
}

func findVolume(clusterMap config.ClusterMap, name string) (config.Route, error) {
	route, ok := clusterMap.Volumes[name]
	if !ok {
		return route, fmt.Errorf("no volume is named %q; see `nelfs volume list`", name)
	}
	return route, nil
}
