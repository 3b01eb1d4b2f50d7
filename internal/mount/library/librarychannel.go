package library

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/channel"
	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/sys/mounttable"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The kernel attests nothing about a request in shared memory. So a channel has the
// credentials of the upcall that opened it, and closes once they may have changed. A path
// may start only from a directory of which the thread has shown a descriptor since then,
// which it could have kept.
//
// Another thread of the program can write a request while this one is in a system call.
// So a request may change the thread's announcement, but never the state of its system call.

const (
	// Each channel has a thread.
	maxChannelCount, maxUserChannelCount = 1024, 512
	maxBaseCount                         = 256
	// statusUnattested asks the library for a descriptor of the request's base.
	statusUnattested = fuse.Status(-3)
)

// channelCounts has the number of channels on all volumes.
var channelCounts = struct {
	mu    sync.Mutex
	total int
	byUID map[uint32]int
}{byUID: map[uint32]int{}}

// AllowChannels sets whether channels may open, and make further requests.
func (s *Server) AllowChannels(isAllowed bool) {
	channelCounts.mu.Lock()
	defer channelCounts.mu.Unlock()
	s.isSuspended.Store(!isAllowed)
}

// HasChannels reports whether a channel is open.
func (s *Server) HasChannels() bool { return s.count.Load() > 0 }

// addChannel counts a channel of uid, unless it would exceed a limit.
func (s *Server) addChannel(uid uint32) bool {
	channelCounts.mu.Lock()
	defer channelCounts.mu.Unlock()
	if s.isSuspended.Load() || channelCounts.total >= maxChannelCount || channelCounts.byUID[uid] >= maxUserChannelCount {
		return false
	}
	s.count.Add(1)
	channelCounts.total++
	channelCounts.byUID[uid]++
	return true
}

func (s *Server) removeChannel(uid uint32) {
	channelCounts.mu.Lock()
	channelCounts.total--
	channelCounts.byUID[uid]--
	if channelCounts.byUID[uid] == 0 {
		delete(channelCounts.byUID, uid)
	}
	channelCounts.mu.Unlock()
	s.count.Add(-1)
}

// mountedNode is a directory as one mount of the volume shows it.
type mountedNode struct {
	mountID int32
	nodeID  uint64
}

// libraryChannel implements channel.Handler.
type libraryChannel struct {
	*channel.Channel
	library *Server
	header  fuse.InHeader // of the upcall that opened it

	generation     caller.CredentialGeneration // for which the next four lines hold
	credentials    protocol.Credentials
	hasRealIDs     bool          // the real IDs equal those of credentials
	uidMap, gidMap *caller.IDMap // nil in the mount's namespaces
	mounts         *mounttable.Watcher

	bases          map[mountedNode]*inode.Node
	rootGeneration caller.RootGeneration // of bases, which another thread's chroot can make unreachable
	split          splitOpen
	opened         openedFiles
	splitMountIDs  []int32 // see parentTable.userCounts
}

// openChannel serves the memfd of the caller that request names.
func (u *libraryUpcall) openChannel(request *libraryRequest) fuse.Status {
	c := &libraryChannel{library: u.library, header: *u.Header, generation: u.Thread.GetCredentialGeneration(), hasRealIDs: request.hasRealIDs, bases: map[mountedNode]*inode.Node{}}
	if request.flags != channel.Version || c.generation == 0 || !u.library.addChannel(u.Header.Uid) {
		return pathwalk.StatusDeclined
	}
	if !c.inspectCaller(u) {
		u.library.removeChannel(u.Header.Uid)
		return pathwalk.StatusDeclined
	}
	var err error
	if c.Channel, err = channel.Open(u.Thread.ReadProcessID(), u.Header.Pid, request.mode); err != nil {
		c.Close()
		return pathwalk.StatusDeclined
	}
	go c.Serve(c)
	return fuse.OK
}

// inspectCaller reads what holds for c.generation, and reports whether it could.
func (c *libraryChannel) inspectCaller(u *libraryUpcall) bool {
	var status fuse.Status
	c.credentials, status = u.ReadCredentials()
	if !status.Ok() {
		return false
	}
	var err error
	if u.Thread.SharesNamespaces() {
		c.mounts, err = mounttable.Watch()
		return err == nil
	}
	if c.uidMap, err = u.Thread.ReadIDMap("uid"); err != nil {
		return false
	}
	if c.gidMap, err = u.Thread.ReadIDMap("gid"); err != nil {
		return false
	}
	c.mounts, err = mounttable.WatchThread(int(u.Header.Pid))
	return err == nil
}

