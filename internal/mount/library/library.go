// Package library answers the requests of libnelfs.so, each of which has a whole path.
//
// libnelfs.so makes its upcall as a GETXATTR on the directory where a path
// starts, so the kernel attests the thread, its IDs and that directory. Any
// program can do the same: nothing here trusts the library. preload/upcall.h
// defines the messages.
package library

import (
	"encoding/binary"
	"strconv"
	"strings"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/kernel"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/mount/remote"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// Version follows pathwalk.LibraryPrefix. A mount refuses any other version without asking the server.
	Version      = "v3."
	libraryMagic = 0x6e656c31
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

var predictedMutations = map[libraryOp]pathwalk.Mutation{
	libraryCreate: pathwalk.MutationCreate, libraryMkdir: pathwalk.MutationMkdir, libraryUnlink: pathwalk.MutationUnlink,
	libraryRenameSource: pathwalk.MutationRenameSource, libraryRenameTarget: pathwalk.MutationRenameTarget,
}

type libraryRequest struct {
	op          libraryOp
	flags, mode uint32
	deviceMinor uint32 // of the base
	route       pathwalk.Route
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

// parseLibraryRequest decodes Version, five hexadecimal fields that end with a dot, and a relative path.
func parseLibraryRequest(text string) (request libraryRequest, ok bool) {
	if text, ok = strings.CutPrefix(text, Version); !ok {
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
	request.route, request.mountID = pathwalk.ParseRoute(text), int32(mountID)
	return request, true
}

func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// isAffectedBy reports whether the kernel's result on a mount with restrictions can differ from the server's.
func (r *libraryRequest) isAffectedBy(restrictions mounttable.Restrictions) bool {
	var relevant mounttable.Restrictions
	if r.op == libraryAccess && r.mode&unix.X_OK != 0 {
		relevant |= mounttable.NoExecution
	}
	if r.op == libraryAccess && r.mode&unix.W_OK != 0 || r.op == libraryOpen && r.flags&(unix.O_ACCMODE|unix.O_TRUNC) != 0 || r.op > libraryOpen {
		relevant |= mounttable.ReadOnly
	}
	return restrictions&relevant != 0
}

// Server answers the library for one volume.
type Server struct {
	device *kernel.Device
	walker *pathwalk.Walker
}

// NewServer returns the server for the volume on device.
func NewServer(device *kernel.Device, walker *pathwalk.Walker) *Server {
	return &Server{device: device, walker: walker}
}

// libraryUpcall is one request of the library.
type libraryUpcall struct {
	*pathwalk.Upcall
	library *Server
	view    caller.View
}

// AnswerUpcall fills output with the reply to a GETXATTR of pathwalk.LibraryPrefix and text. It refuses
// a caller for whom the kernel might
// resolve a path differently from the server, or deny what the server allows.
func (s *Server) AnswerUpcall(walk *pathwalk.Upcall, text string, output []byte) (uint32, fuse.Status) {
	u := &libraryUpcall{Upcall: walk, library: s}
	request, ok := parseLibraryRequest(text)
	// overlayfs passes a getxattr on its own directory down, with its mounter's IDs.
	hasOwnIDs, hasRealIDs := u.Thread.CompareIDs(u.Header.Uid, u.Header.Gid)
	if !ok || !u.Node.IsDirectory || !hasOwnIDs || request.deviceMinor != unix.Minor(u.library.device.GetNumber()) {
		return 0, fuse.ENOTSUP
	}
	restrictions := mounttable.Opaque
	if u.view, ok = u.Thread.GetView(); ok {
		restrictions = u.view.GetRestrictions(s.device.GetNumber(), int(request.mountID))
	}
	if restrictions&mounttable.Opaque != 0 {
		return 0, fuse.ENOTSUP
	}
	u.ResetState()
	request.hasRealIDs = hasRealIDs
	reply := libraryReply{status: pathwalk.StatusDeclined}
	if request.isAffectedBy(restrictions) {
		u.CancelAnnouncement()
	} else {
		reply = u.executeLibraryRequest(&request)
	}
	if size := reply.encode(output); size > 0 {
		return uint32(size), fuse.OK
	}
	return 0, fuse.ENOTSUP
}

func (u *libraryUpcall) executeLibraryRequest(request *libraryRequest) (reply libraryReply) {
	if request.op != libraryRenameTarget {
		u.CancelAnnouncement()
	}
	switch request.op {
	case libraryAccess, libraryReadLink, libraryRealPath, libraryStat:
		reply.data, reply.status = u.inspectPath(request)
	case libraryOpen:
		reply = u.prepareOpen(request)
	default:
		reply.ticket, reply.status = u.PredictMutation(predictedMutations[request.op], request.route)
	}
	return reply
}

// inspectPath executes a call that returns no descriptor.
func (u *libraryUpcall) inspectPath(request *libraryRequest) ([]byte, fuse.Status) {
	final := remote.NewRequest(protocol.OpLookup, "")
	switch request.op { //nolint:exhaustive // The others are plain lookups.
	case libraryAccess:
		// access(2) checks the real IDs and root's permitted capabilities, and a request has the effective ones.
		if request.flags&unix.AT_EACCESS == 0 && (!request.hasRealIDs || u.mayHaveOtherCapabilities()) {
			return nil, pathwalk.StatusDeclined
		}
		final.Op, final.Mode = protocol.OpAccess, request.mode&7
	case libraryReadLink:
		final.Op = protocol.OpReadLink
	}
	final.NeedsNoReference = final.Op == protocol.OpLookup // the kernel gets no inode
	if request.op != libraryReadLink && request.flags&unix.AT_SYMLINK_NOFOLLOW == 0 {
		final.Flags = protocol.FlagFollow
	}
	result := pathwalk.Resolution{Route: request.route, Final: *final}
	status := u.ResolvePath(&result)
	switch {
	case request.op == libraryRealPath && (status.Ok() || status == fuse.ENOENT):
		return []byte("/" + strings.Join(result.Names, "/")), status
	case request.op == libraryRealPath && result.Reply != nil: // glibc checks less than the kernel does
		return nil, pathwalk.StatusDeclined
	case !status.Ok():
		return nil, status
	case request.op == libraryStat && result.Reply.Count == protocol.MayHaveStores: // see fetchAttributes
		return nil, pathwalk.StatusDeclined
	case request.op == libraryStat:
		return u.encodeStatx(result.Reply.GetLastEntry()), fuse.OK
	default:
		return result.Reply.Data, remote.GetStatus(result.Reply)
	}
}

// mayHaveOtherCapabilities reports whether access(2) may check other capabilities on files than the request has:
// root's permitted ones, or none for another user. Both are the users of the caller's namespace.
func (u *libraryUpcall) mayHaveOtherCapabilities() bool {
	isRoot := u.view.UIDMap.TranslateID(u.Header.Uid) == 0
	if u.Header.Uid != 0 && u.view.UIDMap == nil {
		return false
	}
	credentials, status := u.ReadCredentials()
	switch {
	case !status.Ok(), credentials.MissingCapabilities != 0:
		return true
	case isRoot:
		return u.Header.Uid != 0 && credentials.OwnerCapabilities != protocol.ModeCapabilities
	}
	return credentials.OwnerCapabilities != 0
}

// prepareOpen reports a failed walk, or makes a plan for the openat that follows.
func (u *libraryUpcall) prepareOpen(request *libraryRequest) libraryReply {
	result := pathwalk.Resolution{Route: request.route, Final: *remote.NewRequest(protocol.OpLookup, ""), KeepsSteps: true}
	if pathwalk.IsForwardableOpen(request.flags) {
		result.Final = *remote.NewOpenRequest("", request.flags&^remote.ExecuteFlag)
	}
	if request.flags&unix.O_NOFOLLOW == 0 {
		result.Final.Flags |= protocol.FlagFollow
	}
	status := u.ResolvePath(&result)
	if !status.Ok() && status != pathwalk.StatusDeclined {
		u.library.walker.DiscardSteps(&result.Plan)
		return libraryReply{status: status}
	}
	return libraryReply{ticket: u.AnnounceOpen(result.Plan)}
}

// encodeStatx returns the struct statx that the caller must see for entry.
func (u *libraryUpcall) encodeStatx(entry *protocol.Entry) []byte {
	// The first fields of FUSE's structure have the layout of the system call's.
	result, attributes, device := new(unix.Statx_t), inode.ConvertStatx(entry), u.library.device.GetNumber()
	copy(getBytes(result), getBytes(&attributes))
	result.Dev_major, result.Dev_minor = unix.Major(device), unix.Minor(device)
	result.Uid, result.Gid = u.view.UIDMap.TranslateID(result.Uid), u.view.GIDMap.TranslateID(result.Gid)
	return getBytes(result)
}
