package treecopy

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

const (
	// maxBatchSize bounds the data that one Summarize reads, but for a single larger file.
	maxBatchSize       = 16 << 20
	maxRecheckCount    = 3
	maxDifferenceCount = 1000
)

// Summary is everything about a file that replicas agree on, and its ctime. It
// is zero if the file is gone.
type Summary struct {
	Attributes      protocol.Attributes
	Protection      Protection
	Settings        Settings
	Xattrs, Content Digest // the content is its data, its entries with their IDs, or its target
	ChangeTime      protocol.Timestamp
}

// Summarize implements Source.
func (t *Tree) Summarize(files []protocol.FileID, summaries *[]Summary) error {
	for _, id := range files {
		summary, err := t.summarizeFile(id)
		if ignoreGone(err) != nil {
			return fmt.Errorf("read inode %d: %w", id.Inode, err)
		}
		*summaries = append(*summaries, summary)
	}
	return nil
}

func (t *Tree) summarizeFile(id protocol.FileID) (Summary, error) {
	file, err := t.openWithAttributes(id, unix.O_RDONLY, nil)
	if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	own := &file.Attributes
	s := Summary{ChangeTime: own.ChangeTime, Protection: getProtection(file), Attributes: protocol.Attributes{
		Mode: own.Mode, UID: own.UID, GID: own.GID, Device: own.Device, ModifyTime: own.ModifyTime,
	}}
	if !own.IsDirectory() {
		s.Attributes.Size, s.Attributes.LinkCount = own.Size, own.LinkCount
	}
	if s.Settings, err = t.readAnySettings(file); err != nil {
		return s, err
	}
	_, xattrs, err := t.readXattrs(file)
	if err != nil {
		return s, err
	}
	for name, value := range xattrs {
		addToSet(&s.Xattrs, append([]byte(name+"\x00"), value...))
	}
	switch own.GetType() {
	case unix.S_IFREG:
		s.Content, err = hashData(file)
	case unix.S_IFDIR:
		err = listAll(t, id, func(entries []Entry) error {
			for _, entry := range entries {
				addToSet(&s.Content, fmt.Appendf(nil, "%s\x00%v", entry.Name, entry.ID))
			}
			return nil
		})
	case unix.S_IFLNK:
		var target []byte
		target, err = t.Feed.ReadLink(t.Tree, file)
		s.Content = sha256.Sum256(target)
	}
	return s, err
}

// addToSet makes a digest that does not depend on the order of the members.
func addToSet(set *Digest, member []byte) {
	digest := sha256.Sum256(member)
	subtle.XORBytes(set[:], set[:], digest[:])
}

// hashData leaves out blocks of zeros, so that holes cost nothing and do not count.
// It reads from the disk: a failed writeback leaves clean pages that the disk lacks.
func hashData(file *tree.File) (Digest, error) {
	_, err := unix.FcntlInt(uintptr(file.FD), unix.F_SETFL, unix.O_DIRECT|unix.O_NOATIME)
	if err != nil && !errors.Is(err, unix.EINVAL) { // tmpfs before Linux 6.6
		return Digest{}, err
	}
	hash, size := sha256.New(), file.Attributes.Size
	buffer := allocateAligned(int(min(size+-size%blockSize, maxReadSize)))
	for offset := uint64(0); offset < size; offset += maxReadSize {
		dataOffset, err := findData(file, offset, size)
		if err != nil {
			return Digest{}, err
		}
		offset = dataOffset - dataOffset%blockSize
		count, err := unix.Pread(file.FD, buffer, int64(offset))
		if errors.Is(err, unix.EIO) {
			count, err = rereadThroughCache(file, buffer, offset)
		}
		if err != nil {
			return Digest{}, err
		}
		for start := 0; start < count; start += blockSize {
			if block := buffer[start:min(start+blockSize, count)]; !isZero(block) {
				hash.Write(binary.BigEndian.AppendUint64(nil, offset+uint64(start)))
				hash.Write(block)
			}
		}
	}
	return Digest(hash.Sum(nil)), nil
}

