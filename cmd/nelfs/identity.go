package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/ops/revocation"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func init() {
	command := addCommandGroup("identity", "Make every server enforce a change to users and groups")
	adminPath := addConfigFlag(command, "admin.toml")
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
				admin, err := loadAdministrator(*adminPath)
				if err != nil {
					return err
				}
				return enforceChange(command.Context(), admin, names, edit)
			},
		})
	}
	addCommand("apply [-- COMMAND...]", "Have every server read the user directory again", cobra.ExactArgs(0))
	addCommand("revoke USER [GROUP] [-- COMMAND...]", "Return once no server accepts USER, or USER's membership of GROUP", cobra.RangeArgs(1, 2))
	command.AddCommand(&cobra.Command{
		Use: "restore USER [GROUP]", Short: "Let the servers' passwd and group files grant what was revoked", Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, names []string) error {
			revoked, err := findRevoked(command.Context(), names)
			if err != nil {
				return err
			}
			admin, err := loadAdministrator(*adminPath)
			if err != nil {
				return err
			}
			return admin.reportChange(revocation.Restore(command.Context(), admin.Follower, convertToRevocation(revoked)))
		},
	})
}

func convertToRevocation(revoked protocol.Credentials) config.Revocation {
	if len(revoked.Groups) == 0 {
		return config.Revocation{UID: revoked.UID}
	}
	return config.Revocation{UID: revoked.UID, GID: revoked.Groups[0], IsMembership: true}
}

// recordRevocation makes revoked apply to servers that are added or restored later.
func recordRevocation(ctx context.Context, admin administrator, revoked config.Revocation) error {
	if clusterMap := admin.GetMap(); clusterMap.Authority == "" {
		if slices.Contains(clusterMap.RevokedUsers, revoked) {
			return nil
		}
		return fmt.Errorf("a server that is added later would not know of this revocation; add %q to revoked_users in the hand-written cluster map, and repeat this command", revoked)
	}
	if err := revocation.Record(ctx, admin.Follower, revoked); err != nil {
		return fmt.Errorf("record the revocation in the cluster map: %w", err)
	}
	fmt.Println("The cluster map records the revocation until `nelfs identity restore`.")
	return nil
}

func enforceChange(ctx context.Context, admin administrator, names, edit []string) error {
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
	client := admin.NewClient()
	servers := slices.DeleteFunc(client.ClusterMap.ListServers(), func(server config.Endpoint) bool { return client.ClusterMap.Servers[server.Name].IsRevoked })
	var recordErr error
	if revoked.UID != 0 && revocation.NeedsRecord(ctx, client, servers) {
		recordErr = recordRevocation(ctx, admin, convertToRevocation(revoked))
	}
	results := revocation.Enforce(ctx, client, servers, revoked)
	if ctx.Err() != nil {
		return errors.New("interrupted: servers may still use their old copies; repeat this command")
	}
	var failures []error
	for index, err := range results {
		if err == nil {
			fmt.Printf("%v: enforced\n", servers[index])
		} else {
			failures = append(failures, err)
		}
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d of %d servers did not confirm; what they read from the directory before the change has expired:\n%w",
			len(failures), len(servers), errors.Join(append(failures, recordErr)...))
	}
	return recordErr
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
		return revoked, errors.New("uid 0 is not subject to the user database; run `nelfs host deny-root NAME` instead")
	}
	return protocol.Credentials{UID: ids[0], Groups: ids[1:]}, nil
}
