package differential

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/test/dirpair"
)

const (
	processCount = 4
	slotCount    = 3
	success      = "ok"
)

var users = []dirpair.User{
	{},
	{UID: 2001, GID: 3001},
	{UID: 2002, GID: 3002, Groups: []uint32{3001}},
	{UID: 2003, GID: 3003, Groups: append([]uint32{3002, 3004}, makeUnusedGroups()...)},
}

// makeUnusedGroups returns so many groups that the server selects among them.
func makeUnusedGroups() (groups []uint32) {
	for index := range uint32(64) {
		groups = append(groups, 4000+index)
	}
	return groups
}

// view holds three paths of one directory. Reading the disk directly leaves the
// state of the mounts' kernel caches as the calls left it.
type view struct{ a, b, disk string }

// side is one of the two file systems under comparison.
type side struct {
	view
	observer
	processes [processCount]*process
}

// process has the side's directory as its working directory.
type process struct {
	*dirpair.Process
	*observer
	descriptors  map[int]int // by slot
	openers      [slotCount]dirpair.User
	hasSeenCrash bool
}

// sequence is one run. As long as it has not failed, both sides have the same
// tree and the same slots in use.
type sequence struct {
	reference, subject *side
	clock              *stepClock
	tree               map[string]treeEntry // by path
	trace              []string
}

func startSequence(t *rapid.T, referenceParent, subjectParent view, clock *stepClock) *sequence {
	clock.startStep()
	s := &sequence{reference: startSide(t, referenceParent, clock), subject: startSide(t, subjectParent, clock), clock: clock}
	s.tree = s.compareTrees(t, s.subject.disk)
	return s
}

// startSide creates the file "a", which every process has open in slot 0.
func startSide(t *rapid.T, parent view, clock *stepClock) *side {
	name := "/" + filepath.Base(dirpair.MakeDirectory(t, parent.a))
	s := &side{view: view{parent.a + name, parent.b + name, parent.disk + name}, observer: observer{clock: clock}}
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(s.a)) })
	for index := range s.processes {
		p := &process{Process: dirpair.StartProcess(t, users[0]), observer: &s.observer, descriptors: map[int]int{}}
		p.Run(func() {
			require.NoError(t, unix.Chdir([]string{s.a, s.b}[index%2]))
			var err error
			p.descriptors[0], err = unix.Open("a", unix.O_RDWR|unix.O_CREAT, 0o666)
			require.NoError(t, err)
		})
		s.processes[index] = p
	}
	return s
}

// runStep draws one call, runs it on both sides, and returns its name and errno.
func (s *sequence) runStep(t *rapid.T) (name, errno string) {
	d := &drawer{t: t, tree: s.tree}
	processIndex := d.drawIndex(processCount)
	d.reference, d.user = s.reference.processes[processIndex], users[d.drawIndex(len(users)+1)%len(users)]
	name = callNames[d.drawIndex(len(callNames))]
	run := generators[name](d)
	if d.isSlotMissing {
		name, d.arguments = "open", nil
		run = generators[name](d)
	}

	s.clock.startStep()
	expected := d.reference.execute(d.user, run)
	s.trace = append(s.trace, fmt.Sprintf("step %d: process %d on mount %c, uid %d: %s(%s) = %v",
		len(s.trace)+1, processIndex, 'A'+processIndex%2, d.user.UID, name, strings.Join(d.arguments, ", "), expected))
	actual := s.subject.processes[processIndex].execute(d.user, run)
	if expected != actual && !isDocumentedDifference(name, expected.errno, actual.errno) {
		s.fail(t, fmt.Sprint("the last call returned ", actual))
	}
	if expected != actual && isTypeMismatch(name, actual.errno) {
		// Root lacks no permission, so the local disk must give it the mount's errno, and change nothing.
		if resultOfRoot := d.reference.execute(users[0], run); resultOfRoot != actual {
			s.fail(t, fmt.Sprint("the last call returned ", actual, ", and for root on the local disk ", resultOfRoot))
		}
	}
	s.tree = s.compareTrees(t, s.subject.disk)
	return name, expected.errno
}

