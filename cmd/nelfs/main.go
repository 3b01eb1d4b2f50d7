// Command nelfs is the server, the mount client and the operator tools of the
// nelfs remote file service. Each file of this package adds its command to
// rootCommand from an init function.
package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
)

var rootCommand = &cobra.Command{
	Use:   "nelfs",
	Short: "A remote file service that behaves like a local disk",
	Long: `A remote file service that behaves like a local disk.

Start a cluster with "nelfs init", or try one on this machine with "nelfs cluster up".
Configuration is in /etc/nelfs, or in $NELFS_CONFIG_DIR. Packages install the full
manual in /usr/share/doc/nelfs.

Unless its help says otherwise, a command exits with 0 on success and 1 on failure.`,
	Version:       getVersion(),
	SilenceErrors: true,
	SilenceUsage:  true,
}

// version is set by the linker, for a build that git cannot describe.
var version string

func getVersion() string {
	if info, ok := debug.ReadBuildInfo(); ok && version == "" && strings.HasPrefix(info.Main.Version, "v") {
		return info.Main.Version[1:]
	}
	return cmp.Or(version, "0.0.0")
}

// main cancels the command's context at the first SIGINT or SIGTERM. A second
// signal ends the process at once.
func main() {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	addUsageHints(rootCommand)
	if err := rootCommand.ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "nelfs:", err)
		os.Exit(1)
	}
}

// addUsageHints appends the command's synopsis to each error in its flags or arguments.
func addUsageHints(command *cobra.Command) {
	addHint := func(command *cobra.Command, err error) error {
		if err == nil {
			return nil
		}
		return fmt.Errorf("%w\nUsage: %s\nSee `%s --help`.", err, command.UseLine(), command.CommandPath()) //nolint:revive,staticcheck // These lines are for the terminal.
	}
	command.SetFlagErrorFunc(addHint)
	if checkArguments := command.Args; checkArguments != nil {
		command.Args = func(command *cobra.Command, arguments []string) error {
			return addHint(command, checkArguments(command, arguments))
		}
	}
	for _, child := range command.Commands() {
		addUsageHints(child)
	}
}

// addCommandGroup adds a command that only holds subcommands.
func addCommandGroup(name, short string) *cobra.Command {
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
