package main

import (
	"errors"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/volume"
)

func init() {
	command := addCommandGroup("volume", "Administer a volume while its server is stopped")
	configPath := addRequiredFlag(command, "config", "the server `FILE`")
	addCommand := func(name, short string, action func(volume.Options) error) {
		command.AddCommand(&cobra.Command{
			Use: name + " --config FILE VOLUME", Short: short, Args: cobra.ExactArgs(1),
			RunE: func(_ *cobra.Command, arguments []string) error {
				settings, err := config.LoadServer(*configPath)
				if err != nil {
					return err
				}
				key := "volumes." + arguments[0]
				serverVolume, ok := settings.Volumes[arguments[0]]
				if !ok {
					return settings.Source.WrapError(key, errors.New("no such volume"))
				}
				return settings.Source.WrapError(key, action(buildVolumeOptions(serverVolume)))
			},
		})
	}
	addCommand("init", "Create a volume's state directory; the exported tree is left as it is", volume.Initialize)
	addCommand("accept-rollback", "Serve a volume again after its disk went back in time, accepting the loss", volume.AcceptRollback)
}

func buildVolumeOptions(settings config.ServerVolume) volume.Options {
	return volume.Options{
		ExportDirectory:       settings.ExportDirectory,
		StateDirectory:        settings.StateDirectory,
		AllowUnsafeFileSystem: settings.AllowUnsafeFileSystem,
	}
}
