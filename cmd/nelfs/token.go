package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/pki"
)

func init() {
	group := addCommandGroup("token", "Manage the tokens with which hosts join")

	var request authority.TokenRequest
	create := addAdminCommand(group, "create", "Print a token for `nelfs join`", 0, func(admin administrator, _ []string) error {
		if len(request.Groups) > 0 {
			if err := admin.requireCurrentAuthority(); err != nil {
				return err
			}
		}
		var token string
		if err := admin.callAuthority(authority.RouteCreateToken, request, &token); err != nil {
			return err
		}
		fmt.Println(token)
		return nil
	})
	create.Long = create.Short + ".\n\nWithout --name, any number of hosts can join, each under a name that no host has had."
	create.Flags().StringVar((*string)(&request.Role), "role", string(pki.RoleClient), "the `ROLE` that it grants: client, server or admin")
	create.Flags().StringVar(&request.Name, "name", "", "admit only the host with this `NAME`")
	create.Flags().StringSliceVar(&request.Groups, "group", nil, "the `GROUPS` of the clients that join, for \"nelfs export set\"")
	create.Flags().DurationVar(&request.Lifetime, "lifetime", 24*time.Hour, "the `DURATION` after which it expires")

	addAdminCommand(group, "list", "List the tokens that have not expired", 0, func(admin administrator, _ []string) error {
		var tokens []authority.TokenRecord
		if err := admin.callAuthority(authority.RouteListTokens, nil, &tokens); err != nil {
			return err
		}
		writeTable("ID\tROLE\tNAME\tEXPIRES\tGROUPS", tokens, func(token authority.TokenRecord) []any {
			return []any{token.ID, token.Role, cmp.Or(token.Name, "(any new)"), token.Expiry.Local().Format(time.RFC3339), strings.Join(token.Groups, ",")}
		})
		return nil
	})

	addAdminCommand(group, "delete ID", "End a token early; hosts that joined with it stay enrolled", 1, func(admin administrator, arguments []string) error {
		return admin.callAuthority(authority.RouteDeleteToken, arguments[0], nil)
	})
}
