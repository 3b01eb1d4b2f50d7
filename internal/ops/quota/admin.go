package quota

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
)

// assignTimeout lets a walk of any tree finish. Ending the command ends the walk.
const assignTimeout = 30 * 24 * time.Hour

// Change has the limits to set. A nil one keeps its value, and zero removes it.
type Change struct {
	Bytes, Files                 *uint64
	EachUserBytes, EachUserFiles *uint64
}

func applyLimits(limits config.QuotaLimits, bytes, files *uint64) config.QuotaLimits {
	return config.QuotaLimits{Bytes: *cmp.Or(bytes, &limits.Bytes), Files: *cmp.Or(files, &limits.Files)}
}

// Result describes a change that has been made.
type Result struct {
	// AssignedCount is the number of files and directories that have got another project.
	AssignedCount int      `json:"assigned_count"`
	Warnings      []string `json:"warnings,omitempty"`
}

// target is a directory in a volume, as its primary sees it.
type target struct {
	admin               *control.Follower
	route               config.Route
	namespacePath, path string // the latter is within the volume
	primary             string
	survey              failover.Survey
	directoryState
}

func findTarget(ctx context.Context, admin *control.Follower, namespacePath string) (_ *target, err error) {
	t := &target{admin: admin, namespacePath: path.Clean(namespacePath)}
	if t.route, t.path, err = admin.GetMap().FindVolumeAt(namespacePath); err != nil {
		return nil, err
	} else if t.route.IsReadOnly() {
		return nil, fmt.Errorf("volume %q is read-only", t.route.Name)
	}
	client := admin.NewClient()
	if err := client.CallAuthority(ctx, routeCheck, nil, nil); err != nil {
		return nil, fmt.Errorf("this needs a running authority of this release: %w", err)
	}
	t.survey = failover.TakeSurvey(ctx, client, t.route.ListMembers())
	if t.primary, _, err = t.survey.FindPrimary(t.route.Name); err != nil {
		return nil, err
	}
	return t, nil
}

func (t *target) call(ctx context.Context, server, route string, input, output any) error {
	return t.admin.NewClient().Call(ctx, t.admin.GetMap().GetEndpoint(server), route, input, output)
}

// callReplicas returns a warning for each server that is down.
func (t *target) callReplicas(ctx context.Context, route string, input any) (warnings []string, _ error) {
	for _, server := range t.route.ListMembers() {
		if err := t.survey.Errors[server]; err != nil {
			warnings = append(warnings, fmt.Sprintf("%s gets the limits when it returns: %v", server, err))
		} else if err := t.call(ctx, server, route, input, nil); err != nil {
			return nil, err
		}
	}
	return warnings, nil
}

// findQuota returns the index of the quota that the directory has or, failing that, of the one that was set at its path, or -1.
func (t *target) findQuota(quotas []config.Quota) int {
	if index := slices.IndexFunc(quotas, func(quota config.Quota) bool { return quota.ProjectID == t.ProjectID }); index >= 0 && t.ProjectID != t.ParentProjectID {
		return index
	}
	return slices.IndexFunc(quotas, func(quota config.Quota) bool { return quota.Path == t.path && quota.ProjectID != t.ParentProjectID })
}

func (t *target) changeRoute(ctx context.Context, edit func(route *config.Route, version uint64) error) error {
	return t.admin.ChangeMap(ctx, func(clusterMap *config.ClusterMap) error {
		route, exists := clusterMap.Volumes[t.route.Name]
		if !exists || route.ID != t.route.ID {
			return fmt.Errorf("volume %q was removed meanwhile", t.route.Name)
		}
		err := edit(&route, clusterMap.Version+1)
		clusterMap.Volumes[t.route.Name] = route
		return err
	})
}

func (t *target) assignProject(ctx context.Context, projectID uint32) (changedCount int, _ error) {
	input := assignRequest{t.route.Name, t.path, assignment{From: t.ProjectID, To: projectID}}
	if input.From == projectID { // An interrupted walk has left some files with the project above.
		input.From = t.ParentProjectID
	}
	for _, quota := range t.admin.GetMap().Volumes[t.route.Name].Quotas {
		input.Kept = append(input.Kept, quota.ProjectID)
	}
	ctx, cancel := context.WithTimeout(ctx, assignTimeout)
	defer cancel()
	if err := t.call(ctx, t.primary, routeAssign, input, &changedCount); err != nil {
		return 0, fmt.Errorf("only some files of %s have their project, until you repeat the command: %w", t.namespacePath, err)
	}
	return changedCount, nil
}

func (t *target) setCounted(ctx context.Context, projectID uint32, isCounted bool) error {
	return t.changeRoute(ctx, func(route *config.Route, _ uint64) error {
		if index := slices.IndexFunc(route.Quotas, func(quota config.Quota) bool { return quota.ProjectID == projectID }); index >= 0 {
			route.Quotas[index].IsCounted = isCounted
		}
		return nil
	})
}

