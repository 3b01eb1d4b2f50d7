package server

import (
	"encoding/binary"
	"fmt"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/storage/readpath"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// probe is a client whose calls the test offers to an executor itself. The client's own reader is idle meanwhile.
type probe struct {
	*testClient
	executor    *executor
	onStep      func(step string) // may be nil
	wasUncached bool
}

func (f *fixture) newProbe(checker *identity.Checker) *probe {
	p := &probe{testClient: f.connectPipe(), executor: newExecutor(f.server, readpath.NewWorkspace(checker, false))}
	p.executor.workspace.OnStep = func(step string) {
		if p.wasUncached = p.wasUncached || step == "path-uncached"; p.onStep != nil {
			p.onStep(step)
		}
	}
	f.t.Cleanup(p.executor.workspace.Close)
	return p
}

// callWithLocks executes a read without an executor.
func (p *probe) callWithLocks(request protocol.Request) *protocol.Reply {
	call := volume.NewCall()
	*call.Request = *p.prepareRequest(request)
	p.main.prepareCall(call, 0)
	p.main.volume.Read(call)
	p.main.signer.SignReply(&call.Reply)
	go p.main.sendReply(call)
	return p.readAnswer()
}

// runAttempt repeats attempt while the kernel calls its path uncached, as it does whenever another test mounts a file system.
func (p *probe) runAttempt(attempt func() bool) (isCompleted bool) {
	p.wasUncached = true
	for count := 0; !isCompleted && p.wasUncached && count < 1000; count++ {
		p.wasUncached = false
		p.executor.beginBatch()
		isCompleted = attempt()
	}
	return isCompleted
}

func (p *probe) tryAnswer(request protocol.Request) bool {
	return p.runAttempt(func() bool { return p.executor.tryAnswer(p.main, p.prepareRequest(request), 0) })
}

// tryCall returns nil if the executor declines, and then requires that it had no effect.
func (p *probe) tryCall(request protocol.Request) *protocol.Reply {
	holdCount := p.main.link.Account.GetCount()
	if !p.tryAnswer(request) {
		require.Equal(p.t, holdCount, p.main.link.Account.GetCount(), "a declined call has left a hold")
		return nil
	}
	p.main.stream.StartFlush()
	return p.readAnswer()
}

// warmUp fills the caches for request, requires that it is then immediate, and releases its holds.
func (p *probe) warmUp(request protocol.Request) *protocol.Reply {
	for range 2 { // the first walk caches the names of the directories, and the second their attributes
		p.releaseHolds(p.callWithLocks(request))
	}
	reply := p.tryCall(request)
	require.NotNil(p.t, reply, "%v of %q was declined", request.Op, request.Target.Path)
	p.releaseHolds(reply)
	return reply
}

func (p *probe) releaseHolds(reply *protocol.Reply) {
	p.main.link.Account.UndoGrant(reply.GrantedFile, reply.Granted)
}

// runAtStep runs change once, during the next call.
func (p *probe) runAtStep(step string, change func()) (hasRun *bool) {
	hasRun = new(bool)
	p.onStep = func(current string) {
		if current == step && !*hasRun {
			*hasRun = true
			change()
		}
	}
	return hasRun
}

func listImmediateRequests(p *probe, fileSystem string) (requests []protocol.Request) {
	opened := p.callWithLocks(makePathRequest(protocol.OpOpen, filePath))
	directory, file := protocol.Location{Base: opened.Entries[1].Node, Path: "file"}, protocol.Location{Base: opened.GetLastEntry().Node}
	targets := []protocol.Location{{Path: filePath}, {Path: "show/shot"}, {Path: "show"}, {}, directory, file, {Base: directory.Base}}
	if fileSystem != "tmpfs" { // it caches no absent names
		targets = append(targets, protocol.Location{Path: "show/shot/absent"}, protocol.Location{Path: "absent"}, protocol.Location{Path: "show/absent/file"})
	}
	link := protocol.Location{Base: p.callWithLocks(makePathRequest(protocol.OpLookup, "show/latest")).GetLastEntry().Node}
	requests = append(requests, protocol.Request{Op: protocol.OpReadLink, Caller: artist, Target: link}, protocol.Request{Op: protocol.OpLookup, Caller: artist, Target: link})
	for _, path := range []string{"show/shot/link", "show/latest", "show/latest/", "show/latest/../shot/file"} {
		targets = append(targets, protocol.Location{Path: path})
		requests = append(requests, makePathRequest(protocol.OpLookup, path), makePathRequest(protocol.OpAccess, path))
	}
	for _, path := range []string{"show/shot/link", "show/latest", "show/latest/file", "show/latest/link"} {
		for _, op := range []protocol.Op{protocol.OpLookup, protocol.OpOpen} {
			followed := protocol.Request{Op: op, Caller: artist, Target: protocol.Location{Path: path}, Flags: protocol.FlagFollow}
			followed.SetSymlinkLimit(protocol.MaxFollowCount)
			requests = append(requests, followed)
		}
	}
	for _, user := range []protocol.Credentials{artist, outsider, {}, {MissingCapabilities: protocol.FileCapabilities}} {
		for _, target := range targets {
			for _, op := range []protocol.Op{protocol.OpLookup, protocol.OpOpen} {
				requests = append(requests, protocol.Request{Op: op, Caller: user, Target: target, Flags: protocol.FlagFollow})
			}
			requests = append(requests, protocol.Request{Op: protocol.OpReadLink, Caller: user, Target: target})
			for _, mask := range []uint32{unix.F_OK, unix.R_OK, unix.W_OK, unix.X_OK} {
				requests = append(requests, protocol.Request{Op: protocol.OpAccess, Caller: user, Target: target, Mode: mask})
			}
		}
	}
	for _, target := range targets {
		for _, op := range []protocol.Op{protocol.OpLookup, protocol.OpOpen} {
			requests = append(requests, protocol.Request{Op: op, Caller: impostor, Target: target, Flags: protocol.FlagFollow})
		}
	}
	for _, offset := range []uint64{0, 4095, fileSize - 1, fileSize, 2 * fileSize} {
		for _, mode := range []uint32{0, protocol.ReadPart} {
			for _, length := range []uint64{0, 4097, protocol.MaxDataSize} {
				read := makeFileRequest(protocol.OpRead, opened)
				read.Offset, read.Mode, read.Length = offset, mode, length
				requests = append(requests, read)
			}
		}
	}
	return requests
}

func TestImmediateRepliesEqualThoseWithLocks(t *testing.T) {
	for _, fileSystem := range []string{"ext4", "xfs", "tmpfs"} {
		t.Run(fileSystem, func(t *testing.T) {
			f := startFixture(t, fileSystem)
			for _, checker := range []*identity.Checker{identity.NewChecker(), {}} {
				p := f.newProbe(checker)
				for _, request := range listImmediateRequests(p, fileSystem) {
					actual, expected := p.warmUp(request), p.callWithLocks(request)
					actual.Tag, actual.Clock, actual.AllowsSecondary = expected.Tag, expected.Clock, expected.AllowsSecondary
					require.Equal(t, expected, actual, "%+v", request)
				}
			}
		})
	}
}

func TestImmediateCallsAllocateNothing(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	for _, request := range listImmediateRequests(p, "ext4") {
		if request.Caller.MissingCapabilities != 0 { // its check uses a sync.Pool, which the race detector empties
			continue
		}
		p.warmUp(request)
		call, isCompleted := &p.executor.call, true
		allocationCount := testing.AllocsPerRun(10, func() {
			isCompleted = isCompleted && p.runAttempt(func() bool {
				call.Request, call.Reply = &request, protocol.Reply{}
				return p.executor.tryRead(p.main, call)
			})
		})
		require.True(t, isCompleted)
		require.Zero(t, allocationCount, "%+v", request)
	}
}

func TestUnusualCallsAreDeclined(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	p.warmUp(makePathRequest(protocol.OpLookup, filePath))
	forged, unlisted := makePathRequest(protocol.OpLookup, ""), makePathRequest(protocol.OpLookup, filePath)
	forged.Target.Base.ID = p.callWithLocks(unlisted).GetLastEntry().Node.ID
	unlisted.Caller.UID = 999
	requests := []protocol.Request{forged, unlisted}
	for _, path := range []string{"show/../show", "show/shot/", "show//shot", "/", "/show", "..", "../state", "show/..", ".", filePath + "/x", filePath + "\x00x", "private/file"} {
		requests = append(requests, makePathRequest(protocol.OpLookup, path))
	}
	p.warmUp(asRoot(makePathRequest(protocol.OpLookup, "private/file")))
	for _, request := range requests {
		p.callWithLocks(request)
		if reply := p.tryCall(request); reply != nil {
			require.Failf(t, "not declined", "%+v gave %+v", request, reply)
		}
	}
	require.Nil(t, p.tryCall(makePathRequest(protocol.OpLookup, "show/shot/unseen")), "the name needs a read of its directory")
}

func TestSymlinkThatNeedsTheDiskIsDeclined(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	p.warmUp(makePathRequest(protocol.OpLookup, "show/latest"))
	request := makePathRequest(protocol.OpReadLink, "show/latest")
	require.Nil(t, p.tryCall(request), "no call has read the target's block")
	p.warmUp(request)
	require.NoError(t, unix.Lutimes(f.export+"/show/latest", []unix.Timeval{{}, {}}))
	p.warmUp(makePathRequest(protocol.OpLookup, "show/latest"))
	require.Nil(t, p.tryCall(request), "the atime is due")
}

func makeRename(source, destination string) protocol.Request {
	return protocol.Request{Op: protocol.OpRename, Target: protocol.Location{Path: source}, Destination: &protocol.Location{Path: destination}}
}

func TestOverlappingMutationOutdatesLookup(t *testing.T) {
	allSteps := []string{"path-opened", "type-known", "inspected", "granted"}
	for name, c := range map[string]struct {
		mutation protocol.Request
		steps    []string
	}{
		"unlink":           {asRoot(makePathRequest(protocol.OpUnlink, filePath)), allSteps},
		"rename":           {makeRename(filePath, "show/shot/new"), allSteps},
		"replacement":      {makeRename("show/shot/other", filePath), allSteps},
		"rename of parent": {makeRename("show/shot", "moved"), append(allSteps, "path-known")},
		"chmod":            {makeChmod(filePath, 0o600), allSteps[1:]},
	} {
		for _, step := range c.steps {
			t.Run(name+"/"+step, func(t *testing.T) {
				f := startFixture(t, "tmpfs")
				p, mutator, request := f.newProbe(identity.NewChecker()), f.connectPipe(), makePathRequest(protocol.OpOpen, filePath)
				p.warmUp(request)
				hasRun := p.runAtStep(step, func() { mutator.requireSuccess(c.mutation) })
				require.Nil(t, p.tryCall(request))
				require.True(t, *hasRun)
			})
		}
	}
}

// The name is absent from the tree, but a crash could still bring it back.
func TestAbsenceDuringMutationIsDeclined(t *testing.T) {
	f := startFixture(t, "ext4")
	p, request := f.newProbe(identity.NewChecker()), makePathRequest(protocol.OpLookup, "show/shot/absent")
	require.Equal(t, unix.ENOENT, p.warmUp(request).Errno)
	defer f.pauseMutation(f.connectPipe(), makeRename(filePath, request.Target.Path))()
	require.Nil(t, p.tryCall(request))
	require.Nil(t, p.tryCall(makePathRequest(protocol.OpLookup, filePath)))
	p.warmUp(makePathRequest(protocol.OpLookup, "show/shot/other"))
}

func TestDeviceThatReplacesTheFileIsNotOpened(t *testing.T) {
	f := startFixture(t, "tmpfs") // whose own mount allows devices
	devicePath := filepath.Join(f.export, "show/device")
	require.NoError(t, unix.Mknod(devicePath, unix.S_IFCHR|0o644, int(unix.Mkdev(1, 3)))) // /dev/null
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(events)
	for _, path := range []string{devicePath, filepath.Join(f.export, filePath)} {
		_, err = unix.InotifyAddWatch(events, path, unix.IN_OPEN)
		require.NoError(t, err)
	}
	countOpens := func() (count int) {
		buffer := make([]byte, 4096)
		size, _ := unix.Read(events, buffer)
		for event := range slices.Chunk(buffer[:max(size, 0)], unix.SizeofInotifyEvent) {
			count += int(min(binary.NativeEndian.Uint32(event[4:])&unix.IN_OPEN, 1))
		}
		return count
	}
	p, mutator, request := f.newProbe(identity.NewChecker()), f.connectPipe(), makePathRequest(protocol.OpOpen, filePath)
	for range 10 { // a mount elsewhere sends one attempt to the other check
		p.warmUp(request)
	}
	require.Positive(t, countOpens(), "the check does not open the file")

	hasRun := p.runAtStep("type-known", func() {
		mutator.requireSuccess(makeRename("show/device", filePath))
		countOpens()
	})
	require.Nil(t, p.tryCall(request))
	require.True(t, *hasRun)
	require.Zero(t, countOpens())
}

func TestUnlinkAfterValidationSeesTheHold(t *testing.T) {
	f := startFixture(t, "ext4")
	p, mutator, request := f.newProbe(identity.NewChecker()), f.connectPipe(), makePathRequest(protocol.OpOpen, filePath)
	p.warmUp(request)
	hasRun := p.runAtStep("validated", func() {
		require.EqualValues(t, 2, p.main.link.Account.GetCount(), "a HoldReference and a HoldRead")
		mutator.requireSuccess(asRoot(makePathRequest(protocol.OpUnlink, filePath)))
	})
	opened := p.tryCall(request)
	require.True(t, *hasRun)
	require.Len(t, p.callWithLocks(makeFileRequest(protocol.OpRead, opened)).Data, 4096)
}

// startWriter opens filePath for writing, and returns an overwrite of its first byte.
func (f *fixture) startWriter() (*testClient, protocol.Request) {
	writer, open := f.connectPipe(), asRoot(makePathRequest(protocol.OpOpen, filePath))
	open.OpenFlags = unix.O_RDWR
	write := makeFileRequest(protocol.OpWrite, writer.requireSuccess(open))
	write.Length, write.Data = 0, []byte("x")
	return writer, write
}

// warmUpRead returns a read of filePath that is immediate.
func (p *probe) warmUpRead() protocol.Request {
	read := makeFileRequest(protocol.OpRead, p.warmUp(makePathRequest(protocol.OpOpen, filePath)))
	p.warmUp(read)
	return read
}

func TestOverlappingWriteOutdatesRead(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	read, finish := p.warmUpRead(), func() {}
	hasRun := p.runAtStep("size-known", func() { finish = f.pauseMutation(f.startWriter()) })
	require.Nil(t, p.tryCall(read))
	require.True(t, *hasRun)
	finish()
}

func TestUnsettledFileIsDeclined(t *testing.T) {
	for name, change := range map[string]func(*testing.T, *testClient, protocol.Request){
		"deferred write": func(t *testing.T, writer *testClient, write protocol.Request) {
			write.Flags, write.IsNumbered = protocol.FlagDeferrable|protocol.FlagAppend, true
			writer.requireSuccess(write) // sets the mark
			require.NotNil(t, writer.requireSuccess(write).Deferral)
		},
		"page owner": func(_ *testing.T, writer *testClient, write protocol.Request) {
			write.Op, write.Flags, write.Data = protocol.OpRead, exclusiveRead.Flags, nil
			writer.requireSuccess(write)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, "ext4")
			p := f.newProbe(identity.NewChecker())
			read := p.warmUpRead()
			writer, write := f.startWriter()
			change(t, writer, write)
			require.Nil(t, p.tryCall(read))
			require.Nil(t, p.tryCall(makePathRequest(protocol.OpLookup, filePath)))
		})
	}
}

