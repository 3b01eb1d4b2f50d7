package crash

import (
	"cmp"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/mount/client"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

const maxOpenCount = 4

// worker makes each call on the crashing server and on the mirror.
type worker struct {
	t                *testing.T
	random           *rand.Rand
	directory        string
	mirrorExport     fs.FS
	actual, expected *view
	callCount        int
	generate         requestGenerator
	history          []string // the latest calls, for failure messages

	// previous is the last compared pair of each file, by its ID in the mirror.
	previous map[protocol.FileID][2]fileState
	// mirrorIDs has every ID ever compared, so that none can be issued twice.
	mirrorIDs map[protocol.FileID]protocol.FileID
	// inodes has the latest protocol.Node seen with each inode number, by any worker.
	inodes *sync.Map
}

// workerProfile is the workers of one run.
type workerProfile struct {
	name        string
	workerCount int
	generate    requestGenerator
}

type requestGenerator func(*worker) (_ *protocol.Request, fileIndex int)

var workerProfiles = []workerProfile{
	{"workers=1", 1, (*worker).generateRequest},
	{"workers=6", 6, (*worker).generateRequest},
	{"descriptors", 2, (*worker).generateDescriptorRequest},
}

// view is a worker's connection to one server.
type view struct {
	t      *testing.T
	client *client.Client
	files  []openFile
}

type openFile struct {
	machine.File
	writer *client.Writer
	holds  protocol.HoldSet
}

func newWorker(t *testing.T, m, mirror *machine.Machine, directory string, random *rand.Rand, inodes *sync.Map, generate requestGenerator) *worker {
	for _, server := range []*machine.Machine{m, mirror} {
		require.NoError(t, os.Mkdir(server.GetPath(directory), 0o755))
		require.NoError(t, os.Chown(server.GetPath(directory), int(machine.User.UID), int(machine.User.GID)))
		require.NoError(t, server.Sync())
	}
	return &worker{
		t: t, random: random, directory: directory, mirrorExport: os.DirFS(mirror.Options.ExportDirectory), inodes: inodes, generate: generate,
		mirrorIDs: map[protocol.FileID]protocol.FileID{},
		actual:    &view{t: t, client: m.NewProductClient(directory, nil)},
		expected:  &view{t: t, client: mirror.NewProductClient(directory, nil)},
	}
}

// runCall makes one random call, and sometimes compares the states.
func (w *worker) runCall() (isSent bool) {
	if w.random.IntN(25) == 0 {
		w.compareStates()
	}
	if count := len(w.actual.files); count == maxOpenCount || count > 0 && w.random.IntN(20) == 0 {
		index := w.random.IntN(count)
		w.actual.closeFile(index)
		w.expected.closeFile(index)
		w.history = append(w.history, fmt.Sprint("close ", index))
		return false
	}
	request, fileIndex := w.generate(w)
	// Most of the time nothing commits the journal, so that a crash takes a long chain.
	if w.callCount++; w.callCount/100%4 != 0 && leadsToSync(request) {
		return false
	}
	description := fmt.Sprintf("%v %s %v file=%d mode=%o flags=%x offset=%d size=%d %s %+v", request.Op, request.Target.Path,
		request.Destination, fileIndex, request.Mode, request.OpenFlags, request.Offset, len(request.Data), request.Name, request.Change)
	expected := w.expected.runMutation(*request, fileIndex)
	w.history = append(w.history[max(len(w.history)-60, 0):], description+" => "+expected)
	require.Equal(w.t, expected, w.actual.runMutation(*request, fileIndex), strings.Join(w.history, "\n"))
	return true
}

func leadsToSync(request *protocol.Request) bool {
	return request.Op == protocol.OpCreateTemporary || request.Op == protocol.OpAllocate ||
		request.Op == protocol.OpRename && request.Mode == unix.RENAME_WHITEOUT ||
		request.Name == capabilityName || len(request.Data) > largeSize ||
		request.Change != nil && request.Change.Mode&(unix.S_ISUID|unix.S_ISGID) != 0
}

// generateRequest uses few names, so that they are reused. fileIndex is the
// open file that the request is for, or -1.
func (w *worker) generateRequest() (_ *protocol.Request, fileIndex int) {
	random := w.random
	directories, names := []string{w.directory}, []string{w.directory + "/a"}
	require.NoError(w.t, fs.WalkDir(w.mirrorExport, w.directory, func(name string, entry fs.DirEntry, err error) error {
		if name != w.directory {
			if names = append(names, name); entry.IsDir() && strings.Count(name, "/") < 3 {
				directories = append(directories, name)
			}
		}
		return err
	}))
	existing, anyName := pick(random, names...), path.Join(pick(random, directories...), pick(random, "a", "b", "c"))
	request := machine.NewRequest(0, existing)
	choice := random.IntN(34)
	if choice >= 22 && len(w.actual.files) > 0 {
		request.Target.Path = ""
		w.generateFileRequest(request, anyName)
		return request, random.IntN(len(w.actual.files))
	}
	switch choice {
	case 0, 1:
		request.Op, request.Target.Path, request.Mode = protocol.OpMakeNode, anyName, unix.S_IFDIR|0o775
	case 2:
		request.Op, request.Target.Path, request.Mode, request.Data = protocol.OpMakeNode, anyName, pick[uint32](random, unix.S_IFLNK, unix.S_IFIFO)|0o666, []byte("target")
	case 3:
		request.Op, request.Destination = protocol.OpLink, &protocol.Location{Path: anyName}
	case 4, 5, 6, 7:
		request.Op = protocol.OpUnlink
	case 8, 9:
		request.Op = protocol.OpRemoveDirectory
	case 10, 11, 12:
		request.Op, request.Destination = protocol.OpRename, &protocol.Location{Path: anyName}
		request.Mode = pick[uint32](random, 0, 0, 0, 0, 0, unix.RENAME_NOREPLACE, unix.RENAME_WHITEOUT)
	case 13:
		request.Op, request.Destination, request.Mode = protocol.OpRename, &protocol.Location{Path: pick(random, names...)}, unix.RENAME_EXCHANGE
	case 14, 15:
		request.Op, request.Change = protocol.OpSetAttributes, pick(random,
			&protocol.AttributeChange{Mask: protocol.ChangeMode, Mode: pick[uint32](random, 0o700, 0o755, 0o555, 0o4755, 0o2775)},
			&protocol.AttributeChange{Mask: protocol.ChangeOwner, UID: machine.User.UID, GID: machine.User.GID},
			&protocol.AttributeChange{Mask: protocol.ChangeSize, Size: random.Uint64N(20_000)},
			&protocol.AttributeChange{Mask: protocol.ChangeTimes, ModifyTime: pick(random, now, protocol.Timestamp{Seconds: random.Int64N(1000)})})
	case 16:
		request.Op, request.Name, request.Data = protocol.OpSetXattr, pick(random, accessACL, defaultACL), makeACL(uint16(random.IntN(8)))
	case 17:
		request.Op, request.Name = pick(random, protocol.OpSetXattr, protocol.OpRemoveXattr), "user.name"
		request.Data = makeData(byte(random.Int()), 1+random.IntN(1000))
	case 18:
		request.Op, request.Caller, request.Name, request.Data = protocol.OpSetXattr, protocol.Credentials{}, capabilityName, capability[:]
	case 19:
		request.Op, request.Target.Path, request.OpenFlags, request.Mode = protocol.OpCreateTemporary, path.Dir(anyName), unix.O_RDWR, 0o600
	default:
		request.Op, request.Target.Path, request.Flags, request.Mode = protocol.OpCreate, anyName, protocol.FlagDeferrable, 0o666
		request.OpenFlags = unix.O_RDWR | unix.O_CREAT | pick[uint32](random, 0, unix.O_EXCL, unix.O_TRUNC)
	}
	return request, -1
}

func (w *worker) generateFileRequest(request *protocol.Request, anyName string) {
	random := w.random
	switch choice := random.IntN(16); choice {
	case 0, 1:
		request.Op, request.Change = protocol.OpSetAttributes, &protocol.AttributeChange{Mask: protocol.ChangeSize, Size: random.Uint64N(20_000)}
	case 2:
		request.Op, request.Offset, request.Length = protocol.OpAllocate, random.Uint64N(20_000), 1+random.Uint64N(10_000)
		request.Mode = pick[uint32](random, 0, unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE)
	case 3:
		request.Op, request.Destination, request.Flags = protocol.OpLink, &protocol.Location{Path: anyName}, protocol.FlagLinkable
	default:
		size := 1 + random.IntN(pick(random, 100, 10_000))
		if random.IntN(30) == 0 {
			size += largeSize
		}
		request.Op, request.Flags, request.Data = protocol.OpWrite, protocol.FlagDeferrable, makeData(byte(random.Int()), size)
		if choice < 10 {
			request.Offset = random.Uint64N(40_000)
		} else {
			request.Flags |= protocol.FlagAppend
		}
	}
}

func (v *view) call(request *protocol.Request) *protocol.Reply {
	reply, err := v.client.Call(request)
	require.NoError(v.t, machine.AddStacksToTimeout(err), "%v %s", request.Op, request.Target.Path)
	return reply
}

func (v *view) runMutation(request protocol.Request, fileIndex int) string {
	call := v.client.Call
	if fileIndex >= 0 {
		file := v.files[fileIndex]
		if request.Target.Base = file.Node; needsHandle(&request) {
			request.Handle = file.Handle
		}
		if request.Op == protocol.OpWrite {
			call = file.writer.Write
		}
	}
	reply, err := call(&request)
	require.NoError(v.t, machine.AddStacksToTimeout(err), "%v %s", request.Op, request.Target.Path)
	if reply.Handle != nil {
		v.files = append(v.files, openFile{machine.GetFile(reply), v.client.NewWriter(), reply.Granted})
	} else {
		v.client.Release(reply.GrantedFile, reply.Granted)
	}
	return fmt.Sprint(reply.Errno, " offset=", reply.Offset, " count=", reply.Count, describeData(reply.Data))
}

func (v *view) closeFile(index int) {
	file := v.files[index]
	require.NoError(v.t, file.writer.Flush(file.Node, 0, 0))
	v.client.Release(file.Node.ID, file.holds)
	v.files = slices.Delete(v.files, index, index+1)
}

// fileState is one name or open file.
type fileState struct {
	protocol.Entry
	name, description string // equal on both servers
}

// read calls as root, and requires success.
func (v *view) read(request protocol.Request, node protocol.Node) *protocol.Reply {
	request.Target.Base = node
	reply := v.call(&request)
	require.NoError(v.t, reply.GetError(), "%v %s of %v", request.Op, request.Target.Path, node.ID)
	return reply
}

// describeName appends the file that a name in parent refers to, and all below it.
func (v *view) describeName(states []fileState, parent protocol.Node, name string) []fileState {
	reply := v.read(protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Path: path.Base(name)}}, parent)
	defer v.client.Release(reply.GrantedFile, reply.Granted)
	return v.describeFile(states, reply.GetLastEntry().Node, name)
}

