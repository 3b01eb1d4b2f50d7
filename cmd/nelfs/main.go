// Command nelfs is the server, the mount client and the operator tools of the
// nelfs remote file service. Each file of this package adds its command to
// rootCommand from an init function.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/config"
)

var rootCommand = &cobra.Command{
	Use:           "nelfs",
	Short:         "A remote file service that behaves like a local disk",
	Long:          "A remote file service that behaves like a local disk.\n\nEvery command exits with 0 on success and 1 on failure.",
	SilenceErrors: true,
	SilenceUsage:  true,
}

// main cancels the command's context at the first SIGINT or SIGTERM. A second
// signal ends the process at once.
func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := rootCommand.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "nelfs:", err)
		os.Exit(1)
	}
}

// addCommandGroup returns the command that only holds the subcommands of name.
// The first call adds it.
func addCommandGroup(name, short string) *cobra.Command {
	for _, command := range rootCommand.Commands() {
		if command.Name() == name {
			return command
		}
	}
	// cobra rejects an unknown subcommand only if its parent is runnable.
	command := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error { return command.Help() }}
	command.DisableFlagsInUseLine = true
	rootCommand.AddCommand(command)
	return command
}

// addRequiredFlag adds a string flag that command, or each of its subcommands, requires.
func addRequiredFlag(command *cobra.Command, name, usage string) *string {
	value := command.PersistentFlags().String(name, "", usage)
	cobra.CheckErr(command.MarkPersistentFlagRequired(name))
	return value
}

// addConfigFlag adds --config to command and its subcommands. The default is the
// file with the given name in the configuration directory.
func addConfigFlag(command *cobra.Command, name string) *string {
	return command.PersistentFlags().String("config", config.GetDefaultPath(name), "the configuration `FILE`")
}