func TestFlushedWriteIsImmediate(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	writer, write := f.startWriter()
	write.Flags, write.IsNumbered = protocol.FlagDeferrable|protocol.FlagAppend, true
	writer.requireSuccess(write)
	require.NotNil(t, writer.requireSuccess(write).Deferral)
	require.EqualValues(t, fileSize+2, p.warmUp(makePathRequest(protocol.OpLookup, filePath)).GetLastEntry().Attributes.Size)
}

func TestReadThatNeedsTheDiskIsDeclined(t *testing.T) {
	f := startFixture(t, "ext4")
	p := f.newProbe(identity.NewChecker())
	read := p.warmUpRead()
	file, err := os.Open(filepath.Join(f.export, filePath))
	require.NoError(t, err)
	defer file.Close()
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	require.Nil(t, p.tryCall(read), "its pages are not cached")

	p.warmUp(read)
	require.NoError(t, os.Chtimes(file.Name(), time.Unix(1, 0), time.Time{}))
	require.Nil(t, p.tryCall(read), "it updates the atime")
}

func TestOverdueMutationDeclinesAllCalls(t *testing.T) {
	f := startFixture(t, "tmpfs")
	p, request, unlink := f.newProbe(identity.NewChecker()), makePathRequest(protocol.OpLookup, filePath), asRoot(makePathRequest(protocol.OpUnlink, "private/file"))
	p.warmUp(request)
	unlink.Deadline = f.volume.ReadClock() + time.Hour
	defer f.pauseMutation(f.connectPipe(), unlink)()
	p.releaseHolds(p.tryCall(request))
	f.clockOffset.Add(int64(2 * time.Hour))
	require.Nil(t, p.tryCall(request))
}

