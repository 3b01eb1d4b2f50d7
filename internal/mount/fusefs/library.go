package fusefs

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// libnelfs.so makes its upcall as a GETXATTR on the directory where a path
// starts, so the kernel attests the thread, its IDs and that directory. Any
// program can do the same: nothing here trusts the library. preload/upcall.h
// defines the messages. librarychannel.go receives the same ones without an upcall.

const (
	libraryPrefix = "system.nelfs.1."
	// libraryVersion follows libraryPrefix. A mount refuses any other version without asking the server.
	libraryVersion = "v3."
	libraryMagic   = 0x6e656c31
	// statusDeclined tells the library to make the ordinary system call.
	statusDeclined = fuse.Status(-2)
	// maxSymlinkCount leaves long chains, and so ELOOP, to the kernel.
	maxSymlinkCount = 8
)

type libraryOp uint32

const (
	libraryAccess libraryOp = iota + 1
	libraryReadLink
	libraryRealPath
	libraryStat
	libraryOpen
	libraryCreate
	libraryMkdir
	libraryUnlink
	libraryRenameSource
	libraryRenameTarget
	libraryOpenChannel
	// The rest exist only on a channel.
	libraryCloseChannel
	libraryAttestBase
	libraryEnterParent
	libraryStatFile
)

type libraryRequest struct {
	op          libraryOp
	flags, mode uint32
	deviceMinor uint32 // of the base, in an upcall
	route       route
	hasRealIDs  bool  // the caller's real IDs equal its effective ones
	mountID     int32 // of the base
}

type libraryReply struct {
	status fuse.Status
	ticket uint64
	data   []byte
}

// encode fills output and returns the size, or zero if output is too small.
func (r *libraryReply) encode(output []byte) int {
	const headerSize = 16
	if headerSize+len(r.data) > len(output) {
		return 0
	}
	binary.NativeEndian.PutUint32(output, libraryMagic)
	binary.NativeEndian.PutUint32(output[4:], uint32(r.status))
	binary.NativeEndian.PutUint64(output[8:], r.ticket)
	return headerSize + copy(output[headerSize:], r.data)
}

