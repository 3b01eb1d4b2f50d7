package volume

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/treewatch"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// errUnknownPath leaves a call to the general walk. Nothing was granted.
var errUnknownPath = errors.New("the path needs a walk")

// knownPath is the leading directories of a path that the cache has.
//
// The general walk opens every component, which costs four system calls each
// and contends for the descriptor table. Here the kernel resolves the whole
// path at once, as the user. That is confined only while each directory is
// still at its name, so every result is discarded unless IsCurrent afterwards.
type knownPath struct {
	cache       *directoryCache
	stamps      *visibility.DirectoryStamps
	base        *tree.File
	path        string
	generation  uint64 // of the volume's watch
	directories []*knownDirectory
	last        record.EntryName // the component after them
	lastEnd     int              // its end in path

	entries []protocol.Entry // of directories
	// For a user with many groups or a dropped one: those that the checks can ask for,
	// which holds until cache.groupChanges.started moves on from groupChangeCount.
	selectsGroups    bool
	groups           []uint32
	groupChangeCount uint64
}

func (p *knownPath) findDirectories(watch *treewatch.Watch) {
	if p.selectsGroups || strings.Contains(p.path, "/") {
		p.generation = watch.Refresh()
	}
	p.last.Parent = p.base.ID
	for rest := p.path; ; {
		var hasMore bool
		p.last.Name, rest, hasMore = strings.Cut(rest, "/")
		p.lastEnd += len(p.last.Name)
		if !hasMore || p.last.Name == "" {
			return
		}
		known := p.cache.find(p.last, p.generation)
		if known == nil {
			return
		}
		p.directories, p.last.Parent, p.lastEnd = append(p.directories, known), known.id, p.lastEnd+1
	}
}

func (p *knownPath) isCurrent() bool {
	return (!p.selectsGroups || p.cache.groupChanges.started.Load() == p.groupChangeCount) &&
		!slices.ContainsFunc(p.directories, func(known *knownDirectory) bool { return known.isStale.Load() })
}

// describeDirectories fills entries, with room for one more, and groups.
func (p *knownPath) describeDirectories() error {
	if p.selectsGroups {
		p.groupChangeCount = p.cache.groupChanges.finished.Load() // less than started during a change
		// No valid path has an empty component, so that name stands for the directory itself.
		described, err := p.describeDirectory(p.cache.add(record.EntryName{Parent: p.base.ID}, p.base, p.generation), "")
		if err != nil {
			return err
		}
		p.groups = append(p.groups, described.groups...)
	}
	p.entries = slices.Grow(p.entries, len(p.directories)+1)
	for index, end := 0, -1; index < len(p.directories); index++ {
		end += 1 + strings.IndexByte(p.path[end+1:], '/')
		known := p.directories[index]
		described, err := p.describeDirectory(known, p.path[:end])
		if err != nil {
			return err
		}
		if p.entries = append(p.entries, fscall.MakeEntry(known.id, described.attributes)); p.selectsGroups {
			p.groups = append(p.groups, described.groups...)
		}
	}
	return nil
}

// describeDirectory reads the directory at path again if its description is out of date.
func (p *knownPath) describeDirectory(known *knownDirectory, path string) (*directoryDescription, error) {
	version, described := p.cache.getVersion(known.id.Inode).Load(), known.description.Load()
	if described != nil && described.version == version && (!p.selectsGroups || described.groups != nil) {
		return described, nil
	}
	directory := tree.File{FD: p.base.FD, Path: path, ID: known.id}
	err := p.stamps.Stat(&directory)
	described = &directoryDescription{version: version, attributes: directory.Attributes}
	if err == nil && p.selectsGroups {
		described.groups, err = fscall.AppendFileGroups(nil, &directory)
	}
	if err != nil || !p.isCurrent() {
		return nil, errUnknownPath
	}
	known.description.Store(described)
	return described, nil
}

// runAsUser runs a check on the files whose groups p has. It gives errUnknownPath
// if an ID that the database dropped could change the verdict.
func (p *knownPath) runAsUser(call *fscall.Call, check func() error) error {
	user := call.User.Granted
	switch {
	case !fscall.HasSameVerdicts(call.User, p.groups):
		return errUnknownPath
	case fscall.HasManyGroups(&user):
		return call.Thread.RunAs(fscall.SelectGroups(user, p.groups), check)
	}
	return check() // readKnownPath has set the credentials
}

