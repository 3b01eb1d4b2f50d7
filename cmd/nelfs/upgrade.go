package main

import (
	"os"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/mount/daemon"
)

func init() {
	command := &cobra.Command{
		Use:   "upgrade [MOUNTPOINT...]",
		Short: "Make running mounts use this binary, without unmounting",
		Long: "Make running mounts use this binary and read their configuration files again, without unmounting.\n" +
			"Programs keep their open files and locks. A mount that cannot be taken over goes on as it is, and the exit status is 1.\n" +
			"Without arguments, it upgrades every mount.",
	}
	pid := command.Flags().Int("pid", 0, "upgrade only the mount process with this `PID`")
	command.RunE = func(command *cobra.Command, mountpoints []string) error {
		executable, err := os.Executable()
		if err != nil {
			return err
		}
		return daemon.Upgrade(executable, mountpoints, *pid, command.OutOrStdout())
	}
	rootCommand.AddCommand(command)
}
