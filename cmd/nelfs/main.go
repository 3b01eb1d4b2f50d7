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
