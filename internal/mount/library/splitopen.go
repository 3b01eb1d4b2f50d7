package library

import (
	"slices"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/inode"
	"nelmark.example/nelfs/internal/mount/pathwalk"
	"nelmark.example/nelfs/internal/sys/spin"
)

// The kernel sends a LOOKUP for each component of an open's path. So libnelfs.so opens
// the last component from a descriptor of its parent directory. The first process to
// need that descriptor opens it, the mount keeps a copy, and later ones receive the copy.
//
// A thread receives a descriptor only directly after the server has walked to that
// directory with its credentials, from a base that it has on the same mount. It could
// then have opened the directory itself.

const (
	// minSplitDepth is the number of components from which a split saves time.
	minSplitDepth  = 3
	maxParentCount = 1024
)

// The data of the reply to a libraryOpen that is split.
var (
	// openParent: the ticket is for an O_PATH open of the parent, whose descriptor libraryEnterParent then names.
	openParent = []byte{1}
	// receiveParent: libraryEnterParent names a socket, which gets the parent's descriptor.
	receiveParent = []byte{2}
)

// parentTable has O_PATH descriptors of directories. They keep their mounts busy,
// so they are closed when unused for a second, with the last channel that uses their mount, and by CloseAllParents.
type parentTable struct {
	// closeMu precedes mu. It makes closeMatching wait for the descriptors that a concurrent call has removed.
	closeMu    sync.Mutex
	mu         spin.Mutex
	byNode     map[mountedNode]*parentDescriptor
	userCounts map[int32]int // by mount ID: the channels that have split an open there
}

type parentDescriptor struct {
	number int
	isUsed bool // since the last CloseUnusedParents
}

// add takes over descriptor.
func (t *parentTable) add(parent mountedNode, descriptor int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode[parent] != nil || len(t.byNode) >= maxParentCount {
		unix.Close(descriptor)
		return
	}
	t.byNode[parent] = &parentDescriptor{descriptor, true}
}

func (t *parentTable) find(parent mountedNode) (exists, hasRoom bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byNode[parent] != nil, len(t.byNode) < maxParentCount
}

// duplicate returns a new descriptor of parent.
func (t *parentTable) duplicate(parent mountedNode) (int, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	found := t.byNode[parent]
	if found == nil {
		return -1, unix.EBADF
	}
	found.isUsed = true
	return unix.FcntlInt(uintptr(found.number), unix.F_DUPFD_CLOEXEC, 0)
}

func (t *parentTable) closeMatching(matches func(mountedNode, *parentDescriptor) bool) {
	t.closeMu.Lock()
	defer t.closeMu.Unlock()
	var numbers []int
	t.mu.Lock()
	for parent, descriptor := range t.byNode {
		if matches(parent, descriptor) {
			numbers = append(numbers, descriptor.number)
			delete(t.byNode, parent)
		}
	}
	t.mu.Unlock()
	for _, number := range numbers {
		unix.Close(number)
	}
}

func (t *parentTable) addUser(mountID int32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.byNode == nil {
		t.byNode, t.userCounts = map[mountedNode]*parentDescriptor{}, map[int32]int{}
	}
	t.userCounts[mountID]++
}

func (t *parentTable) removeUser(mountID int32) {
	t.mu.Lock()
	t.userCounts[mountID]--
	isLast := t.userCounts[mountID] == 0
	if isLast {
		delete(t.userCounts, mountID)
	}
	t.mu.Unlock()
	if isLast {
		t.closeMatching(func(parent mountedNode, _ *parentDescriptor) bool { return parent.mountID == mountID })
	}
}

// CloseParent closes the descriptors of the directory name, which would delay the IN_DELETE_SELF of its removal.
func (s *Server) CloseParent(name inode.EntryName) {
	if removed := s.nodes.FindName(name); removed != nil && removed.IsDirectory {
		s.parents.closeMatching(func(parent mountedNode, _ *parentDescriptor) bool { return parent.nodeID == removed.ID })
	}
}

// splitOpen is an open between its libraryOpen and its libraryEnterParent.
type splitOpen struct {
	plan       pathwalk.Plan // for the last component; without steps, there is no such open
	parent     mountedNode
	isReceived bool // the library receives the parent's descriptor, and does not open it
}

// splitPlan moves the steps for the last component of a resolved open from its plan to c.split, if
// that saves upcalls. It returns openParent, receiveParent or nil.
func (c *libraryChannel) splitPlan(base *inode.Node, mountID int32, result *pathwalk.Resolution) []byte {
	last := len(result.Names) - 1
	// The steps must end with the LOOKUP and a successful OPEN, so that the open cannot block.
	if last+1 < minSplitDepth || !result.EndsWithPlainName() || !c.CanSendDescriptors() || !result.Plan.EndsWithOpen() {
		return nil
	}
	if !slices.Contains(c.splitMountIDs, mountID) {
		c.splitMountIDs = append(c.splitMountIDs, mountID)
		c.library.parents.addUser(mountID)
		c.CloseAtExit()
	}
	c.split = splitOpen{parent: mountedNode{mountID: mountID}}
	if parent := c.library.nodes.FindDirectory(base, result.Names[:last], result.Nodes); parent != nil {
		c.split.parent.nodeID = parent.ID
	}
	exists, hasRoom := c.library.parents.find(c.split.parent)
	if !exists && !hasRoom {
		return nil
	}
	c.split.plan, c.split.isReceived = result.Plan.SplitOffOpen(), exists
	if exists {
		c.library.walker.DiscardSteps(&result.Plan)
		return receiveParent
	}
	return openParent
}

// enterParent exchanges the parent's descriptor through the thread's descriptor
// with that number, and announces the open of the last component.
func (c *libraryChannel) enterParent(u *libraryUpcall, number, socketCookie uint32) libraryReply {
	if c.split.plan.IsEmpty() || c.split.isReceived && c.sendParent(number, socketCookie) != nil {
		c.library.walker.DiscardSteps(&c.split.plan)
		return libraryReply{status: pathwalk.StatusDeclined}
	}
	if !c.split.isReceived {
		if parent, file := c.openDirectory(number); parent != nil && file.MountID == c.split.parent.mountID {
			c.library.parents.add(mountedNode{file.MountID, parent.ID}, file.Descriptor)
		} else if parent != nil {
			unix.Close(file.Descriptor)
		}
	}
	u.CancelAnnouncement()
	ticket := u.AnnounceOpen(c.split.plan)
	c.split = splitOpen{}
	return libraryReply{status: fuse.OK, ticket: ticket}
}

func (c *libraryChannel) sendParent(socketNumber, socketCookie uint32) error {
	descriptor, err := c.library.parents.duplicate(c.split.parent)
	if err != nil {
		return err
	}
	defer unix.Close(descriptor)
	return c.SendDescriptor(socketNumber, socketCookie, descriptor)
}

// CloseUnusedParents closes the descriptors that no open has used since the last call. It must be called once a second.
func (s *Server) CloseUnusedParents() {
	s.parents.closeMatching(func(_ mountedNode, descriptor *parentDescriptor) bool {
		wasUsed := descriptor.isUsed
		descriptor.isUsed = false
		return !wasUsed
	})
}

// CloseAllParents closes every descriptor. umount2 makes no upcall, but umount(8) calls statfs before it.
func (s *Server) CloseAllParents() {
	s.parents.closeMatching(func(mountedNode, *parentDescriptor) bool { return true })
}
