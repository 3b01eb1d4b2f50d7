package main

import (
	"errors"
	"os"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/sys/launch"
)

func init() {
	command := &cobra.Command{
		Use:   "run [--library FILE] [--profile [--json] [--output FILE]] -- COMMAND...",
		Short: "Run a command with " + launch.LibraryName + ", which makes its path calls on a mount faster",
		Long: "Run a command with " + launch.LibraryName + ", which makes its path calls on a mount faster.\n\n" +
			"The command replaces this process, so the exit status is the command's. With --profile, this process waits for it,\n" +
			"prints where the command and its descendants waited for nelfs, and exits with the same status.",
		Args:                  cobra.MinimumNArgs(1),
		DisableFlagsInUseLine: true,
	}
	command.Flags().SetInterspersed(false)
	library := command.Flags().String("library", "", "the library `FILE` (default $NELFS_LIBRARY, or "+launch.LibraryName+" beside this binary or in ../lib)")
	isProfiled := command.Flags().Bool("profile", false, "end with a summary of the job's calls, on standard error")
	printsJSON := command.Flags().Bool("json", false, "print that summary as JSON")
	outputPath := command.Flags().String("output", "", "write that summary to `FILE`")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if !*isProfiled && (*printsJSON || *outputPath != "") {
			return errors.New("--json and --output need --profile")
		} else if !*isProfiled {
			return launch.Exec(*library, arguments)
		}
		exitStatus, err := runWithProfile(*library, arguments, *outputPath, *printsJSON)
		if err == nil {
			os.Exit(exitStatus)
		}
		return err
	}
	rootCommand.AddCommand(command)
}