// openKnownPrefix searches the leading components of path that the cache has with
// the thread's credentials, and opens the last of them. It returns nil and the
// whole path if there are none, or after any error, which the general walk then reports.
func (v *Volume) openKnownPrefix(base *tree.File, path string) (directory *tree.File, rest string) {
	if strings.HasSuffix(path, "/") {
		return nil, path
	}
	var storage [16]*knownDirectory
	p := knownPath{cache: &v.directories, base: base, path: path + "/", directories: storage[:0]}
	p.findDirectories(v.watch)
	if len(p.directories) == 0 {
		return nil, path
	}
	end := p.lastEnd - len(p.last.Name) - 1
	found, err := v.tree.FindByPath(base, path[:end])
	if err != nil || found.ID != p.last.Parent {
		return nil, path
	}
	directory, err = v.tree.OpenShared(found.ID, unix.O_PATH)
	if err != nil || !p.isCurrent() {
		directory.Close()
		return nil, path
	}
	return directory, strings.TrimPrefix(path[end:], "/")
}

// readKnownPath executes a lookup, access or open, if at most the last
// component of its path is outside the cache.
func (v *Volume) readKnownPath(call *fscall.Call, base *tree.File) error {
	if op := call.Request.Op; op != protocol.OpLookup && op != protocol.OpAccess && op != protocol.OpOpen {
		return errUnknownPath
	}
	if err := call.LoadUser(); err != nil {
		return err
	}
	user := call.User.Granted
	var storage [16]*knownDirectory
	p := &knownPath{cache: &v.directories, stamps: &v.view.Stamps, base: base, path: call.Request.Target.Path, directories: storage[:0], entries: call.EntryStorage}
	p.selectsGroups = fscall.HasManyGroups(&user) || call.User.Claimed != nil
	p.findDirectories(v.watch)
	if checkName(p.last.Name) != nil || p.describeDirectories() != nil {
		return errUnknownPath
	}
	if fscall.HasManyGroups(&user) { // the last file's groups are known only between the two checks
		return v.readLastComponent(call, p)
	}
	return call.Thread.RunAs(user, func() error { return v.readLastComponent(call, p) })
}

func (v *Volume) readLastComponent(call *fscall.Call, p *knownPath) error {
	nameLock := lockorder.MakeNameLock(p.last.Parent, p.last.Name, keylock.Read)
	v.keys.Lock(nameLock)
	defer v.keys.Unlock(nameLock)
	var file tree.File
	err := p.runAsUser(call, func() (err error) {
		file, err = v.tree.FindByPath(p.base, p.path[:p.lastEnd])
		return err
	})
	if errors.Is(err, unix.ENOENT) && p.isCurrent() {
		call.Reply.Entries = p.entries
		return err
	}
	if err != nil || p.lastEnd < len(p.path) || !p.isCurrent() {
		return errUnknownPath
	}

	inodeLock, err := v.view.LockForWalk(call, file.ID)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(inodeLock)
	if v.view.Stat(&file) != nil || file.Attributes.GetType() == unix.S_IFLNK {
		return errUnknownPath
	}
	var checkErr error
	if call.Request.Op != protocol.OpLookup {
		if p.selectsGroups && file.Attributes.UID != call.User.Granted.UID { // no group matters to an owner
			p.groups, err = fscall.AppendFileGroups(p.groups, &file)
		}
		checkErr = p.runAsUser(call, func() error { return v.inspectTarget(call, &file, false) })
	}
	if err != nil || errors.Is(checkErr, errUnknownPath) || !p.isCurrent() {
		return errUnknownPath
	}
	call.Reply.Entries = p.entries
	if err := call.AddEntry(&file); err != nil {
		return err
	}
	if checkErr == nil && call.Request.Op == protocol.OpOpen {
		v.issueHandle(call, file.ID, file.Attributes.IsDirectory(), call.User.Granted)
	}
	return checkErr
}
