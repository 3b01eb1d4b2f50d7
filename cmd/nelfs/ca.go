package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/pki"
)

func init() {
	command := addCommandGroup("ca", "Issue and revoke the certificates that authenticate hosts")
	directory := addRequiredFlag(command, "dir", "`DIR` holds the certificate authority")
	command.AddCommand(&cobra.Command{
		Use:   "init --dir DIR",
		Short: "Create a certificate authority with an empty revocation list",
		Args:  cobra.NoArgs,
		RunE:  func(*cobra.Command, []string) error { return pki.Authority{Directory: *directory}.Initialize() },
	}, &cobra.Command{
		Use:   "issue --dir DIR server|client|admin HOST",
		Short: "Issue a certificate, and print the [tls] table that uses it",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			authority, role, host := pki.Authority{Directory: *directory}, pki.Role(arguments[0]), arguments[1]
			if err := authority.Issue(role, host); err != nil {
				return err
			}
			files := authority.GetFiles(role, host)
			fmt.Printf("[tls]\nca = %q\nrevocation_list = %q\ncertificate = %q\nkey = %q\n", files.CA, files.RevocationList, files.Certificate, files.Key)
			return nil
		},
	}, &cobra.Command{
		Use:   "revoke --dir DIR server|client|admin HOST",
		Short: "Add a certificate to the revocation list, DIR/ca.crl",
		Args:  cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return pki.Authority{Directory: *directory}.Revoke(pki.Role(arguments[0]), arguments[1])
		},
	})
}