func TestForeignChangeAppliesToNextBatch(t *testing.T) {
	f := startFixture(t, "ext4")
	p, request := f.newProbe(identity.NewChecker()), makePathRequest(protocol.OpLookup, filePath)
	for _, mode := range []uint32{0o751, 0o755, 0o711, 0o775, 0o715} {
		p.warmUp(request)
		require.NoError(t, exec.Command("chmod", fmt.Sprintf("%o", mode), filepath.Join(f.export, "show")).Run())
		require.Nil(t, p.tryCall(request))
		require.Equal(t, unix.S_IFDIR|mode, p.callWithLocks(request).Entries[0].Attributes.Mode)
	}
}

func TestRevocationAppliesToNextBatch(t *testing.T) {
	f := startFixture(t, "ext4")
	p, open := f.newProbe(identity.NewChecker()), makePathRequest(protocol.OpOpen, filePath)
	read := p.warmUpRead()
	require.NoError(t, os.WriteFile(f.groupFile, []byte("artists:x:2000:\n"), 0o644))
	require.Nil(t, p.tryCall(open))
	for range 2 { // before and after the server reads the file
		require.Nil(t, p.tryCall(read))
		require.Equal(t, unix.EACCES, p.callWithLocks(read).Errno)
	}
	require.Equal(t, unix.EACCES, p.warmUp(open).Errno)
}