// parseLibraryRequest decodes libraryVersion, five hexadecimal fields that end with a dot, and a relative path.
func parseLibraryRequest(text string) (request libraryRequest, ok bool) {
	if text, ok = strings.CutPrefix(text, libraryVersion); !ok {
		return request, false
	}
	var mountID uint32
	for _, field := range [...]*uint32{(*uint32)(&request.op), &request.flags, &request.mode, &request.deviceMinor, &mountID} {
		var digits string
		digits, text, _ = strings.Cut(text, ".")
		value, err := strconv.ParseUint(digits, 16, 32)
		if err != nil {
			return request, false
		}
		*field = uint32(value)
	}
	request.route, request.mountID = parseRoute(text), int32(mountID)
	return request, true
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// answerLibrary fills output. It refuses a caller for whom the kernel might
// resolve a path differently from the server, or deny what the server allows.
func (u *upcall) answerLibrary(text string, output []byte) (uint32, fuse.Status) {
	request, ok := parseLibraryRequest(text)
	// overlayfs passes a getxattr on its own directory down, with its mounter's IDs.
	hasOwnIDs, hasRealIDs := u.thread.CompareIDs(u.header.Uid, u.header.Gid)
	if !ok || !u.node.isDirectory || !hasOwnIDs || request.deviceMinor != unix.Minor(u.fs.device.GetNumber()) {
		return 0, fuse.ENOTSUP
	}
	u.fs.resetState(&u.thread.state)
	request.hasRealIDs = hasRealIDs
	reply := libraryReply{status: statusDeclined}
	switch {
	case request.op == libraryOpenChannel:
		reply.status = u.openChannel(&request)
	case u.thread.SharesNamespaces() && mounttable.IsPlain(u.fs.device.GetNumber()) && mounttable.HasMount(int(request.mountID)):
		reply = u.executeLibraryRequest(&request)
	case u.systemCallID == 0: // A channel, which knows the base's mount, cannot serve this caller either.
		return 0, fuse.ENOTSUP
	}
	if size := reply.encode(output); size > 0 {
		return uint32(size), fuse.OK
	}
	return 0, fuse.ENOTSUP
}

func (u *upcall) executeLibraryRequest(request *libraryRequest) (reply libraryReply) {
	if request.op != libraryRenameTarget {
		u.fs.discardAnnouncement(u.thread)
	}
	switch request.op {
	case libraryAccess, libraryReadLink, libraryRealPath, libraryStat:
		reply.data, reply.status = u.inspectPath(request)
	case libraryOpen:
		reply = u.prepareOpen(request)
	default:
		reply.ticket, reply.status = u.predictMutation(request)
	}
	return reply
}

// inspectPath executes a call that returns no descriptor.
func (u *upcall) inspectPath(request *libraryRequest) ([]byte, fuse.Status) {
	final := newRequest(protocol.OpLookup, "")
	switch request.op { //nolint:exhaustive // The others are plain lookups.
	case libraryAccess:
		// access(2) checks the real IDs and root's permitted capabilities, and a request has the effective ones.
		if request.flags&unix.AT_EACCESS == 0 && (!request.hasRealIDs || u.isConfinedRoot()) {
			return nil, statusDeclined
		}
		final.Op, final.Mode = protocol.OpAccess, request.mode&7
	case libraryReadLink:
		final.Op = protocol.OpReadLink
	}
	if request.op != libraryReadLink && request.flags&unix.AT_SYMLINK_NOFOLLOW == 0 {
		final.Flags = protocol.FlagFollow
	}
	result := resolution{route: request.route, final: final}
	status := u.resolvePath(&result)
	switch {
	case request.op == libraryRealPath && (status.Ok() || status == fuse.ENOENT):
		return []byte("/" + strings.Join(result.names, "/")), status
	case request.op == libraryRealPath && result.reply != nil: // glibc checks less than the kernel does
		return nil, statusDeclined
	case !status.Ok():
		return nil, status
	case request.op == libraryStat && result.reply.Count == protocol.MayHaveStores: // see fetchAttributes
		return nil, statusDeclined
	case request.op == libraryStat:
		return u.encodeStatx(result.reply.GetLastEntry()), fuse.OK
	default:
		return result.reply.Data, getStatus(result.reply)
	}
}

// isConfinedRoot reports whether the caller has uid 0, and may lack an effective capability on files.
func (u *upcall) isConfinedRoot() bool {
	if u.header.Uid != 0 {
		return false
	}
	credentials, status := u.readCredentials()
	return !status.Ok() || credentials.MissingCapabilities != 0
}

// prepareOpen reports a failed walk, or makes a plan for the openat that follows.
func (u *upcall) prepareOpen(request *libraryRequest) (reply libraryReply) {
	result := resolution{route: request.route, final: newRequest(protocol.OpLookup, ""), keepsSteps: true}
	if isForwardableOpen(request.flags) {
		result.final = newOpenRequest("", request.flags&^executeFlag)
	}
	if request.flags&unix.O_NOFOLLOW == 0 {
		result.final.Flags |= protocol.FlagFollow
	}
	p := plan{owner: u.header.Owner, clock: u.fs.nodes.getClock()}
	status := u.resolvePath(&result)
	p.steps = result.steps
	if !status.Ok() && status != statusDeclined {
		u.fs.discardSteps(&p)
		return libraryReply{status: status}
	}
	if status.Ok() && u.channel != nil {
		if result.reply.Handle != nil {
			u.channel.opened.add(result.reply.GetLastEntry().Node.ID)
		}
		reply.data = u.channel.splitPlan(u.node, request.mountID, &result, &p)
	}
	reply.ticket = u.announceOpen(p)
	return reply
}

// announceOpen returns the ticket of the openat that takes over p.
func (u *upcall) announceOpen(p plan) uint64 {
	u.thread.announced = announcement{number: unix.SYS_OPENAT, ticket: makeTicket(), plan: p}
	return u.thread.announced.ticket
}

func makeTicket() uint64 { return rand.Uint64() | 1 }

// resolution is a walk of a whole path that does the kernel's part too.
type resolution struct {
	route      route
	final      *protocol.Request // for the last component
	keepsSteps bool

	names []string        // the canonical path so far, including a name that was not found
	nodes []protocol.Node // of names
	steps []step
	reply *protocol.Reply // the last one, or nil if it did not arrive

	endsWithSymlink bool
}

// resolvePath makes one call, and another after each symlink and "..". It
// returns the walk's status, not the final operation's, and declines whatever
// leaves the upcall's node or is rare.
func (u *upcall) resolvePath(r *resolution) fuse.Status {
	r.reply = &protocol.Reply{}
	credentials, status := u.readCredentials()
	for symlinkCount := 0; status.Ok(); {
		if len(r.route.names) > 0 && r.route.names[0] == ".." && u.thread.MayHaveRootOn(u.fs.device.GetNumber()) {
			return statusDeclined // ".." stays at the caller's root
		}
		for len(r.route.names) > 0 && r.route.names[0] == ".." && len(r.names) > 0 {
			r.route, r.names, r.nodes = r.route.skip(1), r.names[:len(r.names)-1], r.nodes[:len(r.nodes)-1]
		}
		if len(r.route.names) == 0 || r.route.names[0] == ".." || r.route.ending == endsWithDot {
			return statusDeclined
		}
		w := r.newWalk()
		w.request.Caller, w.request.Target.Base = credentials, u.node.reference
		if len(r.nodes) > 0 {
			w.request.Target.Base = r.nodes[len(r.nodes)-1]
		}
		if r.reply, status = u.fs.send(w.request); r.reply == nil {
			break
		}
		u.replies, w.reply = append(u.replies, r.reply), r.reply
		if r.keepsSteps {
			steps, _ := w.makeSteps(w.request.Target.Base.ID)
			r.steps = append(r.steps, steps...)
		}
		foundCount := len(r.reply.Entries)
		isSymlink := r.reply.Status == protocol.StatusSymlink
		if isSymlink {
			foundCount--
		}
		r.names = append(r.names, r.route.names[:foundCount]...)
		for index := range foundCount {
			r.nodes = append(r.nodes, r.reply.Entries[index].Node)
		}
		switch r.route = r.route.skip(foundCount); {
		case isSymlink:
			if symlinkCount++; symlinkCount > maxSymlinkCount || strings.HasPrefix(string(r.reply.Data), "/") || !u.mayFollow(w.request.Target.Base, r.reply) {
				return statusDeclined
			}
			r.endsWithSymlink = r.endsWithSymlink || len(r.route.names) == 1
			r.route, status = r.route.follow(string(r.reply.Data)), fuse.OK
		case foundCount < w.count:
			r.names = append(r.names, r.route.names[0])
			if status != fuse.ENOENT && status != fuse.EACCES && status != fuse.ENOTDIR {
				return statusDeclined
			}
		case (len(r.route.names) > 0 || r.route.ending == endsWithSlash) && !r.reply.GetLastEntry().Attributes.IsDirectory():
			return statusDeclined
		case len(r.route.names) == 0:
			return fuse.OK
		}
	}
	return status
}

// newWalk returns the call for the components up to the next "..".
func (r *resolution) newWalk() *walk {
	request := *r.final
	w := &walk{route: r.route, count: slices.Index(r.route.names, ".."), request: &request}
	if w.count >= 0 {
		request = protocol.Request{Op: protocol.OpAccess, Mode: unix.X_OK, Flags: protocol.FlagFollow}
	} else if w.count = len(r.route.names); request.Op == protocol.OpOpen {
		w.finalOp = protocol.OpOpen
	}
	if r.route.ending == endsWithSlash {
		request.Flags |= protocol.FlagFollow
	}
	request.Target.Path = strings.Join(r.route.names[:w.count], "/")
	return w
}