// checkAssignment returns an error if the directory cannot get the project of the quota at index, which is -1 for a new one.
func (t *target) checkAssignment(index int) error {
	switch {
	case !t.Exists:
		return fmt.Errorf("%s is not a directory; give a path without symlinks", t.namespacePath)
	case t.ProjectID != 0 && t.ProjectID != t.ParentProjectID && t.ProjectID < config.FirstProjectID:
		return fmt.Errorf("%s has the project %d, which nelfs did not give it; keep using that, or remove it with `chattr -R -p 0 -P` and `nelfs volume rescan`", t.namespacePath, t.ProjectID)
	case t.MirrorProblem != "" && (index < 0 || t.route.Quotas[index].ProjectID != t.ProjectID || !t.route.Quotas[index].IsCounted):
		return errors.New(t.MirrorProblem)
	}
	return nil
}

// Set changes the limits of the directory at namespacePath, or those of each user of its volume. It
// returns once they apply, which for a new quota takes a walk of the directory. onAssign precedes that walk.
func Set(ctx context.Context, admin *control.Follower, namespacePath string, change Change, onAssign func()) (result Result, _ error) {
	t, err := findTarget(ctx, admin, namespacePath)
	if err != nil {
		return result, err
	}
	setsProject, setsUsers := change.Bytes != nil || change.Files != nil, change.EachUserBytes != nil || change.EachUserFiles != nil
	if setsUsers && t.path != "." {
		return result, fmt.Errorf("a user's limit counts the whole volume; give its path, %s", t.route.Path)
	}
	needsUsers := setsUsers && applyLimits(t.route.GetUserQuota(), change.EachUserBytes, change.EachUserFiles) != config.QuotaLimits{}
	if _, err := t.callReplicas(ctx, routeCheck, checkRequest{t.route.Name, setsProject, needsUsers}); err != nil {
		return result, err
	}
	if setsProject {
		if err := t.call(ctx, t.primary, routeInspect, inspectRequest{t.route.Name, t.path}, &t.directoryState); err != nil {
			return result, err
		} else if err := t.checkAssignment(t.findQuota(t.route.Quotas)); err != nil {
			return result, err
		}
	}
	var quota config.Quota
	if err := t.changeRoute(ctx, func(route *config.Route, version uint64) error {
		if setsUsers {
			route.UserQuota = new(applyLimits(route.GetUserQuota(), change.EachUserBytes, change.EachUserFiles))
		}
		if setsProject {
			index := t.findQuota(route.Quotas)
			if index < 0 {
				index, route.Quotas = len(route.Quotas), append(route.Quotas, config.Quota{ProjectID: config.FirstProjectID + uint32(version)})
			}
			quota = route.Quotas[index]
			for other := range route.Quotas { // The quotas inside a renamed directory have moved with it.
				if rest, isInside := strings.CutPrefix(route.Quotas[other].Path, quota.Path+"/"); isInside && quota.Path != "" {
					route.Quotas[other].Path = path.Join(t.path, rest)
				}
			}
			quota.Path, quota.QuotaLimits = t.path, applyLimits(quota.QuotaLimits, change.Bytes, change.Files)
			quota.IsCounted = quota.IsCounted && t.ProjectID == quota.ProjectID // or else this directory has replaced the counted one
			route.Quotas[index] = quota
		}
		return nil
	}); err != nil {
		return result, err
	}
	if result.Warnings, err = t.callReplicas(ctx, routeApply, t.route.Name); err != nil {
		return result, fmt.Errorf("the limits are saved, but do not apply yet: %w", err)
	}
	if setsProject && !quota.IsCounted {
		onAssign()
		if result.AssignedCount, err = t.assignProject(ctx, quota.ProjectID); err == nil {
			err = t.setCounted(ctx, quota.ProjectID, true)
		}
	}
	return result, err
}

// Clear removes the quota of the directory at namespacePath, whose files then count in the quota above it.
// For a volume's own path it also removes the limits of each user.
func Clear(ctx context.Context, admin *control.Follower, namespacePath string) (result Result, _ error) {
	t, err := findTarget(ctx, admin, namespacePath)
	if err != nil {
		return result, err
	} else if err := t.call(ctx, t.primary, routeInspect, inspectRequest{t.route.Name, t.path}, &t.directoryState); err != nil {
		return result, err
	}
	var projectID uint32
	if index := t.findQuota(t.route.Quotas); index >= 0 {
		projectID = t.route.Quotas[index].ProjectID
	} else if t.path != "." || t.route.UserQuota == nil {
		return result, fmt.Errorf("%s has no quota; see `nelfs quota report`", t.namespacePath)
	}
	if projectID != 0 && t.Exists {
		if t.MirrorProblem != "" {
			return result, fmt.Errorf("%s; meanwhile, `nelfs quota set --bytes none --files none` lifts the limits", t.MirrorProblem)
		}
		if err := t.setCounted(ctx, projectID, false); err != nil {
			return result, err
		}
		t.ProjectID = projectID // After an interrupted Set, only directories below it have that.
		if result.AssignedCount, err = t.assignProject(ctx, t.ParentProjectID); err != nil {
			return result, err
		}
	}
	if err := t.changeRoute(ctx, func(route *config.Route, _ uint64) error {
		if route.Quotas = slices.DeleteFunc(route.Quotas, func(quota config.Quota) bool { return quota.ProjectID == projectID }); t.path == "." {
			route.UserQuota = new(config.QuotaLimits)
		}
		return nil
	}); err != nil {
		return result, err
	}
	result.Warnings, err = t.callReplicas(ctx, routeApply, t.route.Name)
	return result, err
}
