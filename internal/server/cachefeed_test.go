package server

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/changefeed"
	"nelmark.example/nelfs/internal/storage/fill"
	"nelmark.example/nelfs/internal/storage/keylock"
	"nelmark.example/nelfs/internal/storage/lockorder"
	"nelmark.example/nelfs/internal/wire/cachewire"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// filledEntry is a value that a cache may keep until the feed has one of its keys.
type filledEntry struct {
	keys  []cachewire.Key
	value any
}

// fillTree returns all that a cache can have of the tree, by a description. It looks up names, and the listed ones, in each directory.
func (c *scriptedCache) fillTree(names []string) map[string]filledEntry {
	entries := map[string]filledEntry{}
	var addFile func(file protocol.FileID)
	addFile = func(file protocol.FileID) {
		inode, keys := c.fillInode(file), []cachewire.Key{makeInodeKey(file)}
		if inode.Lifetime == 0 {
			return
		}
		inode.Lifetime, inode.Attributes.BlockCount = 0, 0
		if inode.Attributes.GetType() == unix.S_IFREG {
			entries[fmt.Sprint("data of ", file)] = filledEntry{keys, c.fillData(file).Data}
		}
		if !inode.Attributes.IsDirectory() {
			entries[fmt.Sprint("inode ", file)] = filledEntry{keys, inode}
			return
		}
		entries[fmt.Sprint("permissions of ", file)] = filledEntry{keys, []any{inode.Attributes.Mode, inode.Attributes.UID, inode.Attributes.GID, inode.ACL}}
		listing, allNames := c.fillListing(file).Listing, slices.Clone(names)
		entries[fmt.Sprint("contents of ", file)] = filledEntry{append(keys, makeContentsKey(file)), []any{inode, listing}}
		for _, listed := range listing[2:] {
			allNames = append(allNames, listed.Name)
		}
		for _, name := range slices.Compact(slices.Sorted(slices.Values(allNames))) {
			var child protocol.FileID
			result := c.fillEntry(cachewire.Fill{Kind: cachewire.FillPath, File: file, Path: name})
			if require.NotZero(c.t, result.Lifetime); !result.IsAbsent {
				child = result.Inodes[0].ID
				addFile(child)
			}
			entries[fmt.Sprint("name ", name, " in ", file)] = filledEntry{[]cachewire.Key{makeNameKey(file, name)}, child}
		}
	}
	addFile(c.root)
	return entries
}