func makeChmod(path string, mode uint32) protocol.Request {
	chmod := asRoot(makePathRequest(protocol.OpSetAttributes, path))
	chmod.Change = &protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: mode}
	return chmod
}

func TestDroppedGroupStillDeniesAccess(t *testing.T) {
	for _, path := range []string{"", "show", filePath} {
		f := startFixture(t, "tmpfs")
		require.NoError(t, os.Chown(filepath.Join(f.export, path), 0, artistGID))
		p, mutator, open := f.newProbe(identity.NewChecker()), f.connectPipe(), makePathRequest(protocol.OpOpen, filePath)
		open.Caller = impostor
		mutator.requireSuccess(makeChmod(filePath, 0o644))
		require.Zero(t, p.warmUp(open).Errno)
		mutator.requireSuccess(makeChmod(path, 0o705))
		p.warmUp(asRoot(open))
		require.Nil(t, p.tryCall(open), path)

		// Each set of IDs passes in one state of the permissions, and in no state both do.
		mutator.requireSuccess(makeChmod(path, 0o750))
		p.warmUp(asRoot(open))
		hasRun := p.runAtStep("path-known", func() { mutator.requireSuccess(makeChmod(path, 0o705)) })
		require.Nil(t, p.tryCall(open), path)
		require.True(t, *hasRun)
	}
}

func TestReplyWaitsForLeaseThatEndsDuringTheCall(t *testing.T) {
	f := startFixture(t, "tmpfs")
	p, request := f.newProbe(identity.NewChecker()), makePathRequest(protocol.OpOpen, filePath)
	expected := p.warmUp(request)
	p.runAtStep("validated", func() { f.volume.SetLeaseEnd(1) })
	require.True(t, p.tryAnswer(request))
	require.Nil(t, p.tryCall(request), "the lease has ended")

	go p.main.stream.Send(&protocol.Reply{Tag: math.MaxUint64})
	require.Equal(t, uint64(math.MaxUint64), p.readAnswer().Tag, "a reply was enqueued without the lease")
	f.volume.SetLeaseEnd(volume.NoLease)
	actual := p.readAnswer()
	require.Equal(t, expected.Entries, actual.Entries)
	require.Equal(t, expected.Handle, actual.Handle)
}
