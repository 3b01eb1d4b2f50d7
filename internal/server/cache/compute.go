package cache

import (
	"cmp"
	"math"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/server/auth"
	"nelmark.example/nelfs/internal/server/cache/permission"
	"nelmark.example/nelfs/internal/server/cache/store"
	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/sys/monotime"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A cache computes only successes, the ENOENT of an absent name, and StatusSymlink. It forwards every
// other call, so the primary alone decides which errno takes precedence.

const (
	// blockSize is the unit of data fills. It is the kernel's default readahead.
	blockSize = 128 << 10
	// maxPopularSize bounds the files that every cache may keep. The chunks of a larger one spread over all caches' links.
	maxPopularSize = 64 * protocol.CacheChunkSize
)

// result is that of an attempt to compute a call.
type result uint8

const (
	resultComputed     result = iota
	resultMissing             // computation.missing has the fill that it needs
	resultUnanswerable        // the primary must execute it
)

// computation is one attempt.
type computation struct {
	worker  *worker
	call    *call
	request *protocol.Request
	answer  *answer
	entries *store.Volume
	now     time.Duration
	missing fillRequest
}

// computeCall passes c on: to the next validation, to a fill, or to the primary.
func (w *worker) computeCall(c *call) {
	c.answer.reset()
	c.outdatesEntry, c.mayFillData = false, false
	attempt := computation{worker: w, call: c, request: &c.request, answer: &c.answer, entries: c.getVolume().entries, now: monotime.Now()}
	switch attempt.computeAnswer() {
	case resultComputed:
		w.computed = append(w.computed, c)
	case resultMissing:
		c.answer.reset()
		w.waitForFill(c, &attempt.missing)
	case resultUnanswerable:
		if c.outdatesEntry {
			w.forwardOrFollow(c)
		} else {
			w.forwardCall(c)
		}
	}
}

func (p *computation) reportMissing(missing fillRequest) result {
	p.missing = missing
	return resultMissing
}

func (p *computation) computeAnswer() result {
	request, attached := p.request, p.call.attachment
	knownFlags := protocol.FlagFollow | protocol.FlagDeferrable
	if request.Op == protocol.OpRead {
		knownFlags |= protocol.FlagPageCache | protocol.FlagComplete // no file in the store has a page owner
	}
	if _, errno := attached.signer.Authenticate(request, attached.volume.root, attached.sessionID); errno != 0 || request.Flags&^knownFlags != 0 {
		return resultUnanswerable
	}
	user, result := p.resolveUser()
	if result != resultComputed {
		return result
	}
	if result := p.addInode(cmp.Or(request.Target.Base.ID, attached.volume.root)); result != resultComputed {
		return result
	}
	if request.Op != protocol.OpRead && request.Op != protocol.OpReadDirectory {
		return p.inspectPath(&user.User)
	}
	if user.HasShrunk || request.Length > protocol.MaxDataSize { // the primary repeats the check of the open
		return resultUnanswerable
	}
	if request.Op == protocol.OpRead {
		return p.readFile()
	}
	return p.listDirectory()
}

func (p *computation) resolveUser() (fscall.User, result) {
	a := p.answer
	claimed, isSquashed := auth.FindClaim(p.request, p.call.attachment.isRootHost)
	if a.uid = claimed.UID; isSquashed {
		return auth.MakeSquashedUser(claimed), resultComputed
	}
	if a.account = p.entries.FindAccount(claimed.UID, p.now); a.account == nil {
		return fscall.User{}, p.reportMissing(makeAccountFill(claimed.UID))
	}
	resolved, isResolved := a.account.Value.TryResolve(claimed, a.groups)
	if !isResolved {
		return fscall.User{}, resultUnanswerable
	}
	if resolved.Claimed != nil {
		a.groups = resolved.Granted.Groups
	}
	return auth.MakeListedUser(resolved), resultComputed
}

func (p *computation) addInode(file protocol.FileID) result {
	inode := p.entries.FindInode(file, p.now)
	if inode == nil {
		return p.reportMissing(makeInodeFill(cachewire.KeyInode, file))
	}
	p.answer.inodes = append(p.answer.inodes, inode)
	return resultComputed
}

// requireContents is for a file whose attributes a program gets. Those of an inner directory reach none.
func (p *computation) requireContents() result {
	if last := p.answer.getLastInode(); !last.HasCurrentContents() {
		return p.reportMissing(makeInodeFill(cachewire.KeyContents, last.ID))
	}
	return resultComputed
}

// isReadable reports whether the last inode has fileType, and reading it changes no atime.
func (p *computation) isReadable(fileType uint32) bool {
	last := p.answer.getLastInode()
	hasType := last.Attributes.GetType() == fileType
	p.call.outdatesEntry = hasType && !last.IsReadable
	return hasType && last.IsReadable
}

// walkPath adds the components of the path to the answer, and the classes of the directories that it searches to the worker's.
func (p *computation) walkPath() result {
	a := p.answer
	p.worker.directories = p.worker.directories[:0]
	a.symlinks.Reset(p.request)
	for base, path := a.inodes[0], p.request.Target.Path; ; {
		earlierCount := len(a.inodes)
		if result := p.walkSegment(&base.Value, path); result != resultComputed || a.outcome != outcomeSymlink {
			return result
		}
		if !p.isReadable(unix.S_IFLNK) {
			return resultUnanswerable
		}
		baseIndex, nextPath, isFollowed := a.symlinks.Follow(path, len(a.inodes)-earlierCount, a.getLastInode().Target)
		if !isFollowed {
			return resultComputed
		}
		base, path, a.outcome = a.inodes[1+baseIndex], unsafe.String(&nextPath[0], len(nextPath)), outcomeFound
	}
}

// walkSegment is walkPath up to the first symlink.
func (p *computation) walkSegment(directory *store.Inode, remaining string) result {
	a, w := p.answer, p.worker
	for hasMore := remaining != ""; hasMore; directory = a.getLastInode() {
		path := remaining
		var component string
		component, remaining, hasMore = strings.Cut(path, "/")
		if !directory.Attributes.IsDirectory() || directory.PermittedAccess&unix.X_OK == 0 || resolve.CheckName(component) != nil || len(component) > protocol.MaxNameSize {
			return resultUnanswerable
		}
		w.directories = append(w.directories, directory.Class)
		name := p.entries.FindName(directory.ID, component, p.now)
		if name == nil {
			return p.reportMissing(makePathFill(directory.ID, component, path))
		}
		if a.names = append(a.names, name); name.Value.Child == (protocol.FileID{}) {
			a.outcome = outcomeAbsent
			break
		}
		if result := p.addInode(name.Value.Child); result != resultComputed {
			return result
		}
		if a.getLastInode().Attributes.GetType() == unix.S_IFLNK && (hasMore || p.request.Flags&protocol.FlagFollow != 0) {
			a.outcome = outcomeSymlink
			break
		}
	}
	return resultComputed
}

// inspectPath computes a lookup, access, open or readlink.
func (p *computation) inspectPath(user *identity.User) result {
	a, request := p.answer, p.request
	if result := p.walkPath(); result != resultComputed {
		if result == resultMissing && !p.isPermitted(user, nil, 0) { // or else the reply's delay would show which names others use
			return resultUnanswerable
		}
		return result
	}
	last := a.getLastInode()
	if request.Target.Path != "" && a.outcome != outcomeAbsent && !last.Attributes.IsDirectory() && (request.Op != protocol.OpLookup || !request.NeedsNoReference) {
		a.holds = protocol.HoldReference
	}
	var mask uint32
	if a.outcome == outcomeFound {
		if result := p.requireContents(); result != resultComputed {
			return result
		}
		var isAnswerable bool
		if mask, isAnswerable = p.inspectTarget(); !isAnswerable {
			return resultUnanswerable
		}
	}
	if a.opener = user.Granted; !p.isPermitted(user, last.Class, mask) {
		return resultUnanswerable
	}
	return resultComputed
}

func (p *computation) isPermitted(user *identity.User, target *permission.Class, mask uint32) bool {
	if mask != 0 && (target == nil || mask&^(p.answer.getLastInode().PermittedAccess&(unix.R_OK|unix.X_OK)) != 0) {
		return false
	}
	return p.worker.checker.IsPermitted(user, p.worker.directories, target, mask)
}

// inspectTarget returns the access to the target that the call needs.
func (p *computation) inspectTarget() (mask uint32, isAnswerable bool) {
	request, target := p.request, p.answer.getLastInode()
	switch request.Op { //nolint:exhaustive // The others are lookups.
	case protocol.OpAccess:
		return request.Mode, true
	case protocol.OpReadLink:
		return 0, p.isReadable(unix.S_IFLNK)
	case protocol.OpOpen:
		p.answer.holds |= fscall.GetReadHolds(unix.R_OK, target.Attributes.IsDirectory())
		p.addReader()
		return unix.R_OK, request.OpenFlags&(unix.O_CREAT|unix.O_TRUNC) == 0 && fscall.CheckOpenType(request, target.Attributes.GetType()) == nil
	}
	return 0, true
}

func (p *computation) addReader() {
	if file := p.answer.getLastInode(); !file.Attributes.IsDirectory() && file.Attributes.Size <= maxPopularSize {
		p.answer.isPopular = file.Popularity.AddReader(p.call.connection.number, p.now)
	}
}

func (p *computation) readFile() result {
	a, request := p.answer, p.request
	isKnownMode := request.Mode == 0 || request.Mode == protocol.ReadPart || request.Mode == protocol.ReadAhead
	if !fscall.HasHandle(request, fscall.ReadAccess) || !isKnownMode || request.Offset > math.MaxInt64-protocol.MaxDataSize || !p.isReadable(unix.S_IFREG) {
		return resultUnanswerable
	}
	if request.Flags&protocol.FlagPageCache != 0 && request.Mode != protocol.ReadAhead {
		a.holds = protocol.HoldPages
	}
	p.addReader()
	file := a.inodes[0]
	end := min(request.Offset+request.Length, file.Value.Attributes.Size)
	if end <= request.Offset {
		return resultComputed
	}
	a.size = int(end - request.Offset)
	result := resultComputed
	for offset := request.Offset / blockSize * blockSize; offset < end; offset += blockSize {
		if block := p.entries.PinData(&file.Value, offset, p.now); block != nil {
			a.blobs = append(a.blobs, block)
			continue
		}
		if result == resultMissing { // the call waits for the last, and all run at once
			p.worker.prefetchBlock(p.call, &p.missing)
		}
		result = p.reportMissing(makeDataFill(file, offset))
	}
	return result
}

func (p *computation) listDirectory() result {
	a, request := p.answer, p.request
	if result := p.requireContents(); result != resultComputed {
		return result
	}
	if !fscall.HasHandle(request, unix.R_OK) || !p.isReadable(unix.S_IFDIR) {
		return resultUnanswerable
	}
	blob := p.entries.PinListing(a.getLastInode(), request.Offset, request.Length, p.now)
	if blob == nil {
		return p.reportMissing(makeListingFill(a.inodes[0], request.Offset, request.Length))
	}
	a.blobs, a.size = append(a.blobs, blob), blob.GetSize()
	return resultComputed
}
