package main

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/client"
	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/fusefs"
	"nelmark.example/nelfs/internal/pki"
)

func init() {
	command := &cobra.Command{Use: "mount --config FILE", Short: "Mount a cluster's namespace until SIGTERM or umount", Args: cobra.NoArgs}
	configPath := addRequiredFlag(command, "config", "the mount `FILE`")
	command.RunE = func(command *cobra.Command, _ []string) error { return runMount(command.Context(), *configPath) }
	rootCommand.AddCommand(command)
}

func runMount(ctx context.Context, configPath string) error {
	settings, err := config.LoadMount(configPath)
	if err != nil {
		return err
	}
	logger, credentials, err := startDaemon(ctx, settings.Source, settings.Process, pki.RoleClient)
	if err != nil {
		return err
	}
	// This comes before any connection, which would end a live predecessor's sessions.
	if err := checkMountpoint(settings); err != nil {
		return settings.Source.WrapError("mountpoint", err)
	}
	options := fusefs.Options{Mountpoint: settings.Mountpoint, Logger: logger, DisableIOUring: settings.DisableIOUring}
	for name, route := range settings.ClusterMap.Volumes {
		options.Volumes = append(options.Volumes, fusefs.Volume{Path: route.Path, Client: client.New(client.Options{
			Volume:    name,
			MountName: buildMountName(settings.Mountpoint),
			Dial:      credentials.NewDialer(route, settings.SimulatedDelay.Duration),
			Logger:    logger,
		})})
	}
	defer closeClients(options.Volumes)
	namespace, err := fusefs.Mount(options)
	if err != nil {
		return settings.Source.WrapError("mountpoint", err)
	}
	var paths []string
	for _, volume := range options.Volumes {
		paths = append(paths, filepath.Join(settings.Mountpoint, volume.Path))
	}
	stopWatchdog, err := startWatchdog(paths)
	if err != nil {
		return errors.Join(fmt.Errorf("start the watchdog: %w", err), namespace.Unmount())
	}
	defer stopWatchdog()
	notifyReady(logger, "mountpoint", settings.Mountpoint)
	ctx, cancel := context.WithCancel(ctx)
	go func() {
		namespace.Wait()
		cancel()
	}()
	<-ctx.Done()
	logger.Info("stopping")
	return namespace.Unmount()
}

// buildMountName fits a mountpoint of any length into protocol.MaxNameSize.
func buildMountName(mountpoint string) string {
	hash := sha256.Sum256([]byte(mountpoint))
	return fmt.Sprintf("%s#%x", mountpoint[:min(len(mountpoint), 200)], hash[:8])
}

// checkMountpoint refuses to cover the mount of a running process. That of a
// dead one gives ENOTCONN, and fusefs.Mount covers it.
func checkMountpoint(settings *config.Mount) error {
	if _, err := os.Stat(settings.Mountpoint); errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, route := range settings.ClusterMap.Volumes {
		path := filepath.Join(settings.Mountpoint, route.Path)
		var fileSystem unix.Statfs_t
		switch err := unix.Statfs(path, &fileSystem); {
		case err == nil && fileSystem.Type == unix.FUSE_SUPER_MAGIC:
			return fmt.Errorf("%s is already mounted by a running process", path)
		case err != nil && !slices.Contains([]error{unix.ENOENT, unix.ENOTCONN, unix.ECONNABORTED}, err):
			return &os.PathError{Op: "statfs", Path: path, Err: err}
		}
	}
	return nil
}

// closeClients runs in parallel, since each unreachable server costs a timeout.
func closeClients(volumes []fusefs.Volume) {
	var group sync.WaitGroup
	for _, volume := range volumes {
		group.Go(volume.Client.Close)
	}
	group.Wait()
}
