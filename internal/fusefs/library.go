package fusefs

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mounttable"
	"nelmark.example/nelfs/internal/protocol"
)

// libnelfs.so makes its upcall as a GETXATTR on the directory where a path
// starts, so the kernel attests the thread, its IDs and that directory. Any
// program can do the same: nothing here trusts the library. preload/upcall.h
// defines the messages.

const (
	libraryPrefix = "system.nelfs.1."
	libraryMagic  = 0x6e656c31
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
)

type libraryRequest struct {
	op                    libraryOp
	flags, mode, uid, gid uint32
	route                 route
}

type libraryReplyHeader struct {
	magic  uint32
	status fuse.Status
	ticket uint64
}

// parseLibraryRequest decodes five hexadecimal fields that end with a dot, and a relative path.
func parseLibraryRequest(text string) (request libraryRequest, ok bool) {
	for _, field := range [...]*uint32{(*uint32)(&request.op), &request.flags, &request.mode, &request.uid, &request.gid} {
		var digits string
		digits, text, _ = strings.Cut(text, ".")
		value, err := strconv.ParseUint(digits, 16, 32)
		if err != nil {
			return request, false
		}
		*field = uint32(value)
	}
	request.route = parseRoute(text)
	return request, true
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// answerLibrary fills output. It refuses a caller for whom the kernel might
// resolve a path differently from the server, or deny what the server allows.
func (u *upcall) answerLibrary(text string, output []byte) (uint32, fuse.Status) {
	request, ok := parseLibraryRequest(text)
	if !ok || !u.node.isDirectory || !u.thread.SharesNamespaces() || !mounttable.IsPlain(u.fs.deviceNumber.Load()) {
		return 0, fuse.ENOTSUP
	}
	u.fs.discardSteps(&u.thread.plan)
	header := libraryReplyHeader{magic: libraryMagic}
	var data []byte
	switch request.op {
	case libraryAccess, libraryReadLink, libraryRealPath, libraryStat:
		data, header.status = u.inspectPath(&request)
	case libraryOpen:
		header.ticket, header.status = u.prepareOpen(&request)
	default:
		header.ticket, header.status = u.predictMutation(&request)
	}
	size := int(unsafe.Sizeof(header)) + len(data)
	if size > len(output) {
		return 0, fuse.ENOTSUP
	}
	copy(output[copy(output, getBytes(&header)):], data)
	return uint32(size), fuse.OK
}

// inspectPath executes a call that returns no descriptor.
func (u *upcall) inspectPath(request *libraryRequest) ([]byte, fuse.Status) {
	final := newRequest(protocol.OpLookup, "")
	switch request.op { //nolint:exhaustive // The others are plain lookups.
	case libraryAccess:
		// access(2) checks the real IDs, and the kernel attests only the effective ones.
		if request.flags&unix.AT_EACCESS == 0 && (fuse.Owner{Uid: request.uid, Gid: request.gid}) != u.header.Owner {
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
	case request.op == libraryStat:
		return getBytes(makeStatx(result.reply.GetLastEntry(), u.fs.deviceNumber.Load())), fuse.OK
	default:
		return result.reply.Data, getStatus(result.reply)
	}
}

func makeStatx(entry *protocol.Entry, device uint64) *unix.Statx_t {
	// The first fields of FUSE's structure have the layout of the system call's.
	result := new(unix.Statx_t)
	attributes := convertStatx(entry)
	copy(getBytes(result), getBytes(&attributes))
	result.Dev_major, result.Dev_minor = unix.Major(device), unix.Minor(device)
	return result
}

// prepareOpen reports a failed walk, or makes a plan for the openat that follows.
func (u *upcall) prepareOpen(request *libraryRequest) (ticket uint64, status fuse.Status) {
	result := resolution{route: request.route, final: newRequest(protocol.OpLookup, ""), keepsSteps: true}
	if isForwardableOpen(request.flags) {
		result.final = newOpenRequest("", request.flags&^executeFlag)
	}
	if request.flags&unix.O_NOFOLLOW == 0 {
		result.final.Flags |= protocol.FlagFollow
	}
	p := &u.thread.plan
	*p = plan{origin: callOrigin{owner: u.header.Owner}, clock: u.fs.nodes.getClock(), ticket: makeTicket()}
	status = u.resolvePath(&result)
	p.steps, p.lastTaken = result.steps, time.Now()
	if !status.Ok() && status != statusDeclined {
		u.fs.discardSteps(p)
		return 0, status
	}
	return p.ticket, fuse.OK
}

func makeTicket() uint64 { return rand.Uint64() | 1 }

// hasTicket reports whether the caller is in the system call with that number
// for which the library was given ticket.
func (u *upcall) hasTicket(number, ticket uint64) bool {
	call := u.getSystemCall()
	return call.Number == number && call.Arguments[5] == ticket
}

// resolution is a walk of a whole path that does the kernel's part too.
type resolution struct {
	route      route
	final      *protocol.Request // for the last component
	keepsSteps bool

	names []string        // the canonical path so far, including a name that was not found
	nodes []protocol.Node // of names
	steps []step
	reply *protocol.Reply // the last one, or nil if it did not arrive
}

// resolvePath makes one call, and another after each symlink and "..". It
// returns the walk's status, not the final operation's, and declines whatever
// leaves the upcall's node or is rare.
func (u *upcall) resolvePath(r *resolution) fuse.Status {
	r.reply = &protocol.Reply{}
	credentials, status := u.readCredentials()
	for symlinkCount := 0; status.Ok(); {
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
