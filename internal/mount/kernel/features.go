package kernel

import (
	"errors"
	"log/slog"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/annotation"
	"nelmark.example/nelfs/internal/mount/caller"
	"nelmark.example/nelfs/internal/mount/fusedev"
	"nelmark.example/nelfs/internal/sys/privatethread"
)

// Features is how this kernel's FUSE behaves. Its version does not tell, since distributions backport.
type Features struct {
	KeepsDentryAfterError bool  // a LOOKUP that fails, other than with ENOENT or ESTALE, leaves its dentry valid
	HasSharedMappings     bool  // MAP_SHARED works with direct I/O, and does not give ENODEV
	HasBirthTime          bool  // statx reaches the file system
	HasPrune              bool  // single unused inodes can be evicted
	RefusesFileHandles    bool  // name_to_handle_at gives EOPNOTSUPP, not a handle that soon is stale
	ShowsStacks           bool  // see caller.KernelStack
	AdvancesRingPosition  bool  // see LosesOffset; without O_DIRECT
	IdentifiesRings       bool  // annotations show the submissions of io_uring
	AnnotationError       error // why requests have no annotation, or nil
}

// Probe tries each feature, once, on a mount of its own. After an error all are false.
var Probe = sync.OnceValues(func() (features Features, err error) {
	probed := &featureProbe{probeFileSystem: probeFileSystem{fuse.NewDefaultRawFileSystem()}}
	canPrune, err := runProbe(probed, func(root int) error {
		file, err := unix.Openat(root, "file", unix.O_CLOEXEC, 0)
		if err != nil {
			return err
		}
		defer unix.Close(file)
		_, _, handleErr := unix.NameToHandleAt(file, "", unix.AT_EMPTY_PATH)
		_ = unix.Statx(file, "", unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BTIME, new(unix.Statx_t)) // only its request matters
		features = Features{
			KeepsDentryAfterError: probed.keepsDentry(root), HasSharedMappings: canMapShared(file), HasBirthTime: probed.hasStatx.Load(),
			RefusesFileHandles: errors.Is(handleErr, unix.EOPNOTSUPP),
		}
		return nil
	})
	if err == nil {
		features.HasPrune, features.ShowsStacks, features.AdvancesRingPosition = canPrune, caller.CanReadKernelStacks(), !LosesOffset(0)
		features.IdentifiesRings, features.AnnotationError = EnableAnnotation()
	}
	return features, err
})

// EnableAnnotation calls annotation.Enable once.
var EnableAnnotation = sync.OnceValues(func() (identifiesRings bool, _ error) {
	return annotation.Enable(func(fileSystem fuse.RawFileSystem, probe func(root int) error) error {
		_, err := runProbe(fileSystem, probe)
		return err
	})
})

// runProbe serves fileSystem on a detached mount, and runs probe with the limits of
// privatethread.Run, so that a process that is killed meanwhile can exit.
func runProbe(fileSystem fuse.RawFileSystem, probe func(root int) error) (canPrune bool, _ error) {
	if _, err := privatethread.ListRuntimeDescriptors(); err != nil { // now, or it would cache those of this connection too
		return false, err
	}
	options := fusedev.Options{Protocol: ProtocolOptions, Logger: slog.New(slog.DiscardHandler)}
	err := fusedev.ServeDetached(fileSystem, options, func(connection *fusedev.Connection, sharedRoot int) error {
		var probeErr error
		err := privatethread.Run(func() {
			var root int
			if root, probeErr = unix.Open("/proc/self/fd/"+strconv.Itoa(sharedRoot), unix.O_PATH|unix.O_CLOEXEC, 0); probeErr == nil {
				defer unix.Close(root)
				probeErr = probe(root)
			}
		})
		canPrune = connection.CanPrune()
		return errors.Join(err, probeErr)
	})
	return canPrune, err
}

// GetFeatures ignores a failure of the probe: the mount is correct without any feature.
func GetFeatures() Features {
	features, _ := Probe()
	return features
}

func canMapShared(file int) bool {
	memory, err := unix.Mmap(file, 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	_ = unix.Munmap(memory) // fails only if Mmap has
	return err == nil
}

// featureProbe is a probeFileSystem whose entries expire at once, and whose lookups can fail.
type featureProbe struct {
	probeFileSystem
	nextStatus atomic.Int32 // of one lookup
	hasStatx   atomic.Bool
}

// keepsDentry fails one lookup of a known name with each error. A kernel
// that invalidates the dentry makes a second lookup, which succeeds.
func (p *featureProbe) keepsDentry(root int) bool {
	for _, errno := range []unix.Errno{unix.EACCES, unix.ETIMEDOUT, unix.EIO, unix.ENFILE} {
		p.nextStatus.Store(int32(errno))
		err := unix.Statx(root, "file", unix.AT_STATX_DONT_SYNC, 0, new(unix.Statx_t))
		if !errors.Is(err, errno) {
			return false
		}
	}
	return true
}

func (p *featureProbe) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	p.probeFileSystem.Lookup(cancel, header, name, out)
	out.EntryValid = 0
	return fuse.Status(p.nextStatus.Swap(0))
}

func (p *featureProbe) Statx(<-chan struct{}, *fuse.StatxIn, *fuse.StatxOut) fuse.Status {
	p.hasStatx.Store(true)
	return fuse.EIO
}