func (v *view) describeFile(states []fileState, node protocol.Node, name string) []fileState {
	entry := *v.read(protocol.Request{Op: protocol.OpLookup}, node).GetLastEntry()
	a := entry.Attributes
	description := fmt.Sprintf("mode=%o owner=%d:%d links=%d", a.Mode, a.UID, a.GID, a.LinkCount)
	if a.ModifyTime.Seconds < initialTime.Unix() {
		description += fmt.Sprint(" mtime=", a.ModifyTime)
	}
	xattrs := strings.Split(string(v.read(protocol.Request{Op: protocol.OpListXattrs}, node).Data), "\x00")
	for _, xattr := range slices.Sorted(slices.Values(xattrs))[1:] { // the first is empty
		description += " " + xattr + describeData(v.read(protocol.Request{Op: protocol.OpGetXattr, Name: xattr}, node).Data)
	}
	var listing []protocol.DirectoryEntry
	readOpenFile := func(op protocol.Op, offset, size uint64) *protocol.Reply {
		handle := v.read(protocol.Request{Op: protocol.OpOpen}, node).Handle
		return v.read(protocol.Request{Op: op, Handle: handle, Offset: offset, Length: size}, node)
	}
	switch a.GetType() {
	case unix.S_IFREG:
		for offset := uint64(0); offset <= a.Size; offset += protocol.MaxDataSize {
			description += describeData(readOpenFile(protocol.OpRead, offset, protocol.MaxDataSize).Data)
		}
	case unix.S_IFLNK:
		description += describeData(v.read(protocol.Request{Op: protocol.OpReadLink}, node).Data)
	case unix.S_IFDIR:
		for offset := uint64(0); ; offset = listing[len(listing)-1].NextOffset { // a signal shortens getdents
			part := readOpenFile(protocol.OpReadDirectory, offset, 4096).Listing
			if listing = append(listing, part...); len(part) == 0 {
				break
			}
		}
	}
	states = append(states, fileState{entry, name, description})
	slices.SortFunc(listing, func(a, b protocol.DirectoryEntry) int { return strings.Compare(a.Name, b.Name) })
	for _, child := range listing {
		inode, index := node.ID.Inode, len(states)
		if child.Name == ".." {
			continue
		} else if child.Name != "." {
			states = v.describeName(states, node, path.Join(name, child.Name))
			inode = states[index].Node.ID.Inode
		}
		require.Equal(v.t, inode, child.Inode, "st_ino and d_ino of %s/%s", name, child.Name)
	}
	return states
}