// rereadThroughCache follows a direct read that gave EIO. On XFS one does if it meets a delayed
// allocation (iomap_dio_iter). The clean pages are dropped first, so a real error recurs.
func rereadThroughCache(file *tree.File, buffer []byte, offset uint64) (int, error) {
	fd, err := unix.Open(file.GetPath(), unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	buffered := tree.File{FD: fd}
	defer buffered.Close()
	if err := unix.Fadvise(fd, int64(offset), int64(len(buffer)), unix.FADV_DONTNEED); err != nil {
		return 0, err
	}
	return buffered.ReadAt(buffer, offset)
}

// allocateAligned returns a buffer for O_DIRECT.
func allocateAligned(size int) []byte {
	buffer := make([]byte, size+pageSize)
	start := -uintptr(unsafe.Pointer(&buffer[0])) % pageSize
	return buffer[start:][:size]
}

// describeDifference returns "" if the files are equal.
func (s *Summary) describeDifference(own *Summary) string {
	if own.Attributes.Mode == 0 {
		return "the standby lacks it"
	}
	var parts []string
	describe := func(a *protocol.Attributes) [5]string {
		return [...]string{
			fmt.Sprintf("mode %o", a.Mode), fmt.Sprintf("owner %d:%d", a.UID, a.GID), fmt.Sprintf("mtime %d.%09d", a.ModifyTime.Seconds, a.ModifyTime.Nanoseconds),
			fmt.Sprintf("size %d, device %d", a.Size, a.Device), fmt.Sprintf("%d links", a.LinkCount),
		}
	}
	if s.Attributes != own.Attributes {
		for index, expected := range describe(&s.Attributes) {
			if actual := describe(&own.Attributes)[index]; actual != expected {
				parts = append(parts, fmt.Sprintf("%s on the primary and %s on the standby", expected, actual))
			}
		}
	}
	if s.Protection != own.Protection {
		parts = append(parts, fmt.Sprintf("%v on the primary and %v on the standby", s.Protection, own.Protection))
	}
	if s.Settings.differsFrom(own.Settings) && (own.Settings.IsKnown || s.Settings.ProjectID != 0) {
		parts = append(parts, fmt.Sprintf("%v on the primary and %v on the standby", s.Settings, own.Settings))
	}
	if s.Xattrs != own.Xattrs {
		parts = append(parts, "extended attributes differ")
	}
	if s.Content != own.Content {
		parts = append(parts, "contents differ")
	}
	return strings.Join(parts, "; ")
}

// Report is the result of Compare.
type Report struct {
	FileCount, ByteCount uint64
	BusyCount            uint64   // of files that kept changing, and so were not compared
	Differences          []string // at most 1,000
}

// comparison walks the source, and keeps the files that differed at first sight.
type comparison struct {
	source  Source
	tree    *Tree
	limiter *rate.Limiter
	walkers *errgroup.Group

	mu     sync.Mutex // guards these during the walk
	report Report
	paths  map[protocol.FileID]string // of those files
}

// Compare reads both trees while they change. settle returns once t has every
// change that the source had made when it was called.
func Compare(ctx context.Context, source Source, t *Tree, bytesPerSecond int64, settle func() error) (Report, error) {
	c := &comparison{source: source, tree: t, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), maxReadSize), paths: map[protocol.FileID]string{}}
	if err := settle(); err != nil {
		return c.report, err
	}
	c.walkers, ctx = errgroup.WithContext(ctx)
	c.walkers.SetLimit(workerCount)
	c.walkers.Go(func() error { return c.compareBatch(ctx, "", []Entry{{Name: ".", ID: t.Root}}) })
	c.walkers.Go(func() error { return c.compareDirectory(ctx, "", t.Root) })
	c.walkers.Go(func() error { return c.compareDirectory(ctx, "(unlinked)/", OrphanDirectory) })
	err := c.walkers.Wait()
	for range maxRecheckCount {
		for files := range slices.Chunk(slices.Collect(maps.Keys(c.paths)), maxNamesPerBatch) {
			if err == nil {
				err = c.recheck(files, settle)
			}
		}
	}
	slices.Sort(c.report.Differences)
	c.report.BusyCount, c.report.Differences = uint64(len(c.paths)), c.report.Differences[:min(len(c.report.Differences), maxDifferenceCount)]
	return c.report, err
}

func (c *comparison) compareDirectory(ctx context.Context, prefix string, directory protocol.FileID) error {
	return listAll(c.source, directory, func(entries []Entry) error { return c.compareEntries(ctx, prefix, entries) })
}

func (c *comparison) compareEntries(ctx context.Context, prefix string, entries []Entry) error {
	entries = slices.DeleteFunc(entries, func(entry Entry) bool { return entry.ID == protocol.FileID{} })
	for start, end, size := 0, 0, uint64(0); end < len(entries); {
		size, end = size+entries[end].Attributes.Size, end+1
		if size >= maxBatchSize || end == len(entries) {
			if err := c.compareBatch(ctx, prefix, entries[start:end]); err != nil {
				return err
			}
			start, size = end, 0
		}
	}
	for _, entry := range entries {
		walk := func() error { return c.compareDirectory(ctx, prefix+entry.Name+"/", entry.ID) }
		if entry.Attributes.IsDirectory() && !c.walkers.TryGo(walk) {
			if err := walk(); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *comparison) compareBatch(ctx context.Context, prefix string, entries []Entry) error {
	var files []protocol.FileID
	var cost uint64
	for _, entry := range entries {
		files, cost = append(files, entry.ID), cost+entryCost+entry.Attributes.BlockCount*512
	}
	var expected, own []Summary
	var group errgroup.Group
	group.Go(func() error { return c.source.Summarize(files, &expected) })
	group.Go(func() error { return c.tree.Summarize(files, &own) })
	err := group.Wait()
	c.mu.Lock()
	for index := 0; err == nil && index < len(entries); index++ {
		c.report.FileCount, c.report.ByteCount = c.report.FileCount+1, c.report.ByteCount+expected[index].Attributes.Size
		if expected[index].describeDifference(&own[index]) != "" {
			c.paths[files[index]] = prefix + entries[index].Name
		}
	}
	c.mu.Unlock()
	for ; err == nil && cost > 0; cost -= min(cost, maxReadSize) {
		err = c.limiter.WaitN(ctx, int(min(cost, maxReadSize)))
	}
	return err
}

// recheck decides on those files that the source leaves unchanged meanwhile.
func (c *comparison) recheck(files []protocol.FileID, settle func() error) error {
	var before, own, after []Summary
	for _, step := range []func() error{
		func() error { return c.source.Summarize(files, &before) },
		settle,
		func() error { return c.tree.Summarize(files, &own) },
		func() error { return c.source.Summarize(files, &after) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	for index, id := range files {
		difference := before[index].describeDifference(&own[index])
		if difference != "" && after[index].Attributes.Mode != 0 { // or else its directory tells
			if before[index] != after[index] {
				continue
			}
			c.report.Differences = append(c.report.Differences, fmt.Sprintf("%q: %s", c.paths[id], difference))
		}
		delete(c.paths, id)
	}
	return nil
}
