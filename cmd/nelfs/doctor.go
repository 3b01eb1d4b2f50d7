package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/mount/daemon"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/ops/admin"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/ops/trace"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/sys/mounttable"
)

func init() {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Examine this host or the cluster, and give the remedy for each problem",
		Long: `Examine this host or the cluster, and give the remedy for each problem. It changes nothing.

A server file or a mount file selects the checks of that role: the kernel, FUSE, limits,
file systems, the certificate, clocks and the network. An administrator file has every running
server examine itself. By default it uses each such file in the configuration directory; with none,
it checks whether this host could run nelfs. It exits with 1 after a failure, and with 0 despite warnings.`,
		Args: cobra.NoArgs,
	}
	paths := command.Flags().StringArray("config", nil, "a server, mount or administrator `FILE`; repeatable")
	printJSON := command.Flags().Bool("json", false, "print JSON")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if len(*paths) == 0 {
			*paths = slices.DeleteFunc([]string{config.GetDefaultPath("server.toml"), config.GetDefaultPath("mount.toml"), config.GetDefaultPath("admin.toml")},
				func(path string) bool { _, err := os.Stat(path); return errors.Is(err, os.ErrNotExist) })
		}
		findings := []doctor.Finding{}
		for _, finding := range diagnoseHost(command.Context(), *paths) {
			if !slices.Contains(findings, finding) {
				findings = append(findings, finding)
			}
		}
		if *printJSON {
			writeJSONLine(findings)
		} else {
			writeFindings(findings)
		}
		return countFailures(findings)
	}
	rootCommand.AddCommand(command)
}

func writeFindings(findings []doctor.Finding) {
	for _, finding := range findings {
		if fmt.Printf("%-8s %-12s %s\n", finding.Level, finding.Check, makePrintable(finding.Detail)); finding.Remedy != "" {
			fmt.Printf("%21s %s\n", "remedy:", makePrintable(finding.Remedy))
		}
	}
}

// countFailures returns an error if any finding is a failure.
func countFailures(findings []doctor.Finding) error {
	if failures := slices.DeleteFunc(slices.Clone(findings), func(finding doctor.Finding) bool { return finding.Level != doctor.Failure }); len(failures) > 0 {
		return fmt.Errorf("failures: %d; each is listed with its remedy", len(failures))
	}
	return nil
}

func diagnoseHost(ctx context.Context, paths []string) (findings []doctor.Finding) {
	if len(paths) == 0 {
		return slices.Concat(checkKernelForMount(), doctor.Kernel{}.CheckForServer(), []doctor.Finding{doctor.CheckClock(), {
			Level: doctor.Warning, Check: "config", Detail: config.GetDefaultPath("") + " has no configuration", Remedy: "run `nelfs init` or `nelfs join TOKEN`, or pass --config",
		}})
	}
	for _, path := range paths {
		more, err := diagnoseFile(ctx, path)
		if findings = append(findings, more...); err != nil {
			findings = append(findings, doctor.NewFailure("config", err, "correct that, and run this command again as root"))
		}
	}
	return findings
}

// diagnoseFile runs the checks for the role in the certificate that the file names.
func diagnoseFile(ctx context.Context, path string) (findings []doctor.Finding, _ error) {
	var keys map[string]any
	source, err := config.Decode(path, &keys)
	if err != nil {
		return nil, err
	}
	files, _ := keys["tls"].(map[string]any)
	certificatePath, _ := files["certificate"].(string)
	certificate, err := pki.ReadCertificate(source.GetAbsolutePath(certificatePath))
	if err != nil {
		return nil, source.WrapError("tls.certificate", err)
	}
	// connect finishes the checks of every role.
	connect := func(files config.TLS, clusterMap config.ClusterMap) (*pki.Credentials, *admin.Cluster, error) {
		findings = append(findings, doctor.CheckClock(), doctor.CheckCertificate(certificate, files.Key))
		credentials, err := pki.LoadCredentials(source, files, pki.GetRole(certificate))
		if err != nil {
			return nil, nil, err
		}
		cluster := &admin.Cluster{Client: control.NewClient(credentials, clusterMap), Timeout: defaultServerTimeout}
		return credentials, cluster, nil
	}
	switch pki.GetRole(certificate) {
	case pki.RoleServer:
		settings, err := config.LoadServer(path)
		if err != nil {
			return nil, err
		}
		findings = diagnoseServer(settings, certificate.Subject.CommonName, settings.ClusterMap)
		_, cluster, err := connect(settings.TLS, settings.ClusterMap)
		if err != nil {
			return findings, err
		}
		return append(findings, cluster.CheckClocks(ctx)...), nil
	case pki.RoleClient:
		settings, err := config.LoadMount(path)
		if err != nil {
			return nil, err
		}
		findings = append(checkKernelForMount(), diagnoseMountProcess(ctx, settings.Mountpoint)...)
		credentials, cluster, err := connect(settings.TLS, settings.ClusterMap)
		if err != nil {
			return findings, err
		}
		more, reachable := doctor.CheckReachability(ctx, credentials, settings.ClusterMap, cluster.Timeout)
		cluster.Client.ClusterMap = reachable
		return slices.Concat(findings, more, cluster.CheckClocks(ctx)), nil
	default:
		settings, err := config.LoadAdmin(path)
		if err != nil {
			return nil, err
		}
		_, cluster, err := connect(settings.TLS, settings.ClusterMap)
		if err != nil {
			return findings, err
		}
		return append(findings, cluster.Diagnose(ctx)...), nil
	}
}

// diagnoseServer runs in this command, and in a server that an administrator asks.
func diagnoseServer(settings *config.Server, name string, clusterMap config.ClusterMap) []doctor.Finding {
	volumes := map[string]volume.Options{}
	for volumeName, serverVolume := range settings.ListVolumes(name, clusterMap) {
		volumes[volumeName] = buildVolumeOptions(serverVolume)
	}
	return append(doctor.Kernel{}.CheckForServer(), doctor.CheckVolumes(volumes)...)
}

func diagnoseMountProcess(ctx context.Context, mountpoint string) (findings []doctor.Finding) {
	if mountpoint == "" {
		return nil
	}
	if path, err := mounttable.ResolvePath(mountpoint); err == nil && daemon.IsServedByKilledProcess(path) {
		return []doctor.Finding{{
			Level: doctor.Failure, Check: "mount", Detail: "the process of " + mountpoint + " was killed with its watchdog, and blocks every call",
			Remedy: "run `nelfs mount`, which ends it and takes its place",
		}}
	}
	states, err := trace.ListVolumes(ctx, mountpoint)
	if errors.Is(err, trace.ErrNoMount) {
		return []doctor.Finding{{Level: doctor.Warning, Check: "mount", Detail: "no process serves " + mountpoint, Remedy: "run `systemctl start nelfs-mount`, or `nelfs mount`"}}
	}
	if err != nil {
		return []doctor.Finding{doctor.NewFailure("mount", err, "resume or restart that process")}
	}
	return doctor.CheckClients(states)
}

func checkKernelForMount() []doctor.Finding {
	return append(doctor.Kernel{}.CheckForMount(), doctor.CheckFUSEFeatures(kernel.Probe())...)
}