func (v *view) describeAll(directory string) (states []fileState, lines []string) {
	states = v.describeName(nil, protocol.Node{}, directory)
	for index, file := range v.files {
		states = v.describeFile(states, file.Node, fmt.Sprint("open file ", index))
	}
	for _, s := range states {
		lines = append(lines, s.name+": "+s.description)
	}
	return states, lines
}

func (w *worker) compareStates() {
	t, history := w.t, strings.Join(w.history, "\n")
	expected, expectedLines := w.expected.describeAll(w.directory)
	actual, actualLines := w.actual.describeAll(w.directory)
	require.Equal(t, strings.Join(expectedLines, "\n"), strings.Join(actualLines, "\n"), history)
	current := map[protocol.FileID][2]fileState{}
	for index, mirrored := range expected {
		file, id := actual[index], mirrored.Node.ID
		for _, known := range []map[protocol.FileID][2]fileState{w.previous, current} {
			earlier, exists := known[id]
			if !exists {
				continue
			}
			require.Equal(t, earlier[1].Node.ID, file.Node.ID, "the ID of %s changed\n%s", file.name, history)
			if earlier[0].Attributes.ModifyTime == mirrored.Attributes.ModifyTime && earlier[0].description == mirrored.description {
				require.Equal(t, earlier[1].Attributes.ModifyTime, file.Attributes.ModifyTime, "the mtime of %s changed\n%s", file.name, history)
			}
		}
		require.Equal(t, id, cmp.Or(w.mirrorIDs[file.Node.ID], id), "%s has the ID of an earlier file\n%s", file.name, history)
		w.mirrorIDs[file.Node.ID], current[id] = id, [2]fileState{mirrored, file}
		w.requireUniqueInode(file)
	}
	w.previous = current
	w.history = append(w.history, "compare")
}

// requireUniqueInode checks that the previous file with this inode number has no name any more.
func (w *worker) requireUniqueInode(file fileState) {
	if other, exists := w.inodes.Swap(file.Node.ID.Inode, file.Node); exists && other != file.Node {
		reply := w.actual.call(&protocol.Request{Op: protocol.OpLookup, Target: protocol.Location{Base: other.(protocol.Node)}})
		require.True(w.t, reply.Errno == unix.ESTALE || reply.GetLastEntry().Attributes.LinkCount == 0, "%s (%s) shares its inode number with %v", file.name, file.description, other)
	}
}
