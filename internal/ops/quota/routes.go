package quota

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/cluster/pki"
	"nelmark.example/nelfs/internal/sys/diskquota"
)

const (
	routeCheck   = "GET /v1/quotas/check"     // checkRequest; an empty one only fails on a server of an earlier release
	routeInspect = "GET /v1/quotas/directory" // inspectRequest to directoryState
	routeUsage   = "GET /v1/quotas/usage"     // usageRequest to []usage
	routeApply   = "POST /v1/quotas/apply"    // a volume's name
	routeAssign  = "POST /v1/quotas/assign"   // assignRequest to the number of changed files, on the primary
	routeBatch   = "POST /v1/quotas/batch"    // batchRequest, from the primary
)

type checkRequest struct {
	Volume                    string
	NeedsProjects, NeedsUsers bool
}

type inspectRequest struct{ Volume, Path string }

// directoryState has the projects that new files get in a directory and in its parent.
type directoryState struct {
	Exists                     bool
	ProjectID, ParentProjectID uint32
	// MirrorProblem says why the projects cannot change now.
	MirrorProblem string
}

type usageRequest struct {
	Volume   string
	IsByUser bool
}

// usage is that of a project or a user.
type usage struct {
	diskquota.Entry
	IsAtPath bool // the quota's path leads to a directory with its project
}

func (k *Keeper) registerRoutes() {
	routes := k.options.Control
	routes.Handle(routeCheck, control.JSON(func(_ *http.Request, input checkRequest) (any, error) {
		if input.Volume == "" {
			return nil, nil
		}
		current, err := k.findRules(input.Volume)
		if err != nil {
			return nil, err
		}
		return nil, k.checkDisk(input.Volume, current.ExportDirectory, input.NeedsProjects, input.NeedsUsers)
	}), pki.RoleAdmin)
	routes.Handle(routeInspect, control.JSON(func(_ *http.Request, input inspectRequest) (directoryState, error) { return k.inspect(input) }), pki.RoleAdmin)
	routes.Handle(routeUsage, control.JSON(func(_ *http.Request, input usageRequest) ([]usage, error) { return k.readUsage(input) }), pki.RoleAdmin)
	routes.Handle(routeApply, control.JSON(func(_ *http.Request, name string) (any, error) { return nil, k.apply(name) }), pki.RoleAdmin)
	routes.Handle(routeAssign, control.JSON(func(r *http.Request, input assignRequest) (int, error) { return k.assign(r.Context(), input) }), pki.RoleAdmin)
	routes.Handle(routeBatch, control.JSON(func(r *http.Request, batch batchRequest) (int, error) {
		if peer := control.GetPeer(r).Name; !slices.Contains(routes.Follower.GetMap().Volumes[batch.Volume].Servers, peer) {
			return 0, fmt.Errorf("server %s has no replica of volume %q", peer, batch.Volume)
		}
		return k.runBatch(batch)
	}), pki.RoleServer)
}

func (k *Keeper) openExport(name string) (*os.File, *rules, error) {
	current, err := k.findRules(name)
	if err != nil {
		return nil, nil, err
	}
	root, err := os.Open(current.ExportDirectory)
	return root, current, err
}

func (k *Keeper) inspect(input inspectRequest) (directoryState, error) {
	root, _, err := k.openExport(input.Volume)
	if err != nil {
		return directoryState{}, err
	}
	defer root.Close()
	state, err := inspectDirectory(root, input.Path)
	if _, mirrorErr := k.checkMirror(input.Volume); mirrorErr != nil {
		state.MirrorProblem = mirrorErr.Error()
	}
	return state, err
}

func inspectDirectory(root *os.File, relativePath string) (state directoryState, _ error) {
	directory, err := openDirectory(root, relativePath)
	if isReplaced(err) {
		return state, nil
	} else if err != nil {
		return state, err
	}
	defer directory.Close()
	fd, err := unix.Openat(int(directory.Fd()), "..", unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return state, &os.PathError{Op: "open", Path: directory.Name() + "/..", Err: err}
	}
	parent := os.NewFile(uintptr(fd), "..")
	defer parent.Close()
	var parentErr error
	state.Exists = true
	state.ProjectID, err = readInheritedProject(directory)
	state.ParentProjectID, parentErr = readInheritedProject(parent)
	return state, errors.Join(err, parentErr)
}

func (k *Keeper) readUsage(input usageRequest) (usages []usage, _ error) {
	root, current, err := k.openExport(input.Volume)
	if err != nil {
		return nil, err
	}
	defer root.Close()
	if input.IsByUser {
		entries, err := diskquota.List(int(root.Fd()), diskquota.User)
		for _, entry := range entries {
			usages = append(usages, usage{Entry: entry})
		}
		if err != nil {
			return nil, errors.Join(CheckFileSystem(current.ExportDirectory, false, true), err)
		}
		return usages, nil
	}
	for _, project := range current.projects {
		entry, err := diskquota.Read(int(root.Fd()), diskquota.Project, project.ProjectID)
		if err != nil {
			return nil, errors.Join(CheckFileSystem(current.ExportDirectory, true, false), err)
		}
		state, err := inspectDirectory(root, project.Path)
		if err != nil {
			return nil, err
		}
		usages = append(usages, usage{entry, state.ProjectID == project.ProjectID && state.ParentProjectID != project.ProjectID})
	}
	return usages, nil
}
