// Package snapshotindex is the FUSE file system at /.snapshots. It lists VOLUME/NAME
// directories without a server, and has a snapshot mounted on one when a program enters it.
//
// It does the job of autofs, which not every kernel has. A stat of NAME mounts it too, since a
// program such as `cp -x` relies on its device. Only one of browsingPrograms that has just listed the volume's
// snapshots gets the placeholder's attributes instead, so `ls -l` is free.
//
// A request inside a placeholder cannot wait for the mount: the kernel holds the placeholder's
// lock, which mount(2) needs, and the walk has passed the mountpoint already. So it starts the mount, and
// fails with ESTALE. The kernel then repeats the path once, and revalidates each name without a
// lock. That thread's lookup of NAME waits for the mount, and its walk crosses into it.
//
// Invariant: a name keeps its node while it is listed, since the kernel detaches the mounts on a name that changes.
package snapshotindex

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/procstatus"
)

const (
	subtype = "snapshot-index"
	// FileSystemType is the index's type in the mount table.
	FileSystemType = "fuse." + subtype

	// cacheTimeout is how long the kernel may show a name that is no longer listed.
	cacheTimeout = time.Second
	// listingTimeout is how long after its listing a process's stat mounts nothing.
	listingTimeout = 10 * time.Second
	// mountTimeout also ends the deadlock of a retry whose dentry was evicted meanwhile, which would block the mount's own walk.
	mountTimeout = 20 * time.Second
)

// browsingPrograms stat each name of a listing, to show or complete it, and never rely on its device afterwards.
var browsingPrograms = []string{"ls", "bash", "zsh", "tcsh", "fish"}

// Entry is a directory in the index.
type Entry struct {
	Name string    `json:"name"`
	Time time.Time `json:"time"`
	Mode uint32    `json:"mode"`
	UID  uint32    `json:"uid"`
	GID  uint32    `json:"gid"`
}

// Source is the mount process.
type Source interface {
	// List returns the snapshots of volume or, for "", the volumes that have any.
	List(volume string) ([]Entry, error)
	// Mount succeeds if the snapshot is mounted already.
	Mount(volume, snapshot string) error
	GetProcessID() uint32
}

// Mount serves the index at path, and returns a function that waits until it has been unmounted.
func Mount(path, sourceName string, source Source) (wait func(), _ error) {
	server, err := fs.Mount(path, &directory{source: source, node: node{entry: Entry{Mode: 0o555, Time: time.Now()}}}, &fs.Options{
		EntryTimeout: new(cacheTimeout), NullPermissions: true,
		MountOptions: fuse.MountOptions{
			AllowOther: true, FsName: sourceName, Name: subtype, DisableReadDirPlus: true, DisableXAttrs: true, MaxWrite: 4096,
			DirectMountStrict: true, DirectMountFlags: unix.MS_RDONLY | unix.MS_NODEV | unix.MS_NOSUID | unix.MS_NOEXEC,
		},
	})
	if err != nil {
		return nil, err
	}
	return server.Wait, nil
}

// node is what all directories have in common.
type node struct {
	fs.Inode
	mu    sync.Mutex // guards entry, and the changing fields of a directory or placeholder
	entry Entry
}

func (n *node) getNode() *node { return n }

func (n *node) fillAttributes(attributes *fuse.Attr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	attributes.Mode, attributes.Uid, attributes.Gid = unix.S_IFDIR|n.entry.Mode, n.entry.UID, n.entry.GID
	attributes.Nlink = 1 // "unknown" to find(1), which takes 2 for a directory without subdirectories
	attributes.SetTimes(&n.entry.Time, &n.entry.Time, &n.entry.Time)
}

func (n *node) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.fillAttributes(&out.Attr)
	return 0
}

// directory is the root if volume is empty, and otherwise has that volume's placeholders.
type directory struct {
	node
	source       Source
	volume       string
	listingTimes map[uint32]time.Time // by process ID
}

// readProcessID returns zero if the requesting thread is in another PID namespace, or has been killed.
func readProcessID(ctx context.Context) uint32 {
	return procstatus.ReadID(getThreadID(ctx), "Tgid")
}

func (d *directory) noteListing(process uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	maps.DeleteFunc(d.listingTimes, func(_ uint32, listed time.Time) bool { return time.Since(listed) > listingTimeout })
	d.listingTimes[process] = time.Now()
}

// isBrowsing reports whether a stat by process must not mount a snapshot. The mount process would wait for itself.
func (d *directory) isBrowsing(process uint32) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return time.Since(d.listingTimes[process]) <= listingTimeout || process == d.source.GetProcessID()
}