// The entries that no change invalidates must equal those of a new fill, and each call must invalidate only its own.
func TestFeedHasEveryChange(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "tmpfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := startCacheFixture(t, fileSystem)
			f.setAccessTime("show/shot/link", time.Unix(1000, 0))
			client, write := f.startWriter()
			otherCache := f.connectCache()
			makeRequest := func(op protocol.Op, path string, change func(*protocol.Request)) protocol.Request {
				request := asRoot(makePathRequest(op, path))
				change(&request)
				return request
			}
			changeWrite := func(change func(*protocol.Request)) protocol.Request {
				request := write
				change(&request)
				return request
			}
			setAttributes := func(path string, change protocol.AttributeChange) protocol.Request {
				return makeRequest(protocol.OpSetAttributes, path, func(r *protocol.Request) { r.Change = &change })
			}
			read := changeWrite(func(r *protocol.Request) { r.Op, r.Data, r.Length = protocol.OpRead, nil, 1 })
			list := makeFileRequest(protocol.OpReadDirectory, client.requireSuccess(asRoot(makePathRequest(protocol.OpOpen, "show/shot"))))
			exchange, acl := makeRename("show/shot/new", "private"), "\x02\x00\x00\x00\x01\x00\x07\x00\xff\xff\xff\xff\x02\x00\x05\x00\xe8\x03\x00\x00"+
				"\x04\x00\x05\x00\xff\xff\xff\xff\x10\x00\x05\x00\xff\xff\xff\xff\x20\x00\x05\x00\xff\xff\xff\xff"
			exchange.Mode = unix.RENAME_EXCHANGE
			for index, request := range []protocol.Request{
				write,
				changeWrite(func(r *protocol.Request) { r.Flags = protocol.FlagAppend }),
				changeWrite(func(r *protocol.Request) { r.Flags, r.Offset = protocol.FlagDeferrable, fileSize+1 }),
				changeWrite(func(r *protocol.Request) { r.Flags, r.Offset = protocol.FlagDeferrable, fileSize+2 }),
				changeWrite(func(r *protocol.Request) { r.Offset, r.Data = fileSize+3, bytes.Repeat([]byte("y"), 512<<10) }),
				changeWrite(func(r *protocol.Request) { r.Op, r.Data, r.Length = protocol.OpAllocate, nil, 900<<10 }),
				setAttributes(filePath, protocol.AttributeChange{Mask: protocol.ChangeTimes}),
				read,
				setAttributes(filePath, protocol.AttributeChange{Mask: protocol.ChangeSize, Size: 10}),
				changeWrite(func(r *protocol.Request) { r.Op, r.Data, r.Length, r.Mode = protocol.OpRead, nil, 1, protocol.ReadPart }),
				setAttributes("show", protocol.AttributeChange{Mask: protocol.ChangeOwner, UID: 5, GID: 6}),
				makeChmod("show/shot", 0o750),
				makeRequest(protocol.OpSetXattr, "show", func(r *protocol.Request) { r.Name, r.Data = "system.posix_acl_access", []byte(acl) }),
				makeRequest(protocol.OpRemoveXattr, "show", func(r *protocol.Request) { r.Name = "system.posix_acl_access" }),
				list,
				asRoot(makePathRequest(protocol.OpReadLink, "show/shot/link")),
				makeRequest(protocol.OpCreate, "show/new", func(r *protocol.Request) { r.OpenFlags, r.Mode = unix.O_CREAT|unix.O_RDWR, 0o644 }),
				makeRequest(protocol.OpCreate, filePath, func(r *protocol.Request) { r.OpenFlags = unix.O_TRUNC | unix.O_RDWR }),
				makeRequest(protocol.OpMakeNode, "show/shot/new", func(r *protocol.Request) { r.Mode = unix.S_IFDIR | 0o755 }),
				makeRequest(protocol.OpLink, filePath, func(r *protocol.Request) { r.Destination = &protocol.Location{Path: "new"} }),
				makeRename("show/shot/other", "new"),
				exchange,
				makeRename("show/shot", "moved"),
				asRoot(makePathRequest(protocol.OpUnlink, "moved/file")),
				asRoot(makePathRequest(protocol.OpRemoveDirectory, "private")),
			} {
				waitForClockTick()
				names := []string{"new", "moved", "other", "shot", "file", "private"}
				f.cache.readChanges()
				before := f.cache.fillTree(names)
				client.requireSuccess(request)
				waitForClockTick()
				shared := otherCache.fillTree(names)
				changes, after, survivorCount := f.cache.readChanges(), f.cache.fillTree(names), 0
				require.NotEqual(t, before, after, "call %d (%v) has changed nothing", index, request.Op)
				require.NotContains(t, changes, keyAll)
				for description, entry := range before {
					if current, exists := after[description]; exists && !slices.ContainsFunc(entry.keys, func(key cachewire.Key) bool { return slices.Contains(changes, key) }) {
						require.Equal(t, entry.value, current.value, "stale entry after call %d (%v): %s", index, request.Op, description)
						survivorCount++
					}
				}
				require.Greater(t, survivorCount, len(before)/2)
				require.Equal(t, after, shared, "a shared fill is stale after call %d (%v)", index, request.Op)
			}
		})
	}
}

func TestChangeIsInFeedAndPendingBeforeItExecutes(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	directory, file := f.findFile("show/shot"), f.findFile(filePath)
	finish := f.pauseMutation(f.connectPipe(), makeRename(filePath, "show/shot/new"))
	require.ElementsMatch(t, f.cache.readChanges(), []cachewire.Key{
		makeNameKey(directory, "file"), makeNameKey(directory, "new"), makeContentsKey(directory), makeInodeKey(file),
	}, "a running change is not in the feed")
	for _, name := range []string{"file", "new"} {
		require.Zero(t, f.cache.fillEntry(cachewire.Fill{Kind: cachewire.FillPath, File: directory, Path: name}).Lifetime, "a pending name was filled")
	}
	require.Zero(t, f.cache.fillInode(file).Lifetime, "a pending inode was filled")
	require.Zero(t, f.cache.fillData(file).Lifetime, "pending data was filled")
	require.Zero(t, f.cache.fillListing(directory).Lifetime, "a pending listing was filled")
	require.False(t, f.cache.fillInode(directory).HasContents, "a directory's pending times were filled")
	require.NotZero(t, f.cache.fillPath("show/shot/other").Inodes[2].Lifetime, "a path through the directory is not affected")
	finish()
	require.True(t, f.cache.fillInode(directory).HasContents)
	require.True(t, f.cache.fillPath(filePath).IsAbsent)
}

