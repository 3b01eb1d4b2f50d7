package main

import (
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/authority"
	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/ops/provision"
)

func init() { rootCommand.AddCommand(newInitCommand(), newJoinCommand()) }

func addHostFlags(command *cobra.Command) *provision.Options {
	options, flags := &provision.Options{Directory: config.GetDefaultPath("")}, command.Flags()
	flags.StringVar(&options.Name, "name", "", "the `NAME` in this host's certificate (default: its host name)")
	flags.StringVar(&options.Address, "address", "", "a server's `HOST[:PORT]`, as other hosts reach it (default: NAME:"+provision.DefaultPort+")")
	flags.StringVar(&options.Listen, "listen", "", "the `[HOST]:PORT` that a server binds (default: all addresses)")
	flags.StringVar(&options.Identity, "identity", "", "the `SOURCE` of a server's users: server (its passwd and group files; default), directory (LDAP, SSSD) or client")
	flags.BoolVar(&options.IsMonitored, "metrics", true, "serve Prometheus metrics: a server on port 7449, a mount on 7448")
	return options
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "init", Short: "Create a cluster, with this host as its first server and administrator", Args: cobra.NoArgs,
		Long: "Create a cluster, with this host as its first server and administrator.\n\n" +
			"This host is also the authority, which enrolls the others. Running the command\nagain there only issues this host's own two certificates again.",
	}
	options := addHostFlags(command)
	lifetime := command.Flags().Duration("certificate-lifetime", authority.DefaultCertificateLifetime, "hosts renew their certificates after a third of this `DURATION`")
	command.RunE = func(*cobra.Command, []string) error {
		_, statErr := os.Stat(options.GetConfigPath(pki.RoleServer))
		clusterMap, err := provision.Initialize(*options, *lifetime)
		if err != nil {
			return err
		}
		server := clusterMap.GetEndpoint(clusterMap.Authority)
		if statErr == nil {
			fmt.Printf("The cluster already exists. Its authority %v has new certificates; nothing else changed.\n", server)
			return nil
		}
		fmt.Printf("Created a cluster whose authority is %v. Back up %s. Next:\n  systemctl enable --now nelfs-server\n  nelfs volume add NAME %s:/DIRECTORY\n  nelfs token create\n",
			server, options.Directory, server.Name)
		return nil
	}
	return command
}

func newJoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "join TOKEN", Short: "Enroll this host in a cluster, in the role that the token grants", Args: cobra.ExactArgs(1),
		Long: "Enroll this host in a cluster, in the role that the token grants.\n\n" +
			"A TOKEN of - is read from standard input, which hides it from other users.\nOn a host that is already enrolled, the command changes nothing and succeeds.",
	}
	options := addHostFlags(command)
	command.Flags().StringVar(&options.Mountpoint, "mountpoint", "/mnt/nelfs", "the `DIRECTORY` on which a client mounts the volumes")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if arguments[0] == "-" {
			text, err := config.DecodeText(os.Stdin)
			if err != nil {
				return err
			}
			arguments[0] = string(text)
		}
		token, err := authority.ParseToken(arguments[0])
		if err != nil {
			return err
		}
		host, isNew, err := provision.Join(command.Context(), *options, token)
		if err != nil {
			return err
		}
		if !isNew {
			fmt.Printf("This host is already enrolled as %v; nothing changed.\n", host)
			return nil
		}
		next := map[pki.Role]string{pki.RoleServer: "systemctl enable --now nelfs-server", pki.RoleClient: "systemctl enable --now nelfs-mount", pki.RoleAdmin: "nelfs status"}
		fmt.Printf("Enrolled as %v in %s. Next:\n  %s\n", host, options.GetConfigPath(host.Role), next[host.Role])
		return nil
	}
	return command
}
