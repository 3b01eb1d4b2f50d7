package main

import (
	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/sys/launch"
)

func init() {
	command := &cobra.Command{
		Use:   "run [--library FILE] -- COMMAND...",
		Short: "Run a command with " + launch.LibraryName + ", which makes its path calls on a mount faster",
		Long: "Run a command with " + launch.LibraryName + ", which makes its path calls on a mount faster.\n\n" +
			"The command replaces this process, so the exit status is the command's.",
		Args:                  cobra.MinimumNArgs(1),
		DisableFlagsInUseLine: true,
	}
	command.Flags().SetInterspersed(false)
	library := command.Flags().String("library", "", "the library `FILE` (default $NELFS_LIBRARY, or "+launch.LibraryName+" beside this binary or in ../lib)")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		return launch.Exec(*library, arguments)
	}
	rootCommand.AddCommand(command)
}
