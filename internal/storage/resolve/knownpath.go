package resolve

import (
	"errors"
	"slices"
	"strings"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/visibility"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// ErrUnknownPath leaves a call to the general walk. Nothing was granted.
var ErrUnknownPath = errors.New("the path needs a walk")

// KnownPath is the leading directories of a path that the cache has.
//
// The general walk opens every component, which costs four system calls each
// and contends for the descriptor table. Here the kernel resolves the whole
// path at once, as the user. That is confined only while each directory is
// still at its name, so every result is discarded unless IsCurrent afterwards.
type KnownPath struct {
	cache       *DirectoryCache
	stamps      *visibility.DirectoryStamps
	Base        *tree.File
	path        string
	generation  uint64 // of the volume's watch
	directories []*knownDirectory
	Last        record.EntryName // the component after them
	lastEnd     int              // its end in path

	Entries []protocol.Entry // of directories
	// For a user with many groups or a dropped one: those that the checks can ask for,
	// which holds until cache.groupChanges.started moves on from groupChangeCount.
	selectsGroups    bool
	groups           []uint32
	groupChangeCount uint64
}

// PathStorage has room for the directories of a KnownPath of ordinary depth, so that those need no allocation.
type PathStorage [16]*knownDirectory

// FindKnownPath returns the cached directories of the call's path below base, with their attributes. The call's User
// must be loaded. The only error is ErrUnknownPath.
func (r *Resolver) FindKnownPath(call *fscall.Call, base *tree.File, storage *PathStorage) (KnownPath, error) {
	p := KnownPath{cache: &r.Directories, stamps: &r.View.Stamps, Base: base, path: call.Request.Target.Path, directories: storage[:0], Entries: call.EntryStorage}
	p.selectsGroups = fscall.HasManyGroups(&call.User.Granted) || call.User.Claimed != nil
	if p.selectsGroups || strings.Contains(p.path, "/") {
		p.generation = r.Watch.Refresh()
	}
	p.findCachedDirectories()
	if CheckName(p.Last.Name) != nil || p.describeDirectories() != nil {
		return KnownPath{}, ErrUnknownPath
	}
	return p, nil
}

// TryFindKnownPath is FindKnownPath for a path whose cached directories have their attributes, and for a thread
// that has all of the user's groups. It makes no system call. generation is a current one of the watch. Entries is appended to entries.
func (r *Resolver) TryFindKnownPath(base *tree.File, path string, generation uint64, storage *PathStorage, entries []protocol.Entry) (KnownPath, bool) {
	p := KnownPath{cache: &r.Directories, Base: base, path: path, generation: generation, directories: storage[:0], Entries: entries}
	p.findCachedDirectories()
	if CheckName(p.Last.Name) != nil {
		return p, false
	}
	for _, known := range p.directories {
		described := known.description.Load()
		if described == nil || described.version != p.cache.ReadVersion(known.id.Inode) {
			return p, false
		}
		p.Entries = slices.Grow(p.Entries, 1)[:len(p.Entries)+1]
		described.attributes.FillEntry(&p.Entries[len(p.Entries)-1], known.id)
	}
	return p, true
}

func (p *KnownPath) findCachedDirectories() {
	p.Last.Parent = p.Base.ID
	for rest := p.path; ; {
		var hasMore bool
		p.Last.Name, rest, hasMore = strings.Cut(rest, "/")
		p.lastEnd += len(p.Last.Name)
		if !hasMore || p.Last.Name == "" {
			return
		}
		known := p.cache.find(p.Last, p.generation)
		if known == nil {
			return
		}
		p.directories, p.Last.Parent, p.lastEnd = append(p.directories, known), known.id, p.lastEnd+1
	}
}

// IsCurrent reports whether each directory is still at its name, and the selected groups still apply.
func (p *KnownPath) IsCurrent() bool {
	return (!p.selectsGroups || p.cache.groupChanges.started.Load() == p.groupChangeCount) &&
		!slices.ContainsFunc(p.directories, func(known *knownDirectory) bool { return known.isStale.Load() })
}

// describeDirectories fills entries, with room for one more, and groups.
func (p *KnownPath) describeDirectories() error {
	if p.selectsGroups {
		p.groupChangeCount = p.cache.groupChanges.finished.Load() // less than started during a change
		// No valid path has an empty component, so that name stands for the directory itself.
		described, err := p.describeDirectory(p.cache.add(record.EntryName{Parent: p.Base.ID}, p.Base, p.generation), "")
		if err != nil {
			return err
		}
		p.groups = append(p.groups, described.groups...)
	}
	p.Entries = slices.Grow(p.Entries, len(p.directories)+1)
	for index, end := 0, -1; index < len(p.directories); index++ {
		end += 1 + strings.IndexByte(p.path[end+1:], '/')
		known := p.directories[index]
		described, err := p.describeDirectory(known, p.path[:end])
		if err != nil {
			return err
		}
		if p.Entries = append(p.Entries, fscall.MakeEntry(known.id, described.attributes.GetAttributes())); p.selectsGroups {
			p.groups = append(p.groups, described.groups...)
		}
	}
	return nil
}

// describeDirectory reads the directory at path again if its description is out of date.
func (p *KnownPath) describeDirectory(known *knownDirectory, path string) (*directoryDescription, error) {
	version, described := p.cache.ReadVersion(known.id.Inode), known.description.Load()
	if described != nil && described.version == version && (!p.selectsGroups || described.groups != nil) {
		return described, nil
	}
	directory := tree.File{FD: p.Base.FD, Path: path, ID: known.id}
	err := p.stamps.Stat(&directory)
	described = &directoryDescription{version: version, attributes: protocol.EncodeAttributes(directory.Attributes)}
	if err == nil && p.selectsGroups {
		described.groups, err = fscall.AppendFileGroups(nil, &directory)
	}
	if err != nil || !p.IsCurrent() {
		return nil, ErrUnknownPath
	}
	known.description.Store(described)
	return described, nil
}

// RunAsUser runs a check on the files whose groups p has. It gives ErrUnknownPath
// if an ID that the database dropped could change the verdict.
func (p *KnownPath) RunAsUser(call *fscall.Call, check func() error) error {
	user := call.User.Granted
	switch {
	case !fscall.HasSameVerdicts(call.User, p.groups):
		return ErrUnknownPath
	case fscall.HasManyGroups(&user):
		return identity.RunAs(fscall.SelectGroups(user, p.groups), check)
	}
	return check() // the caller has set the credentials
}

// prefixesPerRefresh keeps the events of the server's own mutations from overflowing the watch's queue.
const prefixesPerRefresh = 128

// openKnownPrefix searches the leading components of path that the cache has with
// the thread's credentials, and opens the last of them. It returns nil and the
// whole path if there are none, or after any error, which the general walk then reports.
// The kernel's walk confines itself, so a foreign change that the cache has missed only gives another ID, or an error.
func (r *Resolver) openKnownPrefix(base *tree.File, path string) (directory *tree.File, rest string) {
	if strings.HasSuffix(path, "/") {
		return nil, path
	}
	var storage PathStorage
	p := KnownPath{cache: &r.Directories, Base: base, path: path + "/", directories: storage[:0]}
	if r.prefixCount.Add(1)%prefixesPerRefresh == 0 {
		r.Watch.Refresh()
	}
	p.generation = r.Watch.GetGeneration()
	if p.findCachedDirectories(); len(p.directories) == 0 {
		return nil, path
	}
	end := p.lastEnd - len(p.Last.Name) - 1
	directory, err := r.Tree.OpenDescendant(base, path[:end])
	if err != nil || directory.ID != p.Last.Parent || !p.IsCurrent() {
		directory.Close()
		return nil, path
	}
	return directory, strings.TrimPrefix(path[end:], "/")
}

// GetPathToLast returns the path from Base to Last.
func (p *KnownPath) GetPathToLast() string { return p.path[:p.lastEnd] }

// IsComplete reports whether Last is the final component of the path.
func (p *KnownPath) IsComplete() bool { return p.lastEnd >= len(p.path) }

// AddGroups adds the groups of file, whose attributes are current, to those that RunAsUser selects.
func (p *KnownPath) AddGroups(call *fscall.Call, file *tree.File) (err error) {
	if p.selectsGroups && file.Attributes.UID != call.User.Granted.UID { // no group matters to an owner
		p.groups, err = fscall.AppendFileGroups(p.groups, file)
	}
	return err
}