func TestChangeFromBeforeTheFirstCacheIsPending(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	file := f.findFile(filePath)
	f.cache.Close()
	hub := f.server.volumes["volume"].caches
	require.Eventually(t, func() bool {
		hub.mu.Lock()
		defer hub.mu.Unlock()
		return len(hub.peers) == 0
	}, testTimeout, time.Millisecond)
	position := f.volume.GetFiller().Feed.GetPosition()
	defer f.pauseMutation(f.connectPipe(), makeChmod(filePath, 0o600))()
	require.Equal(t, position, f.volume.GetFiller().Feed.GetPosition(), "the feed records changes without a cache")
	require.Zero(t, f.connectCache().fillInode(file).Lifetime, "a pending inode was filled")
}

// A path's fill releases the locks of each component before it reads the next.
func TestFillPrecedesChangeThatOverlapsIt(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	filler, mutator := f.volume.GetFiller(), f.connectPipe()
	entries := mutator.requireSuccess(makePathRequest(protocol.OpLookup, filePath)).Entries
	directory, file := entries[0].Node.ID, entries[2].Node.ID
	filler.Pages = observedPageOwners{filler.Pages, func(inspected protocol.FileID) {
		if inspected == file {
			mutator.requireSuccess(makeChmod("show", 0o700))
		}
	}}
	f.cache = f.connectCache() // its goroutines follow that assignment
	result := f.cache.fillPath(filePath)
	require.EqualValues(t, 0o755, result.Inodes[0].Attributes.Mode&0o777)
	require.Equal(t, []cachewire.Key{makeInodeKey(directory)}, f.cache.readChanges())
	require.LessOrEqual(t, result.Position, f.cache.cursor-1, "the change does not invalidate the fill")
}

// observedPageOwners runs onInspection inside each fill of a file.
type observedPageOwners struct {
	fill.PageOwners
	onInspection func(protocol.FileID)
}

func (o observedPageOwners) HasPageOwner(file protocol.FileID) bool {
	o.onInspection(file)
	return o.PageOwners.HasPageOwner(file)
}

func TestMkdirOfExistingNameIsNoChange(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	client := f.connectPipe()
	for path, expected := range map[string]unix.Errno{"show": unix.EEXIST, "show/shot": unix.EEXIST, filePath: unix.EEXIST, "private/file": unix.EACCES} {
		mkdir := makePathRequest(protocol.OpMakeNode, path)
		mkdir.Mode = unix.S_IFDIR | 0o755
		require.Equal(t, expected, client.makeCall(mkdir).Errno)
		require.Empty(t, f.cache.readChanges(), "a mkdir without an effect has invalidated entries")
	}
	mkdir := makePathRequest(protocol.OpMakeNode, "show")
	mkdir.Mode, mkdir.ExpectedEntries = unix.S_IFDIR|0o755, []protocol.ExpectedEntry{{Parent: f.findFile("private")}}
	require.Equal(t, unix.ESTALE, client.makeCall(mkdir).Errno)
}

func TestOverflowOfFeedInvalidatesAll(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	feed, client := f.volume.GetFiller().Feed, f.cache.attachClient(f.connectMount())
	appendKeys := func(count int) {
		for index := range count {
			feed.Append(makeInodeKey(protocol.FileID{Inode: uint64(index)}))
		}
	}
	appendKeys(cachewire.MaxChangeCount + 1)
	require.Equal(t, cachewire.VerdictRefused, f.cache.getVerdict(cachewire.Check{Client: client.ID}), "a reply passed before its cache had all changes")
	result := f.cache.validateChecks(cachewire.Check{Client: client.ID})
	require.Equal(t, []cachewire.Key{makeInodeKey(protocol.FileID{Inode: cachewire.MaxChangeCount})}, result.Changes)
	require.Equal(t, cachewire.VerdictValid, result.Results[0].Verdict)

	appendKeys(changefeed.Capacity + 1)
	require.True(t, slices.Equal([]cachewire.Key{keyAll}, f.cache.readChanges()), "overwritten changes are lost")
	require.Equal(t, feed.GetPosition(), f.cache.cursor)
}

func TestOverlongNameDoesNotReachCaches(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	name := strings.Repeat("n", protocol.MaxNameSize+1)
	require.Equal(t, unix.ENAMETOOLONG, f.connectPipe().makeCall(asRoot(makePathRequest(protocol.OpUnlink, name))).Errno)
	require.NotContains(t, f.cache.readChanges(), makeNameKey(f.cache.root, name))
	for _, path := range []string{name, "", ".", "..", "../state", "/show"} {
		require.Zero(t, f.cache.fillPath(path).Lifetime, path)
	}
	require.Len(t, f.cache.fillPath("show/../private").Inodes, 1)
	require.Len(t, f.cache.fillPath("show/shot/link/x").Inodes, 3)
}

