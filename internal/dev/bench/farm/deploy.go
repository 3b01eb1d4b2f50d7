package farm

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"nelmark.example/nelfs/internal/dev/bench/farm/barrier"
	"nelmark.example/nelfs/internal/dev/bench/farm/workload"
	"nelmark.example/nelfs/internal/dev/bench/job"
	"nelmark.example/nelfs/internal/dev/localcluster"
)

// This file sets the cluster up with the commands of docs/guide/deployment.md, which
// every version of nelfs has. Each node has a configuration directory of its own.

// pprofPortOffset is from a node's metrics address, which is a loopback address.
const pprofPortOffset = 1

const groupFileName = "group"

func getNodeDirectory(node localcluster.Node) string { return filepath.Dir(node.GetConfigPath()) }

// getDataDirectory returns the parent of a server's exports and their state directories.
func (p *process) getDataDirectory(server int) string {
	return filepath.Join(getNodeDirectory(p.getServer(server)), "disk")
}

// runCommand runs nelfs with the configuration directory of node.
func (p *process) runCommand(ctx context.Context, node localcluster.Node, input string, arguments ...string) (string, error) {
	// The mode keeps other users of this machine from the keys and the exports.
	if err := os.MkdirAll(getNodeDirectory(node), 0o700); err != nil {
		return "", err
	}
	output, err := job.RunCommand(ctx, "/", []byte(input), slices.Concat([]string{"env", "NELFS_CONFIG_DIR=" + getNodeDirectory(node), p.Binary}, arguments)...)
	if err != nil {
		return "", fmt.Errorf("nelfs %s on %s: %w", strings.Join(arguments, " "), node.GetName(), err)
	}
	return strings.TrimSpace(string(output)), nil
}

// runAdminCommand is for the first server.
func (p *process) runAdminCommand(ctx context.Context, arguments ...string) (string, error) {
	return p.runCommand(ctx, p.getServer(0), "", arguments...)
}

// startNode adds keys to the file that `nelfs init` or `nelfs join` has written, and starts the node.
func (p *process) startNode(ctx context.Context, node localcluster.Node, fileName, keys string) error {
	text, err := os.ReadFile(filepath.Join(getNodeDirectory(node), fileName))
	if err != nil {
		return err
	}
	keys += fmt.Sprintf("metrics_listen = %q\n", node.GetMetricsAddress())
	if p.ServesPprof {
		keys += fmt.Sprintf("pprof_listen = %q\n", offsetPort(node.GetMetricsAddress(), pprofPortOffset))
	}
	if err := os.WriteFile(node.GetConfigPath(), append([]byte(keys), text...), 0o600); err != nil {
		return err
	}
	return node.Start(ctx, p.Binary)
}

// shareToken returns, on every host, a token that the first server creates.
func (h *host) shareToken(ctx context.Context, role string) (token string, err error) {
	if h.index == 0 {
		if token, err = h.runAdminCommand(ctx, "token", "create", "--role", role); err != nil {
			return "", err
		}
	}
	tokens, err := barrier.Exchange(h.member, token)
	if err != nil {
		return "", err
	}
	return tokens[0], nil
}

func (h *host) deployServers(ctx context.Context) error {
	if h.index == 0 {
		if err := h.startServer(ctx, "", "init"); err != nil {
			return err
		}
	}
	token, err := h.shareToken(ctx, "server")
	if err != nil {
		return err
	}
	if h.isServer() && h.index > 0 {
		if err := h.startServer(ctx, token, "join", "-"); err != nil {
			return err
		}
	}
	dataDirectories, err := barrier.Exchange(h.member, h.getDataDirectory(h.index))
	if err != nil || h.index > 0 {
		return err
	}
	return h.addVolumes(ctx, dataDirectories)
}

