package volume

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/identity"
	"nelmark.example/nelfs/internal/keylock"
	"nelmark.example/nelfs/internal/protocol"
	"nelmark.example/nelfs/internal/tree"
)

// errUnknownPath leaves a call to the general walk. Nothing was granted.
var errUnknownPath = errors.New("the path needs a walk")

// knownPath is the leading directories of a path that the cache has.
//
// The general walk opens every component, which costs four system calls each
// and contends for the descriptor table. Here the kernel resolves the whole
// path at once, as the user. That is confined only while each directory is
// still at its name, so every result is discarded unless isCurrent afterwards.
type knownPath struct {
	cache       *directoryCache
	stamps      *stampOrder
	base        *tree.File
	path        string
	directories []*knownDirectory
	last        entryName // the component after them
	lastEnd     int       // its end in path

	entries []protocol.Entry // of directories
	// For a user with many groups: those that the checks can ask for, which
	// holds until cache.groupChanges.started moves on from groupChangeCount.
	selectsGroups    bool
	groups           []uint32
	groupChangeCount uint64
}

func (p *knownPath) findDirectories() {
	p.last.parent = p.base.ID
	for rest := p.path; ; {
		var hasMore bool
		p.last.name, rest, hasMore = strings.Cut(rest, "/")
		p.lastEnd += len(p.last.name)
		if !hasMore {
			return
		}
		known := p.cache.find(p.last)
		if known == nil {
			return
		}
		p.directories, p.last.parent, p.lastEnd = append(p.directories, known), known.id, p.lastEnd+1
	}
}

func (p *knownPath) isCurrent() bool {
	return (!p.selectsGroups || p.cache.groupChanges.started.Load() == p.groupChangeCount) &&
		!slices.ContainsFunc(p.directories, func(known *knownDirectory) bool { return known.isStale.Load() })
}

// describeDirectories fills entries, with room for one more, and groups.
func (p *knownPath) describeDirectories() (err error) {
	if p.selectsGroups {
		p.groupChangeCount = p.cache.groupChanges.finished.Load() // less than started during a change
		if err = p.base.Stat(); err == nil {
			p.groups, err = appendFileGroups(nil, p.base)
		}
	}
	p.entries = slices.Grow(p.entries, len(p.directories)+1)
	for index, end := 0, -1; index < len(p.directories) && err == nil; index++ {
		end += 1 + strings.IndexByte(p.path[end+1:], '/')
		known := p.directories[index]
		version, described := p.cache.getVersion(known.id.Inode).Load(), known.description.Load()
		if described == nil || described.version != version || p.selectsGroups && described.groups == nil {
			if described, err = p.describeDirectory(known.id, p.path[:end], version); err != nil {
				return err
			}
			known.description.Store(described)
		}
		if p.entries = append(p.entries, makeEntry(known.id, described.attributes)); p.selectsGroups {
			p.groups = append(p.groups, described.groups...)
		}
	}
	return err
}

func (p *knownPath) describeDirectory(id protocol.FileID, path string, version uint64) (*directoryDescription, error) {
	directory := tree.File{FD: p.base.FD, Path: path, ID: id}
	err := p.stamps.stat(&directory)
	described := &directoryDescription{version: version, attributes: directory.Attributes}
	if err == nil && p.selectsGroups {
		described.groups, err = appendFileGroups(nil, &directory)
	}
	if err != nil || !p.isCurrent() {
		return nil, errUnknownPath
	}
	return described, nil
}

// readKnownPath executes a lookup, access or open, if at most the last
// component of its path is outside the cache.
func (v *Volume) readKnownPath(call *Call, base *tree.File) error {
	if op := call.Request.Op; op != protocol.OpLookup && op != protocol.OpAccess && op != protocol.OpOpen {
		return errUnknownPath
	}
	if err := call.resolveUser(); err != nil {
		return err
	}
	user := call.user.Granted
	var storage [16]*knownDirectory
	p := &knownPath{cache: &v.directories, stamps: &v.stampOrder, base: base, path: call.Request.Target.Path, directories: storage[:0], entries: call.entryStorage, selectsGroups: hasManyGroups(&user)}
	if p.findDirectories(); call.user.Claimed != nil || checkName(p.last.name) != nil || p.describeDirectories() != nil {
		return errUnknownPath
	}
	if p.selectsGroups { // the last file's groups are known only between the two checks
		return v.readLastComponent(call, p, func(check func() error) error { return identity.RunAs(selectGroups(user, p.groups), check) })
	}
	return identity.RunAs(user, func() error {
		return v.readLastComponent(call, p, func(check func() error) error { return check() })
	})
}

// readLastComponent makes each check through runAsUser.
func (v *Volume) readLastComponent(call *Call, p *knownPath, runAsUser func(check func() error) error) error {
	nameLock := makeNameLock(p.last.parent, p.last.name, keylock.Read)
	v.keys.Lock(nameLock)
	defer v.keys.Unlock(nameLock)
	var file tree.File
	err := runAsUser(func() (err error) {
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

	inodeLock, err := v.lockInode(call, file.ID, keylock.Read)
	if err != nil {
		return err
	}
	defer v.keys.Unlock(inodeLock)
	if v.stat(&file) != nil || file.Attributes.GetType() == unix.S_IFLNK {
		return errUnknownPath
	}
	var checkErr error
	if call.Request.Op != protocol.OpLookup {
		if p.selectsGroups {
			p.groups, err = appendFileGroups(p.groups, &file)
		}
		checkErr = runAsUser(func() error { return v.inspectTarget(call, &file, false) })
	}
	if err != nil || !p.isCurrent() {
		return errUnknownPath
	}
	call.Reply.Entries = p.entries
	if err := call.addEntry(&file); err != nil {
		return err
	}
	if checkErr == nil && call.Request.Op == protocol.OpOpen {
		call.issueHandle(file.ID, call.user.Granted)
	}
	return checkErr
}