func TestForeignChangeInvalidatesAll(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	require.NoError(t, exec.CommandContext(t.Context(), "chmod", "600", filepath.Join(f.export, filePath)).Run())
	require.Contains(t, f.cache.readChanges(), keyAll, "another process's change is not in the feed")
	require.Empty(t, f.cache.readChanges())
}

func TestChangeThroughLinkOutsideExportInvalidatesItsFile(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs"} {
		f := startCacheFixture(t, fileSystem)
		file, link := f.findFile(filePath), filepath.Join(f.export, "../link")
		for _, command := range [][]string{{"ln", filepath.Join(f.export, filePath)}, {"chmod", "600"}, {"truncate", "-s", "1"}, {"rm"}} {
			require.NoError(t, exec.CommandContext(t.Context(), command[0], append(command[1:], link)...).Run())
			changes := f.cache.readChanges()
			require.Contains(t, changes, makeInodeKey(file), "%s through another link is not in the feed", command[0])
			require.NotContains(t, changes, keyAll)
		}
	}
}

func TestRemovedDirectoryOutsideExportInvalidatesOnlyItself(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	file := f.findFile(filePath)
	version := f.cache.fillInode(file).PageVersion
	const script = `import os, sys
for _ in range(1000):  # some events are read while the inode is being reused
    os.mkdir(sys.argv[1]); open(sys.argv[1] + "/file", "w").close(); os.unlink(sys.argv[1] + "/file"); os.rmdir(sys.argv[1])`
	require.NoError(t, exec.CommandContext(t.Context(), "python3", "-c", script, filepath.Join(f.export, "../temporary")).Run())
	changes := slices.Concat(f.cache.readChanges(), f.cache.readChanges()) // they may exceed one response
	require.NotEmpty(t, changes)
	require.NotContains(t, changes, keyAll, "a change outside the export has emptied the caches")
	require.Equal(t, version, f.cache.fillInode(file).PageVersion)
}

func TestSecurityPolicyChangeInvalidatesAll(t *testing.T) {
	defer func(path string) { fill.PolicyStatusPath = path }(fill.PolicyStatusPath)
	fill.PolicyStatusPath = filepath.Join(t.TempDir(), "status")
	require.NoError(t, os.WriteFile(fill.PolicyStatusPath, make([]byte, 20), 0o644))
	f := startCacheFixture(t, "tmpfs")
	require.Zero(t, f.cache.fillAccount(0).Lifetime, "a cache may decide for root")
	require.NotZero(t, f.cache.fillAccount(artist.UID).Lifetime)
	require.Empty(t, f.cache.readChanges())
	require.NoError(t, os.WriteFile(fill.PolicyStatusPath, bytes.Repeat([]byte{1}, 20), 0o644))
	require.Equal(t, []cachewire.Key{keyAll}, f.cache.readChanges(), "the new policy is not in the feed")
}

func TestAccessTimeUpdateIsChange(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	client := f.connectPipe()
	openFile := func(path string) *protocol.Reply {
		return client.requireSuccess(makePathRequest(protocol.OpOpen, path))
	}
	for _, c := range []struct {
		path    string
		request protocol.Request
		makeKey func(protocol.FileID) cachewire.Key
	}{
		{filePath, makeFileRequest(protocol.OpRead, openFile(filePath)), makeInodeKey},
		{"show", makeFileRequest(protocol.OpReadDirectory, openFile("show")), makeContentsKey},
		{"show/shot/link", makePathRequest(protocol.OpReadLink, "show/shot/link"), makeInodeKey},
		{"show/shot/link", makePathRequest(protocol.OpLookup, "show/shot/link/name"), makeInodeKey},
	} {
		oldTime, file := time.Unix(1000, 0), f.findFile(c.path)
		f.setAccessTime(c.path, oldTime)
		inode := f.cache.fillInode(file)
		require.False(t, inode.IsReadable, "a cache may read %s without its atime", c.path)
		require.Empty(t, inode.Target)
		f.cache.fillData(file)
		f.cache.fillListing(file)
		require.Equal(t, oldTime, f.readAccessTime(c.path), "a fill has updated the atime")
		require.Empty(t, f.cache.readChanges())

		client.makeCall(c.request)
		require.NotEqual(t, oldTime, f.readAccessTime(c.path))
		require.Contains(t, f.cache.readChanges(), c.makeKey(file), "the atime's update is not in the feed")
		require.True(t, f.cache.fillInode(file).IsReadable)
		client.makeCall(c.request)
		require.Empty(t, f.cache.readChanges())
	}
}

