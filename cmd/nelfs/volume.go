package main

import (
	"errors"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/pki"
	"nelmark.example/nelfs/internal/volume"
)

func init() {
	addCommand := func(name, short string, action func(volume.Options) error) {
		command := &cobra.Command{Use: name + " VOLUME", Short: short, Args: cobra.ExactArgs(1)}
		configPath := addConfigFlag(command, "server.toml")
		command.RunE = func(_ *cobra.Command, arguments []string) error {
			return changeLocalVolume(*configPath, arguments[0], action)
		}
		addCommandGroup("volume", "Add, remove and administer volumes").AddCommand(command)
	}
	addCommand("init", "Create a volume's state directory on this server; the exported tree is left as it is", volume.Initialize)
	addCommand("accept-rollback", "Serve a stopped server's volume again after its disk went back in time, accepting the loss", volume.AcceptRollback)
}

func changeLocalVolume(configPath, name string, action func(volume.Options) error) error {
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
		err = action(buildVolumeOptions(serverVolume))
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
