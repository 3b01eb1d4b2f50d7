package identity

import (
	"cmp"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxFileSize is ten times a group file of 10,000 users in 1,000 groups each.
	maxFileSize = 1 << 30
	// maxReadAttempts bounds the retries on a file that is being written in place.
	maxReadAttempts = 5
	// retryInterval is how long a failure to read a user database is reused.
	retryInterval = time.Second
)

// fileSource is a user database in a passwd and a group file. It keeps a parsed
// copy, and compares both files' versions with the copy's on every call.
type fileSource struct {
	files   [2]watchedFile // passwd, group
	current atomic.Pointer[fileSnapshot]
	loading sync.Mutex // held while current is replaced
	refused refusalLog
}

// fileSnapshot is the immutable result of reading the files once.
type fileSnapshot struct {
	versions      [2]fileVersion
	started       time.Time // before either file was opened
	accounts      map[uint32]*account
	unusableLines []string
	err           error // why a file cannot be read
}

func newFileSource(passwdFile, groupFile string) (*fileSource, error) {
	source := &fileSource{}
	for index, name := range []string{passwdFile, groupFile} {
		path, err := filepath.Abs(name)
		if err != nil {
			return nil, err
		}
		source.files[index] = watchedFile{path: path, terminatedPath: []byte(path + "\x00")}
	}
	snapshot := source.loadSnapshot()
	source.current.Store(snapshot)
	return source, snapshot.err
}

// getSnapshot returns a snapshot of the files as they are now.
// The thread may have the credentials of a user who cannot examine them.
func (s *fileSource) getSnapshot() *fileSnapshot {
	snapshot := s.current.Load()
	if snapshot.err == nil && s.isCurrent(snapshot) {
		return snapshot
	}
	RunAsRoot(func() {
		if !s.isCurrent(snapshot) {
			snapshot = s.replaceSnapshot()
		}
	})
	return snapshot
}

func (s *fileSource) findAccount(uid uint32) (*account, error) {
	snapshot := s.getSnapshot()
	if snapshot.err != nil {
		return nil, convertToRefusal(snapshot.err)
	}
	if account := snapshot.accounts[uid]; account != nil {
		return account, nil
	}
	return nil, s.refused.refuseUser(uid, s.files[0].path)
}

// discardAccount has nothing to do, since every call validates the copy.
func (s *fileSource) discardAccount(uint32) {}

func (s *fileSource) isCurrent(snapshot *fileSnapshot) bool {
	// The cause of a failure can end without a new version, as EMFILE does.
	if snapshot.err != nil && time.Since(snapshot.started) > retryInterval {
		return false
	}
	return snapshot.versions == s.getVersions()
}

func (s *fileSource) getVersions() [2]fileVersion {
	return [2]fileVersion{s.files[0].getVersion(), s.files[1].getVersion()}
}

// replaceSnapshot returns a snapshot no older than the call. Concurrent callers
// share one load, even if the files keep changing.
func (s *fileSource) replaceSnapshot() *fileSnapshot {
	called := time.Now()
	s.loading.Lock()
	defer s.loading.Unlock()
	previous := s.current.Load()
	if previous.started.After(called) || s.isCurrent(previous) {
		return previous
	}
	snapshot := s.loadSnapshot()
	if snapshot.err != nil && (previous.err == nil || previous.err.Error() != snapshot.err.Error()) {
		slog.Error("user database is unreadable; refusing every user except root until it is repaired", "error", snapshot.err)
	}
	s.current.Store(snapshot)
	return snapshot
}

func (s *fileSource) loadSnapshot() *fileSnapshot {
	snapshot := &fileSnapshot{started: time.Now()}
	passwd, passwdVersion, passwdErr := s.files[0].readTable()
	group, groupVersion, groupErr := s.files[1].readTable()
	snapshot.versions = [2]fileVersion{passwdVersion, groupVersion}
	if snapshot.err = cmp.Or(passwdErr, groupErr); snapshot.err == nil {
		snapshot.accounts, snapshot.unusableLines = parseAccounts(passwd, group)
	}
	previous := s.current.Load()
	for _, line := range snapshot.unusableLines {
		if previous == nil || !slices.Contains(previous.unusableLines, line) {
			slog.Warn("a line of the user database is unusable", "error", line, "remedy", unusableLineRemedy)
		}
	}
	return snapshot
}

