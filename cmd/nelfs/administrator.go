package main

import (
	"context"
	"fmt"
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
)

// administrator is a command's access to the cluster.
type administrator struct {
	*control.Follower
	ctx context.Context
}

// loadAdministrator reads the administrator file, and brings its map and
// certificate up to date.
func loadAdministrator(path string) (administrator, error) {
	ctx, logger := rootCommand.Context(), slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn}))
	follower, err := control.LoadAdmin(path, logger)
	if err != nil {
		return administrator{}, err
	}
	follower.CatchUp(ctx)
	if err := follower.Renew(ctx); err != nil {
		logger.Warn("cannot renew the administrator's certificate", "error", err)
	}
	return administrator{follower, ctx}, nil
}

// addAdminFlag adds --config for the administrator file, which the result loads.
func addAdminFlag(command *cobra.Command) func() (*control.Client, error) {
	path := addConfigFlag(command, "admin.toml")
	return func() (*control.Client, error) {
		admin, err := loadAdministrator(*path)
		if err != nil {
			return nil, err
		}
		return admin.NewClient(), nil
	}
}

// addAdminCommand adds a subcommand to group that runs as an administrator.
func addAdminCommand(group *cobra.Command, use, short string, argumentCount int, run func(administrator, []string) error) *cobra.Command {
	command := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(argumentCount)}
	path := addConfigFlag(command, "admin.toml")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		admin, err := loadAdministrator(*path)
		if err != nil {
			return err
		}
		return run(admin, arguments)
	}
	group.AddCommand(command)
	return command
}

func (a administrator) callAuthority(route string, input, output any) error {
	return a.NewClient().CallAuthority(a.ctx, route, input, output)
}

func (a administrator) changeMap(edit func(*config.ClusterMap) error) error {
	return a.reportChange(a.ChangeMap(a.ctx, edit))
}

// reportChange returns err, the result of a change to the map, or prints its success.
func (a administrator) reportChange(err error) error {
	if err == nil {
		fmt.Printf("Version %d of the cluster map is in effect.\n", a.GetMap().Version)
	}
	return err
}
