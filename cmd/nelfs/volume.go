package main

import (
	"errors"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/storage/volume"
)

// localAction changes a volume on this server, whose route has replicaCount servers.
type localAction func(disk failover.Disk, replicaCount int) error

func init() {
	addCommand := func(name, short string, action localAction) {
		command := &cobra.Command{Use: name + " VOLUME", Short: short, Args: cobra.ExactArgs(1)}
		configPath := addConfigFlag(command, "server.toml")
		command.RunE = func(_ *cobra.Command, arguments []string) error {
			return changeLocalVolume(*configPath, arguments[0], action)
		}
		volumeCommand.AddCommand(command)
	}
	addCommand("init", "Create a volume's state directory on this server; the exported tree is left as it is", initializeVolume)
	addCommand("accept-rollback", "Serve a stopped server's volume again after its disk went back in time, accepting the loss", acceptRollback)
}

func initializeVolume(disk failover.Disk, _ int) error {
	if err := volume.Initialize(disk.Options); err != nil {
		return err
	}
	return disk.WriteIdentity()
}

func acceptRollback(disk failover.Disk, replicaCount int) error {
	if replicaCount > 1 {
		return errors.New("it is mirrored; start the server, and run `nelfs volume force-primary` unless the other replica serves")
	}
	if err := disk.AcceptRollback(); err != nil {
		return err
	}
	return disk.WriteMarker("") // The disk may date from when the volume was mirrored.
}

func changeLocalVolume(configPath, name string, action localAction) error {
	settings, err := config.LoadServer(configPath)
	if err != nil {
		return err
	}
	certificate, err := pki.ReadCertificate(settings.TLS.Certificate)
	if err != nil {
		return settings.Source.WrapError("tls.certificate", err)
	}
	serverVolume, ok := settings.ListVolumes(pki.GetHost(certificate).Name, settings.ClusterMap)[name]
	if err = errors.New("no such volume"); ok {
		err = action(failover.Disk{Name: name, ID: serverVolume.ID, Options: buildVolumeOptions(serverVolume)}, len(settings.ClusterMap.Volumes[name].Servers))
	}
	return settings.Source.WrapError("volumes."+name, err)
}

func buildVolumeOptions(settings config.ServerVolume) volume.Options {
	return volume.Options{
		ExportDirectory:       settings.ExportDirectory,
		StateDirectory:        settings.StateDirectory,
		NamespacePath:         settings.NamespacePath,
		AllowUnsafeFileSystem: settings.AllowUnsafeFileSystem,
		IsReadOnly:            settings.IsReadOnly,
	}
}
