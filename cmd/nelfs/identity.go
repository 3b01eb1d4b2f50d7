package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/config"
	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/pki"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/revocation"
)

func init() {
	command := addCommandGroup("identity", "Make every server enforce a change to users and groups")
	configFile := addRequiredFlag(command, "config", "mount `FILE` with the cluster map and the certificate of a host in root_hosts")
	addCommand := func(use, short string, checkNames cobra.PositionalArgs) {
		command.AddCommand(&cobra.Command{
			Use: use, Short: short,
			Long: fmt.Sprintf("%s.\n\nCOMMAND, if given, runs first and edits the directory. A server that has not confirmed\n"+
				"within %v is named, and the exit status is 1; by then its old copy has expired.", short, revocation.Timeout),
			RunE: func(command *cobra.Command, names []string) error {
				var edit []string
				if dash := command.ArgsLenAtDash(); dash >= 0 {
					names, edit = names[:dash], names[dash:]
				}
				if err := checkNames(command, names); err != nil {
					return err
				}
				return enforceChange(command.Context(), *configFile, names, edit)
			},
		})
	}
	addCommand("apply --config FILE [-- COMMAND...]", "Have every server read the user directory again", cobra.ExactArgs(0))
	addCommand("revoke --config FILE USER [GROUP] [-- COMMAND...]", "Return once no server accepts USER, or USER's membership of GROUP", cobra.RangeArgs(1, 2))
}

func enforceChange(ctx context.Context, configFile string, names, edit []string) error {
	labels, servers, err := listServers(configFile)
	if err != nil {
		return err
	}
	revoked, err := findRevoked(ctx, names) // Before edit removes the names.
	if err != nil {
		return err
	}
	if len(edit) > 0 {
		editor := exec.CommandContext(ctx, edit[0], edit[1:]...)
		editor.Stdin, editor.Stdout, editor.Stderr = os.Stdin, os.Stdout, os.Stderr
		if err := editor.Run(); err != nil {
			return fmt.Errorf("%s: %w; no server was contacted", edit[0], err)
		}
	}
	results := revocation.Enforce(ctx, servers, revoked)
	if ctx.Err() != nil {
		return errors.New("interrupted: servers may still use their old copies; repeat this command")
	}
	var failures []error
	for index, err := range results {
		if err == nil {
			fmt.Printf("%s: enforced\n", labels[index])
		} else {
			failures = append(failures, fmt.Errorf("%s: %w", labels[index], err))
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d servers did not confirm; what they read from the directory before the change has expired:\n%w",
			len(failures), len(servers), errors.Join(failures...))
	}
	return nil
}

// listServers returns the distinct servers of the cluster map, and a label for each.
func listServers(configFile string) (labels []string, servers []revocation.Server, err error) {
	mount, err := config.LoadMount(configFile)
	if err != nil {
		return nil, nil, err
	}
	credentials, err := pki.LoadCredentials(mount.Source, mount.TLS, pki.RoleClient)
	if err != nil {
		return nil, nil, err
	}
	for _, volume := range slices.Sorted(maps.Keys(mount.ClusterMap.Volumes)) {
		route := mount.ClusterMap.Volumes[volume]
		label := fmt.Sprintf("%s (%s)", route.ServerName, route.Server)
		if !slices.Contains(labels, label) {
			labels, servers = append(labels, label), append(servers, revocation.Server{Dial: credentials.NewDialer(route, 0)})
		}
		server := &servers[slices.Index(labels, label)]
		server.Volumes = append(server.Volumes, volume)
	}
	return labels, servers, nil
}

// findRevoked converts the arguments [USER [GROUP]] to IDs.
func findRevoked(ctx context.Context, names []string) (revoked protocol.Credentials, err error) {
	var ids []uint32
	for index, name := range names {
		id, err := identity.NameService{}.FindID(ctx, []string{"passwd", "group"}[index], name)
		if err != nil {
			return revoked, fmt.Errorf("%w; if %q is already removed, give its numeric ID", err, name)
		}
		ids = append(ids, id)
	}
	switch {
	case len(ids) == 0:
		return revoked, nil
	case ids[0] == 0:
		return revoked, errors.New("uid 0 is not subject to the user database; remove the host from root_hosts instead")
	}
	return protocol.Credentials{UID: ids[0], Groups: ids[1:]}, nil
}
