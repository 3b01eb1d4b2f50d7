package volume

import (
	"errors"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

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
	base        *tree.File
	path        string
	directories []*knownDirectory
	last        entryName // the component after them
	lastEnd     int       // its end in path
}

func (v *Volume) findKnownPath(base *tree.File, path string, directories []*knownDirectory) knownPath {
	p := knownPath{base: base, path: path, directories: directories, last: entryName{parent: base.ID}}
	for rest := path; ; {
		var hasMore bool
		p.last.name, rest, hasMore = strings.Cut(rest, "/")
		p.lastEnd += len(p.last.name)
		if !hasMore {
			return p
		}
		known := v.directories.find(p.last)
		if known == nil {
			return p
		}
		p.directories, p.last.parent, p.lastEnd = append(p.directories, known), known.id, p.lastEnd+1
	}
}

func (p *knownPath) isCurrent() bool {
	return !slices.ContainsFunc(p.directories, func(known *knownDirectory) bool { return known.isStale.Load() })
}

// readKnownPath executes a lookup, access or open on a thread that has the
// user's credentials, if at most its last component is outside the cache.
func (v *Volume) readKnownPath(call *Call, base *tree.File) error {
	var storage [16]*knownDirectory
	p := v.findKnownPath(base, call.Request.Target.Path, storage[:0])
	if checkName(p.last.name) != nil {
		return errUnknownPath
	}
	entries, err := v.describeDirectories(&p)
	if err != nil {
		return errUnknownPath
	}
	nameLock := makeNameLock(p.last.parent, p.last.name, keylock.Read)
	v.keys.Lock(nameLock)
	defer v.keys.Unlock(nameLock)
	file, err := v.tree.FindByPath(base, p.path[:p.lastEnd])
	if errors.Is(err, unix.ENOENT) && p.isCurrent() {
		call.Reply.Entries = entries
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
	checkErr := v.inspectTarget(call, &file, false)
	if !p.isCurrent() {
		return errUnknownPath
	}
	call.Reply.Entries = entries
	if err := call.addEntry(&file); err != nil {
		return err
	}
	if checkErr == nil && call.Request.Op == protocol.OpOpen {
		call.issueHandle(file.ID, call.user.Granted)
	}
	return checkErr
}

// describeDirectories returns the entries of the known directories, with room for one more.
func (v *Volume) describeDirectories(p *knownPath) ([]protocol.Entry, error) {
	entries := make([]protocol.Entry, 0, len(p.directories)+1)
	end := -1
	for _, known := range p.directories {
		end += 1 + strings.IndexByte(p.path[end+1:], '/')
		version, attributes := v.directories.getVersion(known.id.Inode).Load(), known.attributes.Load()
		if attributes == nil || attributes.version != version {
			directory := tree.File{FD: p.base.FD, Path: p.path[:end]}
			if err := directory.Stat(); err != nil || !p.isCurrent() {
				return nil, errUnknownPath
			}
			attributes = &versionedAttributes{directory.Attributes, version}
			known.attributes.Store(attributes)
		}
		entries = append(entries, makeEntry(known.id, attributes.Attributes))
	}
	return entries, nil
}
