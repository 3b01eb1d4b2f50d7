package volume

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/changejournal"
	"nelmark.example/nelfs/internal/storage/history"
	"nelmark.example/nelfs/internal/storage/orphan"
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/storage/wal"
)

// stateLockTimeout covers the exit of a server that was just killed.
const stateLockTimeout = 10 * time.Second

// ErrUnsafeFileSystem is the error that Options.AllowUnsafeFileSystem overrides.
var ErrUnsafeFileSystem = tree.ErrUnsafeFileSystem

// CheckFileSystem returns nil if recovery is sound on directory's file system.
func CheckFileSystem(directory string) error { return tree.CheckFileSystem(directory) }

// Initialize creates the state of a new volume. It does not read or change the
// exported tree. The error wraps fs.ErrExist if there is state already.
func Initialize(options Options) error { return initialize(options, false) }

func initialize(options Options, isStandby bool) error {
	if _, err := os.Stat(filepath.Join(options.StateDirectory, backing.StageDirectoryName)); err == nil {
		return fmt.Errorf("state directory %q is already initialized: %w", options.StateDirectory, fs.ErrExist)
	}
	if err := options.checkNesting(); err != nil {
		return err
	}
	if err := os.MkdirAll(options.StateDirectory, 0o700); err != nil {
		return err
	}
	if err := options.checkLayout(); err != nil {
		_ = os.Remove(options.StateDirectory) // a symlink may have put it in the export
		return err
	}
	return createState(options, isStandby, func(*Volume) error { return nil })
}

// AcceptRollback starts a new history from the tree as it is, after a rollback,
// a restore or damage to the log. Every session, lock and open file ends.
func AcceptRollback(options Options) error {
	if err := options.checkLayout(); err != nil {
		return err
	}
	options.keepsExtensions = true
	if err := completeLoggedCalls(options); isRepairable(err) {
		return fmt.Errorf("the log is kept, since it may have acknowledged calls that the tree lacks: %w; "+
			"repair that and repeat this command or, to lose those calls, first delete the file \"log\" in %q", err, options.StateDirectory)
	}
	return createState(options, false, (*Volume).noteAcceptedRollback)
}

func (v *Volume) noteAcceptedRollback() error {
	if err := os.RemoveAll(filepath.Join(v.options.StateDirectory, backing.RollbackMarkerName)); err != nil {
		return err
	}
	return v.store.AddNoteWithReserve(backing.AcceptedRollbackName)
}

// completeLoggedCalls recovers the volume, and closes it.
func completeLoggedCalls(options Options) error {
	v, err := load(options, false)
	if err == nil {
		v, err = newStandby(v).Promote()
	}
	if err != nil {
		return err
	}
	return v.Close()
}

// isRepairable reports whether a recovery has failed for a state of the machine, and not for the content of its log or tree.
func isRepairable(err error) bool {
	causes := []error{unix.EIO, unix.ENOSPC, unix.EDQUOT, unix.EROFS, unix.ENOKEY, unix.ENOMEM, unix.EMFILE, unix.ENFILE}
	return slices.ContainsFunc(causes, func(cause error) bool { return errors.Is(err, cause) })
}

// createState replaces the log, and durably makes the changes of finish in the state directory.
func createState(options Options, isStandby bool, finish func(*Volume) error) error {
	if err := options.checkLayout(); err != nil {
		return err
	}
	lock, err := options.lockState()
	if err != nil {
		return err
	}
	if err := errors.Join(changejournal.Remove(options.StateDirectory), createLog(options), lock.Close()); err != nil {
		return err
	}
	if options.IsReadOnly {
		if err := options.recordFileSystem(); err != nil {
			return err
		}
	}
	v, err := load(options, isStandby)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Join(options.StateDirectory, backing.StageDirectoryName), 0o700), finish(v), v.stateLock.Sync(), v.Close())
}

// createLog borrows from the orphans' reserve on a full disk: a deleted log can need more blocks than it has freed.
func createLog(options Options) error {
	if options.LogSize == 0 {
		var status unix.Statfs_t
		if err := unix.Statfs(options.StateDirectory, &status); err != nil {
			return fmt.Errorf("statfs of state directory %q: %w", options.StateDirectory, err)
		}
		options.LogSize = wal.SelectRingSize(status.Bavail * uint64(status.Frsize))
	}
	create := func() error { return wal.Create(options.getLogOptions()) }
	err := create()
	if !errors.Is(err, unix.ENOSPC) {
		return err
	}
	orphans, openErr := orphan.OpenDirectory(filepath.Join(options.StateDirectory, backing.OrphanDirectoryName))
	if openErr != nil {
		return err
	}
	defer orphans.Close()
	return orphans.UseReserve(create)
}

// checkState refuses a state directory that a server must not answer from.
func (o *Options) checkState() error {
	if _, err := os.Stat(filepath.Join(o.StateDirectory, backing.StageDirectoryName)); errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("state directory %q is empty or missing, so its disk is not mounted, was replaced, or is new; "+
			"mount the right disk or, for a new volume, run `nelfs volume init`", o.StateDirectory)
	}
	if evidence, err := os.ReadFile(filepath.Join(o.StateDirectory, backing.RollbackMarkerName)); err == nil {
		return history.RollbackError{Evidence: string(evidence)}
	}
	if err := o.checkLayout(); err != nil || !o.IsReadOnly {
		return err
	}
	return o.checkRecordedFileSystem()
}

func (o *Options) checkLayout() error {
	resolved := *o
	var mountIDs [2]uint64
	for index, directory := range []*string{&resolved.ExportDirectory, &resolved.StateDirectory} {
		var status unix.Statx_t
		if err := unix.Statx(unix.AT_FDCWD, *directory, 0, unix.STATX_MNT_ID, &status); err != nil {
			return fmt.Errorf("directory %q: %w", *directory, err)
		}
		mountIDs[index] = status.Mnt_id
		var err error
		if *directory, err = filepath.EvalSymlinks(*directory); err != nil {
			return err
		}
	}
	if err := resolved.checkNesting(); err != nil {
		return err
	}
	if o.IsReadOnly {
		return checkReadOnlyTree(o.ExportDirectory)
	}
	if mountIDs[0] != mountIDs[1] {
		return fmt.Errorf("state directory %q is not on the same mount as export directory %q, so it cannot hold unlinked open files; %s",
			o.StateDirectory, o.ExportDirectory, layoutRemedy)
	}
	err := CheckFileSystem(o.ExportDirectory)
	if o.AllowUnsafeFileSystem && errors.Is(err, ErrUnsafeFileSystem) {
		return nil
	}
	return err
}

const layoutRemedy = "export a subdirectory of the file system, and put the state directory beside it"

func (o *Options) checkNesting() error {
	isWithin := func(inner, outer string) bool {
		relative, err := filepath.Rel(outer, inner)
		return err == nil && filepath.IsLocal(relative)
	}
	if isWithin(o.StateDirectory, o.ExportDirectory) || isWithin(o.ExportDirectory, o.StateDirectory) {
		return fmt.Errorf("of state directory %q and export directory %q, one is inside the other; %s",
			o.StateDirectory, o.ExportDirectory, layoutRemedy)
	}
	return nil
}

// lockState excludes other processes from the volume until the result is closed.
func (o *Options) lockState() (*os.File, error) {
	directory, err := os.Open(o.StateDirectory)
	if err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(5 * time.Millisecond) {
		err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return directory, nil
		}
		if time.Since(start) > stateLockTimeout {
			_ = directory.Close()
			return nil, fmt.Errorf("lock state directory %q: %w; stop the server that is using it", o.StateDirectory, err)
		}
	}
}
