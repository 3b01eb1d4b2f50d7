// Package quota gives each replica's file system the limits that the cluster map has for its volume, and
// assigns directories to projects. The kernel counts and enforces. docs/guide/quotas.md is the manual.
//
// Lock order: replica.mu, then Keeper.mu. Keeper.mu is never held during I/O.
package quota

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/cluster/control"
	"nelmark.example/nelfs/internal/mirror/failover"
	"nelmark.example/nelfs/internal/ops/doctor"
	"nelmark.example/nelfs/internal/server"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/sys/diskquota"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// applyInterval is how soon a disk that was mounted late, or replaced, gets its limits.
	applyInterval = 10 * time.Second
	// appliedName is the file in a state directory that has appliedRules.
	appliedName = "quotas"
)

// Options configure a Keeper.
type Options struct {
	Name     string // of this server
	Settings *config.Server
	Control  *control.Server
	Server   *server.Server
	Logger   *slog.Logger
}

// Keeper keeps the limits of one server's disks equal to the map.
type Keeper struct {
	options Options
	mirrors *failover.Manager
	wake    chan struct{}

	mu       sync.Mutex
	replicas map[string]*replica // by volume; one that has left stays, with empty rules
	problems map[string]error    // of each volume's latest apply
}

// rules are what the map says about one replica. They are replaced whole.
type rules struct {
	config.ServerVolume
	projects      []config.Quota
	eachUser      config.QuotaLimits
	hasLeft       bool     // the volume is no longer on this server
	preparedUsers sync.Map // the uids that have eachUser
}

func (r *rules) isEmpty() bool { return len(r.projects) == 0 && r.eachUser == config.QuotaLimits{} }

// appliedRules say which limits the disk may have, so that those are removed even if the map changes while the server is down.
type appliedRules struct {
	ProjectIDs   []uint32
	HasUserQuota bool
}

// replica implements volume.Quotas.
type replica struct {
	rules atomic.Pointer[rules]

	mu           sync.Mutex // held while limits are set, and guards appliedEmpty
	appliedEmpty *rules     // empty rules that have been applied, and so need no further I/O
}

// NewKeeper returns a Keeper without volumes.
func NewKeeper(options Options) *Keeper {
	return &Keeper{options: options, wake: make(chan struct{}, 1), replicas: map[string]*replica{}, problems: map[string]error{}}
}

// Start adds the routes, and applies the limits of each Configure until ctx ends. mirrors runs the volumes.
func (k *Keeper) Start(ctx context.Context, mirrors *failover.Manager) {
	if k.mirrors = mirrors; k.options.Control.Follower != nil {
		k.registerRoutes()
		go k.run(ctx)
	}
}

// GetQuotas returns the volume.Options.Quotas of a volume that Configure has had.
func (k *Keeper) GetQuotas(name string) volume.Quotas {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.replicas[name]
}

// Configure applies a new map in the background, since a disk may be frozen. It precedes the start of a new volume.
func (k *Keeper) Configure(clusterMap config.ClusterMap) {
	volumes := k.options.Settings.ListVolumes(k.options.Name, clusterMap)
	k.mu.Lock()
	defer k.mu.Unlock()
	for name, current := range k.replicas {
		if _, exists := volumes[name]; !exists && !current.rules.Load().hasLeft {
			current.rules.Store(&rules{ServerVolume: current.rules.Load().ServerVolume, hasLeft: true})
		}
	}
	for name, settings := range volumes {
		if k.replicas[name] == nil {
			k.replicas[name] = new(replica)
		}
		next := &rules{ServerVolume: settings, projects: clusterMap.Volumes[name].Quotas, eachUser: clusterMap.Volumes[name].GetUserQuota()}
		if r := k.replicas[name].rules.Load(); r == nil || r.hasLeft || r.ServerVolume != settings || r.eachUser != next.eachUser || !slices.Equal(r.projects, next.projects) {
			k.replicas[name].rules.Store(next)
		}
	}
	select {
	case k.wake <- struct{}{}:
	default:
	}
}

func (k *Keeper) listReplicas() map[string]*replica {
	k.mu.Lock()
	defer k.mu.Unlock()
	return maps.Clone(k.replicas)
}