func (c *libraryChannel) Close() {
	c.library.walker.DiscardSteps(&c.split.plan)
	for _, mountID := range c.splitMountIDs {
		c.library.parents.removeUser(mountID)
	}
	c.mounts.Close()
	c.library.removeChannel(c.header.Uid)
}

func (c *libraryChannel) HandleRequest(request channel.Request, path string, output []byte) int {
	select {
	case <-c.library.device.Done():
		return 0
	default:
	}
	if libraryOp(request.Op) == libraryCloseChannel || c.library.isSuspended.Load() {
		return 0
	}
	header := c.header
	header.NodeId = fuse.FUSE_ROOT_ID // the kernel may forget any other node during the request
	u := &libraryUpcall{c.library.host.BeginChannelUpcall(&header), c.library, c}
	u.Credentials = &c.credentials
	if u.Thread.GetCredentialGeneration() != c.generation {
		u.End()
		return 0
	}
	reply := c.executeRequest(u, request, path)
	u.End()
	reply.status = c.library.host.WaitForRecalls(&header, reply.status)
	return reply.encode(output)
}

func (c *libraryChannel) executeRequest(u *libraryUpcall, message channel.Request, path string) libraryReply {
	op, base := libraryOp(message.Op), mountedNode{message.MountID, message.NodeID}
	if generation := caller.GetRootGeneration(); generation == 0 || generation != c.rootGeneration {
		clear(c.bases)
		c.rootGeneration = generation
	}
	if op == libraryEnterParent {
		return c.enterParent(u, message.Mode, message.Flags)
	}
	c.library.walker.DiscardSteps(&c.split.plan)
	if op == libraryAttestBase {
		return libraryReply{status: c.attestBase(message.Mode)}
	}
	if op == libraryStatFile {
		return c.statOpenedFile(u, base)
	}
	if u.Node = c.bases[base]; u.Node == nil {
		return libraryReply{status: statusUnattested}
	}
	request := libraryRequest{op: op, flags: message.Flags, mode: message.Mode, route: pathwalk.ParseRoute(path), hasRealIDs: c.hasRealIDs, mountID: base.mountID}
	if request.isAffectedBy(c.mounts.GetRestrictions(int(base.mountID))) {
		return libraryReply{status: pathwalk.StatusDeclined}
	}
	return u.executeLibraryRequest(&request)
}

// isAffectedBy reports whether the kernel's result on a mount with restrictions can differ from the server's.
func (r *libraryRequest) isAffectedBy(restrictions mounttable.Restrictions) bool {
	relevant := mounttable.Opaque
	if r.op == libraryAccess && r.mode&unix.X_OK != 0 {
		relevant |= mounttable.NoExecution
	}
	if r.op == libraryAccess && r.mode&unix.W_OK != 0 || r.op == libraryOpen && r.flags&(unix.O_ACCMODE|unix.O_TRUNC) != 0 || r.op > libraryOpen {
		relevant |= mounttable.ReadOnly
	}
	return restrictions&relevant != 0
}

// openDirectory returns the directory of this volume that the thread has open with that number, or nil.
func (c *libraryChannel) openDirectory(number uint32) (*inode.Node, channel.File) {
	file, err := c.OpenFile(number)
	if err != nil {
		return nil, file
	}
	if file.Device == c.library.device.GetNumber() {
		if directory := c.library.nodes.Get(file.ReadNodeID()); directory != nil && directory.IsDirectory {
			return directory, file
		}
	}
	unix.Close(file.Descriptor)
	return nil, file
}

// attestBase lets paths start from the directory that the thread has open with that number.
func (c *libraryChannel) attestBase(number uint32) fuse.Status {
	directory, file := c.openDirectory(number)
	if directory == nil {
		return pathwalk.StatusDeclined
	}
	defer unix.Close(file.Descriptor)
	if len(c.bases) >= maxBaseCount {
		clear(c.bases)
	}
	c.bases[mountedNode{file.MountID, file.ReadNodeID()}] = directory // the root has two IDs
	return fuse.OK
}
