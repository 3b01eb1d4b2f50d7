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
type localAction func(options volume.Options, replicaCount int) error

func init() {
	addCommand := func(name, short string, action localAction) {
		command := &cobra.Command{Use: name + " VOLUME", Short: short, Args: cobra.ExactArgs(1)}
		configPath := addConfigFlag(command, "server.toml")
		command.RunE = func(_ *cobra.Command, arguments []string) error {
			return changeLocalVolume(*configPath, arguments[0], action)
		}
		volumeCommand.AddCommand(command)
	}
	addCommand("init", "Create a volume's state directory on this server; the exported tree is left as it is",
		func(options volume.Options, _ int) error { return volume.Initialize(options) })
	addCommand("accept-rollback", "Serve a stopped server's volume again after its disk went back in time, accepting the loss", acceptRollback)
}

func acceptRollback(options volume.Options, replicaCount int) error {
	if replicaCount > 1 {
		return errors.New("it is mirrored; start the server, and run `nelfs volume force-primary` unless the other replica serves")
	}
	if err := volume.AcceptRollback(options); err != nil {
		return err
	}
	return failover.Disk{Options: options}.WriteMarker("") // The disk may date from when the volume was mirrored.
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
		err = action(buildVolumeOptions(serverVolume), len(settings.ClusterMap.Volumes[name].Servers))
	}
	return settings.Source.WrapError("volumes."+name, err)
}

func buildVolumeOptions(settings config.ServerVolume) volume.Options {
	return volume.Options{
		ExportDirectory:       settings.ExportDirectory,
		StateDirectory:        settings.StateDirectory,
		AllowUnsafeFileSystem: settings.AllowUnsafeFileSystem,
	}
}