func TestAccessTimeUpdateIsPendingUntilLastReadEnds(t *testing.T) {
	f := startCacheFixture(t, "tmpfs")
	filler := f.volume.GetFiller()
	for _, path := range []string{filePath, "show"} {
		f.setAccessTime(path, time.Unix(1000, 0))
		file, err := filler.Tree.OpenFile(f.findFile(path), unix.O_PATH)
		require.NoError(t, err)
		require.NoError(t, file.Stat())
		hasTimes := func() bool {
			inode := f.cache.fillInode(file.ID)
			return inode.HasContents || inode.Lifetime != 0 && path == filePath
		}
		first, second := filler.Feed.BeginRead(filler.Tree, file), filler.Feed.BeginRead(filler.Tree, file)
		first.End()
		require.False(t, hasTimes(), "a pending atime was filled")
		second.End()
		require.True(t, hasTimes())
		file.Close()
	}
}

// No process can set a ctime, so only the attributes of a file can be a day old.
func TestAccessTimeValidityFollowsRelatime(t *testing.T) {
	exported, now := startCacheFixture(t, "tmpfs").volume.GetFiller().Tree, time.Now().Unix()
	getValidity := func(accessAge, modifyAge, changeAge int64) time.Duration {
		return exported.GetAccessTimeValidity(&protocol.Attributes{
			AccessTime: protocol.Timestamp{Seconds: now - accessAge}, ModifyTime: protocol.Timestamp{Seconds: now - modifyAge}, ChangeTime: protocol.Timestamp{Seconds: now - changeAge},
		})
	}
	const day = 24 * 60 * 60
	require.InDelta(t, time.Hour, getValidity(day-3600, 2*day, 2*day), float64(testTimeout))
	require.Greater(t, getValidity(-1<<60, 0, 0), 24*time.Hour)
	for _, ages := range [][3]int64{{day, 2 * day, 2 * day}, {1 << 60, 1 << 61, 1 << 61}, {5, 5, 9}, {5, 9, 5}, {5, -day, 9}} {
		require.LessOrEqual(t, getValidity(ages[0], ages[1], ages[2]), time.Duration(0), "the atime is due at the ages %v", ages)
	}
}

// The listing finds the atime valid, and then waits for a change that makes it due.
func TestListingAfterWaitAnnouncesAccessTime(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	client, directory, keys := f.connectPipe(), f.findFile("show"), f.volume.GetFiller().Keys
	list := makeFileRequest(protocol.OpReadDirectory, client.requireSuccess(makePathRequest(protocol.OpOpen, "show")))
	client.requireSuccess(list)
	waitForClockTick()
	lock := lockorder.MakeEntriesLock(directory, keylock.Parent)
	keys.Lock(lock)
	client.Send(client.prepareRequest(list))
	require.Eventually(t, func() bool { return keys.HasWaiters(lock.Key) }, testTimeout, time.Millisecond)
	require.NoError(t, os.Mkdir(filepath.Join(f.export, "show/new"), 0o755))
	oldTime := f.readAccessTime("show")
	f.cache.readChanges()
	keys.Unlock(lock)
	client.readAnswer()
	require.NotEqual(t, oldTime, f.readAccessTime("show"))
	require.Contains(t, f.cache.readChanges(), makeContentsKey(directory), "the atime's update is not in the feed")
}

// A cache keeps each part of a listing for all later ones.
func TestEveryPartOfListingFollowsForeignChange(t *testing.T) {
	f := startCacheFixture(t, "ext4")
	for index := range 500 {
		require.NoError(t, os.WriteFile(filepath.Join(f.export, "show", fmt.Sprint("old-file-", index)), nil, 0o644))
	}
	client := f.connectPipe()
	client.requireSuccess(makeFileRequest(protocol.OpReadDirectory, client.requireSuccess(makePathRequest(protocol.OpOpen, "show"))))
	part := cachewire.Fill{Kind: cachewire.FillListing, File: f.findFile("show"), Offset: 2, Length: 4096}
	removed := f.cache.fillEntry(part).Listing[0]
	if removed.Name == "shot" {
		removed = f.cache.fillEntry(part).Listing[1]
	}
	require.NoError(t, exec.CommandContext(t.Context(), "rm", filepath.Join(f.export, "show", removed.Name)).Run())
	require.Contains(t, f.cache.readChanges(), keyAll)
	require.NotContains(t, f.cache.fillEntry(part).Listing, removed, "a later fill has the removed name")
}