func (d *directory) Readdir(ctx context.Context) (fs.DirStream, syscall.Errno) {
	if d.volume != "" && slices.Contains(browsingPrograms, procstatus.ReadField(getThreadID(ctx), "Name")) {
		d.noteListing(readProcessID(ctx))
	}
	entries, err := d.source.List(d.volume)
	if err != nil {
		return nil, unix.ENOTCONN
	}
	names := []fuse.DirEntry{{Name: ".", Mode: unix.S_IFDIR}, {Name: "..", Mode: unix.S_IFDIR}}
	for _, entry := range entries {
		names = append(names, fuse.DirEntry{Name: entry.Name, Mode: unix.S_IFDIR})
	}
	return fs.NewListDirStream(names), 0
}

func (d *directory) Lookup(ctx context.Context, name string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child := d.GetChild(name)
	switch entries, err := d.source.List(d.volume); {
	case err == nil:
		index := slices.IndexFunc(entries, func(entry Entry) bool { return entry.Name == name })
		if index < 0 {
			return nil, unix.ENOENT
		} else if child == nil {
			child = d.addChild(ctx, name)
		}
		found := getNode(child)
		found.mu.Lock()
		found.entry = entries[index]
		found.mu.Unlock()
	case child == nil: // A known name outlasts a handoff of the mount process.
		return nil, unix.ENOTCONN
	}
	if target, isPlaceholder := child.Operations().(*placeholder); isPlaceholder {
		target.waitForMount(ctx)
	}
	getNode(child).fillAttributes(&out.Attr)
	return child, 0
}

func getNode(inode *fs.Inode) *node {
	return inode.Operations().(interface{ getNode() *node }).getNode()
}

func (d *directory) addChild(ctx context.Context, name string) *fs.Inode {
	var operations fs.InodeEmbedder = &directory{source: d.source, volume: name, listingTimes: map[uint32]time.Time{}}
	if d.volume != "" {
		operations = &placeholder{parent: d, name: name, retries: map[uint32]*attempt{}}
	}
	return d.NewInode(ctx, operations, fs.StableAttr{Mode: unix.S_IFDIR})
}

// placeholder is the directory on which a snapshot is mounted.
type placeholder struct {
	node
	parent  *directory
	name    string
	running *attempt            // or nil
	retries map[uint32]*attempt // by the ID of each thread that has got ESTALE
}

// attempt is one call of Source.Mount.
type attempt struct {
	done chan struct{}
	err  error // set before done is closed
}

func (a *attempt) hasFailed() bool {
	select {
	case <-a.done:
		return a.err != nil
	default:
		return false
	}
}

func getThreadID(ctx context.Context) uint32 {
	caller, _ := fuse.FromContext(ctx) // each request has one
	return caller.Pid
}

// startMount returns the error for a request inside the placeholder.
func (p *placeholder) startMount(ctx context.Context) syscall.Errno {
	thread := getThreadID(ctx)
	p.mu.Lock()
	defer p.mu.Unlock()
	if previous := p.retries[thread]; previous != nil && previous.hasFailed() { // The mount process has logged the cause.
		delete(p.retries, thread)
		return unix.EIO
	}
	if p.running == nil {
		p.running = &attempt{done: make(chan struct{})}
		go p.runAttempt(p.running)
	}
	p.retries[thread] = p.running
	return unix.ESTALE
}

func (p *placeholder) runAttempt(running *attempt) {
	result := make(chan error, 1)
	go func() { result <- p.parent.source.Mount(p.parent.volume, p.name) }()
	select {
	case running.err = <-result:
	case <-time.After(mountTimeout):
		running.err = errors.New("the mount process did not answer")
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	close(running.done)
	if p.running = nil; running.err == nil {
		clear(p.retries)
	}
}

// waitForMount delays only a retry. The mount process itself looks the placeholder up too.
func (p *placeholder) waitForMount(ctx context.Context) {
	p.mu.Lock()
	awaited := p.retries[getThreadID(ctx)]
	p.mu.Unlock()
	if awaited != nil {
		<-awaited.done // An interruption would have to fail the lookup, and so detach the mount.
	}
}

func (p *placeholder) Lookup(ctx context.Context, _ string, _ *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return nil, p.startMount(ctx)
}

func (p *placeholder) Getattr(ctx context.Context, file fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	if p.parent.isBrowsing(readProcessID(ctx)) {
		return p.node.Getattr(ctx, file, out)
	}
	return p.startMount(ctx)
}

func (p *placeholder) Opendir(ctx context.Context) syscall.Errno { return p.startMount(ctx) }

// Access is the request for chdir too.
func (p *placeholder) Access(ctx context.Context, _ uint32) syscall.Errno { return p.startMount(ctx) }

var (
	_ fs.NodeGetattrer = (*node)(nil)
	_ fs.NodeLookuper  = (*directory)(nil)
	_ fs.NodeReaddirer = (*directory)(nil)
	_ fs.NodeLookuper  = (*placeholder)(nil)
	_ fs.NodeOpendirer = (*placeholder)(nil)
	_ fs.NodeAccesser  = (*placeholder)(nil)
)