// fileVersion differs after any change to a file's content that follows
// waitForClockTick. It is zero for a file that cannot be examined.
type fileVersion struct {
	device, inode, size uint64
	mode                uint16
	modified, changed   unix.StatxTimestamp
}

type watchedFile struct {
	path           string
	terminatedPath []byte // path and a NUL, so that getVersion does not allocate
}

func (f *watchedFile) getVersion() fileVersion {
	return statVersion(unix.AT_FDCWD, f.terminatedPath)
}

func statVersion(descriptor int, terminatedPath []byte) fileVersion {
	var stat unix.Statx_t
	_, _, errno := unix.Syscall6(unix.SYS_STATX, uintptr(descriptor), uintptr(unsafe.Pointer(&terminatedPath[0])),
		unix.AT_EMPTY_PATH|unix.AT_STATX_FORCE_SYNC, unix.STATX_BASIC_STATS, uintptr(unsafe.Pointer(&stat)), 0)
	if errno != 0 {
		return fileVersion{}
	}
	return fileVersion{
		device: unix.Mkdev(stat.Dev_major, stat.Dev_minor), inode: stat.Ino, size: stat.Size,
		mode: stat.Mode, modified: stat.Mtime, changed: stat.Ctime,
	}
}

// readTable returns the file's text and the version that it belongs to. It
// takes no lock or lease, so it never disturbs the tools that edit the file.
func (f *watchedFile) readTable() (table, fileVersion, error) {
	file, err := os.OpenFile(f.path, os.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return table{}, f.getVersion(), err
	}
	defer file.Close()
	descriptor := int(file.Fd())
	for range maxReadAttempts {
		before := statVersion(descriptor, []byte{0})
		if before.mode&unix.S_IFMT != unix.S_IFREG || before.size > maxFileSize {
			return table{}, before, fmt.Errorf("%s: expected a regular file of at most %d bytes", f.path, maxFileSize)
		}
		waitForClockTick(before.changed)
		// write(2) sets the timestamps before it copies data. SEEK_DATA takes the
		// inode lock, which read(2) on ext4 does not, and so waits for such a write.
		_, _ = unix.Seek(descriptor, 0, unix.SEEK_DATA)
		writeProtectPages(descriptor)
		var text strings.Builder
		text.Grow(int(before.size))
		if _, err := io.Copy(&text, io.NewSectionReader(file, 0, int64(before.size))); err != nil {
			return table{}, before, err
		}
		// The ctime may differ: renaming a new file over this one changes it.
		if after := statVersion(descriptor, []byte{0}); after.size == before.size && after.modified == before.modified {
			return table{name: f.path, text: text.String()}, before, nil
		}
	}
	return table{}, fileVersion{}, fmt.Errorf("%s: modified in place during each of %d reads; replace it by a rename", f.path, maxReadAttempts)
}

// writeProtectPages makes the next store to any shared mapping of a file fault, which sets
// its timestamps. The start of a page's writeback does that, so tmpfs has no such protection.
func writeProtectPages(descriptor int) {
	// Without these calls the file is still readable, so their errors are ignored.
	_ = unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WRITE)
	// That skips a dirty page whose earlier writeback is in progress. Only then is the wait for the disk needed.
	var pages unix.Cachestat_t
	if err := unix.Cachestat(uint(descriptor), &unix.CachestatRange{}, &pages, 0); err != nil || pages.Dirty > 0 {
		_ = unix.SyncFileRange(descriptor, 0, 0, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	}
}

// waitForClockTick returns once a new write would get a ctime other than
// changed. Before Linux 6.13 all writes within one clock tick share a timestamp.
func waitForClockTick(changed unix.StatxTimestamp) {
	last := time.Unix(changed.Sec, int64(changed.Nsec))
	if changed.Nsec == 0 { // The file system may store whole seconds only.
		last = last.Add(time.Second)
	}
	for {
		var now unix.Timespec
		_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // Fails only for an unknown clock.
		// A ctime far in the future means that the clock was set back.
		if remaining := last.Sub(time.Unix(now.Unix())); remaining < 0 || remaining > 2*time.Second {
			return
		}
		time.Sleep(time.Millisecond)
	}
}