// drawCrash sometimes restarts the server. It then compares the tree through a
// mount, which waits for the writes that clients replay.
func (s *sequence) drawCrash(t *rapid.T, crash func(isPowerLoss bool)) {
	if index := (&drawer{t: t}).drawIndex(200); index >= 195 {
		isPowerLoss := index > 195
		s.trace = append(s.trace, fmt.Sprintf("step %d: server crash, with power loss: %t", len(s.trace)+1, isPowerLoss))
		s.clock.startStep()
		crash(isPowerLoss)
		for _, p := range s.subject.processes {
			p.hasSeenCrash = true
		}
		s.compareTrees(t, s.subject.a)
	}
}

// finish compares what both mounts show, after all descriptors are closed.
func (s *sequence) finish(t *rapid.T) {
	for _, p := range slices.Concat(s.reference.processes[:], s.subject.processes[:]) {
		p.Exit()
	}
	for _, directory := range []string{s.subject.disk, s.subject.a, s.subject.b} {
		s.compareTrees(t, directory)
	}
}

func (s *sequence) compareTrees(t *rapid.T, subjectDirectory string) map[string]treeEntry {
	expected, actual := s.clock.describeTree(s.reference.disk), s.clock.describeTree(subjectDirectory)
	label := map[string]string{s.subject.a: "mount A", s.subject.b: "mount B", s.subject.disk: "the disk"}[subjectDirectory]
	for _, path := range slices.Concat(slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual))) {
		if expected[path] != actual[path] {
			s.fail(t, fmt.Sprintf("%s on %s:\nexpected %s\nactual   %s", path, label, expected[path].description, actual[path].description))
		}
	}
	return expected
}

func (s *sequence) fail(t *rapid.T, difference string) {
	t.Fatalf("\n%s\ndifference: %s", strings.Join(s.trace, "\n"), difference)
}

// result is a call's errno and, after a success, its value.
type result struct{ errno, value string }

func (r result) String() string { return strings.TrimSpace(r.errno + " " + r.value) }

func (p *process) execute(user dirpair.User, run call) result {
	var value any
	err := <-p.Start(func() (err error) {
		if err = dirpair.SetUser(user); err == nil {
			value, err = run(p)
		}
		return err
	})
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return result{errno: unix.ErrnoName(errno)}
	} else if err != nil {
		return result{errno: err.Error()}
	}
	return result{success, fmt.Sprint(value)}
}

// isDocumentedDifference reports whether a call that has two reasons to fail
// gave the other one. See docs/reference/local-disk-differences.md.
func isDocumentedDifference(name, expected, actual string) bool {
	return slices.Contains(permutedErrnos[name], expected+" "+actual)
}

// isTypeMismatch reports whether the call refused to remove or replace a file because of its type.
func isTypeMismatch(name, errno string) bool {
	return slices.Contains([]string{"unlink", "rmdir", "rename"}, name) && (errno == "EISDIR" || errno == "ENOTDIR")
}

// permutedErrnos has, for each call, pairs of the local errno and the mount's.
// The client's kernel makes its own checks before the server checks a permission.
var permutedErrnos = map[string][]string{
	"open":            {"EACCES EPERM", "ENOTDIR EACCES"},
	"create":          {"EACCES EPERM", "ENOTDIR EACCES", "EACCES EISDIR", "EACCES ELOOP", "EACCES ENXIO"},
	"link":            {"EACCES EPERM", "EPERM EACCES"},
	"link descriptor": {"EACCES EPERM", "EPERM EACCES", "EPERM ENOENT", "EACCES ENOENT"},
	"read":            {"EISDIR EINVAL"}, // at the end of a listing, whose offset is ext4's on XFS too
	"unlink":          {"EACCES EISDIR", "EPERM EISDIR"},
	"rmdir":           {"EACCES ENOTDIR", "EPERM ENOTDIR"},
	"rename":          {"EACCES EISDIR", "EPERM EISDIR", "EACCES ENOTDIR", "EPERM ENOTDIR", "EACCES ENOENT"},
}