func (k *Keeper) findRules(name string) (*rules, error) {
	if found := k.listReplicas()[name]; found != nil && !found.rules.Load().hasLeft {
		return found.rules.Load(), nil
	}
	return nil, fmt.Errorf("this server has no replica of volume %q", name)
}

func (k *Keeper) run(ctx context.Context) {
	var timer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-k.wake:
		case <-timer:
		}
		timer = nil
		for name, current := range k.listReplicas() {
			if err := k.apply(name); err != nil || !current.rules.Load().isEmpty() {
				timer = time.After(applyInterval)
			}
		}
	}
}

// apply returns once the named volume's disk durably has its limits, or why they do not apply as the map says.
func (k *Keeper) apply(name string) error {
	target := k.listReplicas()[name]
	if target == nil {
		return fmt.Errorf("this server has no replica of volume %q", name)
	}
	current := target.rules.Load()
	err := target.applyRules()
	if err == nil && !current.isEmpty() {
		err = k.checkDisk(name, current.ExportDirectory, len(current.projects) > 0, current.eachUser != config.QuotaLimits{})
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	if err != nil && fmt.Sprint(k.problems[name]) != err.Error() {
		k.options.Logger.Warn("the quotas of a volume do not apply as the map says", "volume", name, "error", err, "remedy", findingRemedy)
	}
	k.problems[name] = err
	return err
}

const findingRemedy = "repair that, or remove the quota with `nelfs quota clear`"

// ListFindings returns what `nelfs status` shows of this server's quotas.
func (k *Keeper) ListFindings() (findings []doctor.Finding) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(k.problems)) {
		if err := k.problems[name]; err != nil {
			findings = append(findings, doctor.Finding{Level: doctor.Warning, Check: "quotas", Detail: fmt.Sprintf("the quotas of %s: %v", name, err), Remedy: findingRemedy})
		}
	}
	return findings
}

// checkDisk returns an error unless the file system of directory enforces the needed kinds, and a user's limit would concern only the named volume.
func (k *Keeper) checkDisk(name, directory string, needsProjects, needsUsers bool) error {
	if err := CheckFileSystem(directory, needsProjects, needsUsers); err != nil || !needsUsers {
		return err
	}
	var own, other unix.Stat_t
	for otherName, current := range k.listReplicas() {
		r := current.rules.Load()
		if otherName != name && !r.hasLeft && unix.Stat(directory, &own) == nil && unix.Stat(r.ExportDirectory, &other) == nil && own.Dev == other.Dev {
			return fmt.Errorf("a user's limit counts the whole file system, which %s shares with volume %q; move one of the two, or give each user's directory a quota", directory, otherName)
		}
	}
	return nil
}