// startServer enrolls this host's server with command, prepares its disk and starts it.
func (h *host) startServer(ctx context.Context, input string, command ...string) error {
	node, volumes := h.getServer(h.index), h.filterVolumes(h.listAllVolumes(), h.index)
	command = append(command, "--name", h.name, "--address", h.getAddress(h.index, dataPortOffset), "--listen", h.getListenAddress(dataPortOffset), "--metrics=false")
	if _, err := h.runCommand(ctx, node, input, command...); err != nil {
		return err
	}
	if image := h.cluster.GetImage(node); h.Disk == localcluster.DiskImage && len(volumes) > 0 {
		if err := image.Format(h.cluster.Settings.ImageSize); err != nil {
			return err
		}
		if err := image.Mount(); err != nil {
			return err
		}
	}
	passwd, group := workload.FormatAccounts(false)
	err := job.WriteFiles(ctx, getNodeDirectory(node), map[string][]byte{"passwd": passwd, groupFileName: group})
	for _, volume := range volumes {
		err = errors.Join(err, os.MkdirAll(filepath.Join(h.getDataDirectory(h.index), volume), 0o755))
	}
	if err != nil {
		return err
	}
	// Root writes the inputs and checks the results.
	return h.startNode(ctx, node, "server.toml", "passwd_file = 'passwd'\ngroup_file = '"+groupFileName+"'\ncoordinator_directory = 'etcd'\nroot_hosts = ['*']\n")
}

func (h *host) addVolumes(ctx context.Context, dataDirectories []string) error {
	for _, volume := range h.listAllVolumes() {
		command := []string{"volume", "add", volume}
		for _, server := range h.listReplicas()[volume] {
			command = append(command, h.getServer(server).GetName()+":"+filepath.Join(dataDirectories[server], volume))
		}
		// The data is temporary, and the table has the file system's time for a flush.
		if _, err := h.runAdminCommand(ctx, append(command, "--allow-unsafe-file-system")...); err != nil {
			return err
		}
		if h.Caches == "" {
			continue
		}
		if _, err := h.runAdminCommand(ctx, "volume", "set", volume, "--caches", h.Caches); err != nil {
			return err
		}
	}
	if h.ReplicaCount == 1 {
		return nil
	}
	if _, err := h.runAdminCommand(ctx, "volume", "wait-sync"); err != nil {
		return err
	}
	_, err := h.runAdminCommand(ctx, "volume", "switch", workload.Shows[0], h.getServer(h.listReplicas()[workload.Shows[0]][0]).GetName())
	return err
}

func (h *host) deployMounts(ctx context.Context) error {
	token, err := h.shareToken(ctx, "client")
	if err != nil || h.isServer() {
		return err
	}
	mounts := h.listOwnNodes()
	if h.getWorkstationIndex() == 0 {
		mounts = append(mounts, h.getMount(h.getReferenceWorker()))
	}
	return forEach(ctx, mounts, func(_ int, node localcluster.Node) error {
		if _, err := h.runCommand(ctx, node, token, "join", "-", "--name", node.GetName(), "--mountpoint", node.GetMountpoint(), "--metrics=false"); err != nil {
			return err
		}
		if err := os.MkdirAll(node.GetMountpoint(), 0o755); err != nil {
			return err
		}
		if err := h.startNode(ctx, node, "mount.toml", ""); err != nil {
			return err
		}
		// A workstation that is about to start a job has its sessions already.
		for _, volume := range h.listAllVolumes() {
			if _, err := os.Stat(filepath.Join(node.GetMountpoint(), volume)); err != nil {
				return err
			}
		}
		return nil
	})
}

// getLocalRoot returns the first workstation's copy of the volumes on its local disk.
func (p *process) getLocalRoot() string { return filepath.Join(p.cluster.Directory, "local") }

// writeInputs generates the inputs on the first workstation, and copies them to the volumes.
func (h *host) writeInputs(ctx context.Context) (err error) {
	if !h.isServer() {
		if h.workerPath, err = workload.BuildWorker(ctx, h.cluster.Directory); err != nil {
			return err
		}
	}
	var generated *workload.Job
	if h.getWorkstationIndex() == 0 {
		if generated, err = workload.Generate(ctx, h.getLocalRoot(), h.Settings.Settings); err != nil {
			return err
		}
		if err := generated.GenerateStressInputs(ctx, h.getLocalRoot(), h.listPhases()); err != nil {
			return err
		}
		if err := forEach(ctx, workload.Volumes, func(_ int, volume string) error {
			_, err := job.RunCommand(ctx, h.getLocalRoot(), nil, "cp", "-a", volume, h.getMount(h.getReferenceWorker()).GetMountpoint())
			return err
		}); err != nil {
			return err
		}
	}
	jobs, err := barrier.Exchange(h.member, generated)
	if err == nil {
		h.job = jobs[h.ServerCount]
	}
	return err
}