// CheckFileSystem returns an error with the remedy unless the file system of directory enforces the needed kinds of quota.
func CheckFileSystem(directory string, needsProjects, needsUsers bool) error {
	if !needsProjects && !needsUsers {
		return nil
	}
	root, err := os.Open(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	var status unix.Statfs_t
	if err := unix.Fstatfs(int(root.Fd()), &status); err != nil {
		return &os.PathError{Op: "statfs", Path: directory, Err: err}
	}
	kind, option := "project", "prjquota"
	if flags := diskquota.GetEnforced(int(root.Fd())); !needsProjects || flags&diskquota.Project.GetEnforcementFlag() != 0 {
		if kind, option = "user", "usrquota"; !needsUsers || flags&diskquota.User.GetEnforcementFlag() != 0 {
			return nil
		}
	}
	remedy := "move the volume to ext4 or XFS"
	switch status.Type {
	case unix.XFS_SUPER_MAGIC:
		remedy = fmt.Sprintf("stop the server, unmount the file system, and mount it with the option %s, on a kernel with CONFIG_XFS_QUOTA", option)
	case unix.EXT4_SUPER_MAGIC:
		remedy = fmt.Sprintf("stop the server, unmount the file system, run `tune2fs -O project -Q usrquota,prjquota DEVICE`, and mount it with the option %s, on a kernel with CONFIG_QFMT_V2", option)
	}
	return fmt.Errorf("the file system of %s enforces no %s quotas; %s", directory, kind, remedy)
}

// applyRules syncs outside mu, for which the first call of each user waits.
func (r *replica) applyRules() error {
	current, isChanged, err := r.setAllLimits()
	if err != nil || !isChanged {
		return err
	}
	root, err := os.Open(current.ExportDirectory)
	if err != nil {
		return err
	}
	defer root.Close()
	return os.NewSyscallError("syncfs", unix.Syncfs(int(root.Fd())))
}

func (r *replica) setAllLimits() (current *rules, isChanged bool, _ error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if current = r.rules.Load(); current == r.appliedEmpty {
		return current, false, nil
	}
	var previous, next appliedRules
	path := filepath.Join(current.StateDirectory, appliedName)
	text, err := os.ReadFile(path)
	if current.isEmpty() && err != nil { // A failed disk is reported elsewhere.
		r.appliedEmpty = current
		return current, false, nil
	} else if err == nil {
		err = json.Unmarshal(text, &previous)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return current, false, fmt.Errorf("read %s: %w", path, err)
	}
	root, err := os.Open(current.ExportDirectory)
	if err != nil {
		return current, false, err
	}
	defer root.Close()
	limits := map[uint32]config.QuotaLimits{}
	for _, id := range previous.ProjectIDs {
		limits[id] = config.QuotaLimits{}
	}
	for _, project := range current.projects {
		limits[project.ProjectID], next.ProjectIDs = project.QuotaLimits, append(next.ProjectIDs, project.ProjectID)
	}
	next.HasUserQuota = current.eachUser != config.QuotaLimits{}
	isChanged, err = setLimits(root, limits, current.eachUser, previous.HasUserQuota || next.HasUserQuota)
	if err != nil && !current.isEmpty() { // A disk that has lost its quotas needs no removal of limits.
		return current, isChanged, errors.Join(CheckFileSystem(current.ExportDirectory, len(limits) > 0, next.HasUserQuota), err)
	}
	if current.isEmpty() {
		r.appliedEmpty = current
		return current, isChanged, os.Remove(path)
	} else if nextText, _ := json.Marshal(next); !slices.Equal(text, nextText) { // Those types always encode.
		return current, isChanged, config.ReplaceFile(path, nextText, 0o600)
	}
	return current, isChanged, nil
}

// setLimits sets those of the projects and, if setsUsers, of each user that the file system knows.
func setLimits(root *os.File, projects map[uint32]config.QuotaLimits, eachUser config.QuotaLimits, setsUsers bool) (isChanged bool, errs error) {
	fd := int(root.Fd())
	update := func(kind diskquota.Kind, entry diskquota.Entry, limits config.QuotaLimits) (err error) {
		if entry.SizeLimit != limits.Bytes || entry.FileLimit != limits.Files {
			isChanged, err = true, diskquota.SetLimits(fd, kind, entry.ID, limits.Bytes, limits.Files)
		}
		return err
	}
	for id, limits := range projects {
		entry, err := diskquota.Read(fd, diskquota.Project, id)
		if err == nil {
			err = update(diskquota.Project, entry, limits)
		}
		if err != nil {
			errs = fmt.Errorf("set the limits of project %d: %w", id, err)
			break
		}
	}
	if !setsUsers {
		return isChanged, errs
	}
	users, err := diskquota.List(fd, diskquota.User)
	for _, user := range users {
		if user.ID != 0 && err == nil {
			err = update(diskquota.User, user, eachUser)
		}
	}
	if err != nil {
		errs = errors.Join(errs, fmt.Errorf("set the users' limits: %w", err))
	}
	return isChanged, errs
}

// HasProjects implements volume.Quotas.
func (r *replica) HasProjects() bool { return len(r.rules.Load().projects) > 0 }

// PrepareUser implements volume.Quotas. ext4 has no default limit for a user that it does not know yet.
func (r *replica) PrepareUser(uid uint32) {
	current := r.rules.Load()
	if current.eachUser == (config.QuotaLimits{}) {
		return
	} else if uid == 0 { // Root has no limit, unless it is squashed.
		uid = protocol.AnonymousID
	}
	if _, isPrepared := current.preparedUsers.Load(uid); isPrepared {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	current = r.rules.Load()
	defer current.preparedUsers.Store(uid, nil)
	if root, err := os.Open(current.ExportDirectory); err == nil { // The next apply reports an error, and repeats this.
		defer root.Close()
		_ = diskquota.SetLimits(int(root.Fd()), diskquota.User, uid, current.eachUser.Bytes, current.eachUser.Files)
	}
}
