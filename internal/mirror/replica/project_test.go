package replica

import (
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/treecopy"
	"nelmark.example/nelfs/internal/storage/volume"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// The tests of projects use XFS, since ext4 has project IDs only in a kernel with quota formats.

var usesExt4Projects = flag.Bool("ext4-projects", false, "test the projects of special files on ext4; needs a kernel with CONFIG_QFMT_V2")

func runChattr(t *testing.T, arguments ...string) {
	output, err := exec.Command("chattr", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func setProject(t *testing.T, path, project string) { runChattr(t, "+P", "-p", project, path) }

// readSettings returns the project and the flags of path as lsattr shows them, such as "7 dP".
func readSettings(t *testing.T, path string) string {
	output, err := exec.Command("lsattr", "-dp", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
	fields := strings.Fields(string(output))
	return strings.TrimSpace(fields[0] + " " + strings.NewReplacer("-", "", "e", "", "X", "").Replace(fields[1]))
}

func (p *pair) requireStandbySettings(t *testing.T, expected map[string]string) {
	t.Helper()
	for name, settings := range expected {
		require.Equal(t, settings, readSettings(t, p.disks[1].GetPath(name)), name)
	}
}

func TestCatchUpCopiesInodeFlags(t *testing.T) {
	runOnEachFileSystem(t, func(t *testing.T, p *pair) {
		getPath := p.disks[0].GetPath
		require.NoError(t, errors.Join(os.Mkdir(getPath("cache"), 0o700), os.WriteFile(getPath("cache/plain"), nil, 0o600), os.WriteFile(getPath("fixed"), nil, 0o600)))
		runChattr(t, "+d", "+A", getPath("cache"))
		runChattr(t, "+S", "+i", getPath("fixed"))
		p.catchUp()
		p.requireStandbySettings(t, map[string]string{"cache": "0 dA", "cache/plain": "0", "fixed": "0 Si"})

		runChattr(t, "-d", getPath("cache"))
		p.catchUp()
		p.requireStandbySettings(t, map[string]string{"cache": "0 A"})
	})
}

func runXFSIO(t *testing.T, path string, commands ...string) string {
	arguments := []string{"-r", path}
	for _, command := range commands {
		arguments = append(arguments, "-c", command)
	}
	output, err := exec.Command("xfs_io", arguments...).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return strings.ReplaceAll(string(output), path, "")
}

func TestCatchUpCopiesTheFlagsAndHintsOfXFS(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	getPath := p.disks[0].GetPath
	require.NoError(t, errors.Join(os.Mkdir(getPath("frames"), 0o700), os.WriteFile(getPath("frames/older"), []byte("data"), 0o600), os.Symlink("target", getPath("link"))))
	runXFSIO(t, getPath("frames"), "extsize 1m", "cowextsize 2m", "chattr +fS")
	require.NoError(t, os.WriteFile(getPath("frames/newer"), []byte("data"), 0o600))
	runXFSIO(t, getPath("."), "chattr +n")
	requireEqualSettings := func() {
		p.catchUp()
		for _, name := range []string{".", "frames", "frames/older", "frames/newer"} {
			commands := []string{"lsattr", "extsize", "cowextsize"}
			ignorePreallocation := strings.NewReplacer("p", "-").Replace
			require.Equal(t, ignorePreallocation(runXFSIO(t, getPath(name), commands...)), ignorePreallocation(runXFSIO(t, p.disks[1].GetPath(name), commands...)), name)
		}
	}
	requireEqualSettings()
	require.Contains(t, runXFSIO(t, p.disks[1].GetPath("frames/newer"), "extsize"), "[1048576]")

	runXFSIO(t, getPath("."), "chattr -n")
	require.NoError(t, os.Symlink("target", getPath("later")))
	runXFSIO(t, getPath("."), "chattr +n")
	requireEqualSettings()
}

func TestCatchUpCopiesProjects(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	getPath := p.disks[0].GetPath
	setProject(t, getPath("."), "42")
	require.NoError(t, errors.Join(os.MkdirAll(getPath("show/shot"), 0o700), os.WriteFile(getPath("show/older"), nil, 0o600)))
	setProject(t, getPath("show"), "7")
	require.NoError(t, errors.Join(os.WriteFile(getPath("show/newer"), nil, 0o600), os.Symlink("target", getPath("show/link"))))
	p.catchUp()
	p.requireStandbySettings(t, map[string]string{".": "42 P", "show": "7 P", "show/shot": "42 P", "show/older": "42", "show/newer": "7"})
	require.NoError(t, os.Rename(p.disks[1].GetPath("show/link"), p.disks[1].GetPath("show/renamed")), "the symlink has its directory's project")
}

// 06d6d31 left standbys without projects, whose files the next catch-up finds unchanged.
func TestCatchUpGivesProjectsToUnchangedFiles(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	getPath := p.disks[0].GetPath
	require.NoError(t, os.Mkdir(getPath("show"), 0o700))
	setProject(t, getPath("show"), "7")
	require.NoError(t, errors.Join(os.WriteFile(getPath("show/file"), []byte("data"), 0o600), os.Symlink("target", getPath("show/link"))))
	standby, err := volume.OpenStandby(p.disks[1].Options)
	require.NoError(t, err)
	defer func() { require.NoError(t, standby.Close()) }()
	runCopy := func(source treecopy.Source, equalTime protocol.Timestamp) {
		copier, err := standby.StartCopy(new(p.volume.GetIdentity()), treecopy.Options{Source: source, BytesPerSecond: 1 << 30, Progress: new(treecopy.Progress)})
		require.NoError(t, err)
		copier.SourceTime, copier.OwnTime = equalTime, equalTime
		require.NoError(t, errors.Join(copier.RunLastRound(t.Context(), new(treecopy.Changes)), copier.Finish()))
	}
	runCopy(sourceWithoutSettings{p.volume.GetTree()}, protocol.Timestamp{})
	p.requireStandbySettings(t, map[string]string{"show": "0", "show/file": "0"})
	runCopy(p.volume.GetTree(), protocol.Timestamp{Seconds: time.Now().Add(time.Hour).Unix()})
	p.requireStandbySettings(t, map[string]string{"show": "7 P", "show/file": "7"})

	runCopy(sourceWithoutSettings{p.volume.GetTree()}, protocol.Timestamp{})
	p.requireStandbySettings(t, map[string]string{"show": "7 P", "show/file": "7"})
	report, err := treecopy.Compare(t.Context(), p.volume.GetTree(), standby.GetTree(), 1<<30, func() error { return nil })
	require.NoError(t, err)
	require.Empty(t, report.Differences)
	require.NoError(t, os.Rename(p.disks[1].GetPath("show/link"), p.disks[1].GetPath("show/renamed")), "the symlink has its directory's project")
}

// sourceWithoutSettings answers as a primary of 06d6d31 does.
type sourceWithoutSettings struct{ treecopy.Source }

func (s sourceWithoutSettings) List(request *treecopy.ListRequest, listing *treecopy.Listing) error {
	err := s.Source.List(request, listing)
	for index := range listing.Entries {
		listing.Entries[index].Settings = treecopy.Settings{}
	}
	return err
}

func (s sourceWithoutSettings) Read(request *treecopy.ReadRequest, content *treecopy.Content) error {
	err := s.Source.Read(request, content)
	content.Settings = treecopy.Settings{}
	return err
}

// A directory with a project refuses a link or rename of another project's file.
func TestCatchUpMovesFilesIntoAndOutOfProjects(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	setProject(t, p.disks[1].Image.Mountpoint, "1")
	getPath := p.disks[0].GetPath
	require.NoError(t, errors.Join(os.Mkdir(getPath("project"), 0o700), os.WriteFile(getPath("project/removed"), nil, 0o600),
		os.Mkdir(getPath("directory"), 0o700), os.WriteFile(getPath("file"), nil, 0o600), os.Symlink("target", getPath("link"))))
	p.catchUp()

	require.NoError(t, errors.Join(os.Remove(getPath("project/removed")), os.Rename(getPath("directory"), getPath("project/directory")),
		os.Rename(getPath("file"), getPath("project/file")), os.Rename(getPath("link"), getPath("project/link"))))
	setProject(t, getPath("project"), "2")
	runChattr(t, "-p", "2", getPath("project/file"))
	p.catchUp()
	p.requireStandbySettings(t, map[string]string{"project": "2 P", "project/directory": "0", "project/file": "2"})
}

func TestVerifyReportsProjectsAndFlags(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	getPath := p.disks[0].GetPath
	require.NoError(t, errors.Join(os.Mkdir(getPath("show"), 0o700), os.WriteFile(getPath("file"), nil, 0o600)))
	p.startStandby(1 << 30)
	p.waitUntilInSync()
	setProject(t, getPath("show"), "7")
	runChattr(t, "+d", p.disks[1].GetPath("file"))
	require.Equal(t, []string{
		`"file": project 0 with flags "" on the primary and project 0 with flags "d" on the standby`,
		`"show": project 7 with flags "P" on the primary and project 0 with flags "" on the standby`,
	}, p.verify().Differences)
}

func TestCatchUpRefusesTheProjectOfAnotherVolume(t *testing.T) {
	t.Parallel()
	p := newPair(t, "xfs")
	otherPath := filepath.Join(p.disks[1].Image.Mountpoint, "other/shows/b")
	require.NoError(t, errors.Join(os.Mkdir(p.disks[0].GetPath("show"), 0o700), os.MkdirAll(otherPath, 0o700)))
	setProject(t, p.disks[0].GetPath("show"), "7")
	setProject(t, otherPath, "7")
	p.startStandby(1 << 30)
	p.waitUntil("the copy fails", func() bool {
		require.False(t, p.follower.GetStatus().IsFollowing)
		return strings.Contains(p.follower.GetStatus().Error, `project ID 7, which "`+otherPath+`" uses on this replica's disk; give one of them another ID`)
	})
	p.requireStandbySettings(t, map[string]string{"show": "0"})

	setProject(t, otherPath, "8")
	p.waitUntilInSync()
	p.requireStandbySettings(t, map[string]string{"show": "7 P"})
}

func TestCatchUpNamesTheRemedyForExt4WithoutProjects(t *testing.T) {
	t.Parallel()
	p := newPair(t, "ext4")
	standby, err := volume.OpenStandby(p.disks[1].Options)
	require.NoError(t, err)
	defer func() { require.NoError(t, standby.Close()) }()
	copier, err := standby.StartCopy(new(p.volume.GetIdentity()), treecopy.Options{
		Source: sourceWithProject{p.volume.GetTree()}, BytesPerSecond: 1 << 30, Progress: new(treecopy.Progress),
	})
	require.NoError(t, err)
	require.ErrorContains(t, copier.RunLastRound(t.Context(), new(treecopy.Changes)), "tune2fs -O project")
}

type sourceWithProject struct{ treecopy.Source }

func (s sourceWithProject) Read(request *treecopy.ReadRequest, content *treecopy.Content) error {
	err := s.Source.Read(request, content)
	content.Settings.ProjectID = 7
	return err
}

// newProjectPair is on XFS, or with -ext4-projects on ext4.
func newProjectPair(t *testing.T) *pair {
	if !*usesExt4Projects {
		return newPair(t, "xfs")
	}
	return newFormattedPair(t, "ext4", []string{"-O", "project,quota"})
}

// XFS lets a special file of project 0 have names in every project's directories.
func TestCatchUpCopiesTheProjectsOfSpecialFiles(t *testing.T) {
	t.Parallel()
	p := newProjectPair(t)
	getPath := p.disks[0].GetPath
	require.NoError(t, errors.Join(os.Mkdir(getPath("a"), 0o700), os.Mkdir(getPath("b"), 0o700)))
	require.NoError(t, errors.Join(unix.Mkfifo(getPath("a/shared"), 0o600), os.Link(getPath("a/shared"), getPath("b/shared"))))
	setProject(t, getPath("a"), "7")
	setProject(t, getPath("b"), "8")
	require.NoError(t, errors.Join(unix.Mkfifo(getPath("a/moved"), 0o600), os.Rename(getPath("a/moved"), getPath("moved"))))
	p.catchUp()
	require.NoError(t, errors.Join(unix.Mkfifo(getPath("later"), 0o600), unix.Mkfifo(getPath("a/own"), 0o600)))
	runChattr(t, "-P", getPath("a"))
	require.NoError(t, os.Rename(getPath("later"), getPath("a/unassigned")))
	runChattr(t, "+P", getPath("a"))
	p.catchUp()

	// Only a special file's own project shows in the results of these calls.
	var results [2][]error
	for index, disk := range p.disks {
		for _, name := range []string{"a/shared", "moved", "a/own", "a/unassigned"} {
			for _, directory := range []string{"a/", "b/"} {
				results[index] = append(results[index], unix.Link(disk.GetPath(name), disk.GetPath(directory+"link-"+filepath.Base(name))))
			}
		}
	}
	require.Contains(t, results[0], unix.EXDEV)
	require.Equal(t, results[0], results[1])
	p.requireStandbySettings(t, map[string]string{".": "0", "a": "7 P", "b": "8 P"})
}

// A copy of 06d6d31 has given the FIFO its directory's project.
func TestScanRepairsTheProjectsOfSpecialFiles(t *testing.T) {
	t.Parallel()
	p := newProjectPair(t)
	getPath := p.disks[0].GetPath
	require.NoError(t, os.Mkdir(getPath("show"), 0o700))
	setProject(t, getPath("show"), "7")
	require.NoError(t, errors.Join(unix.Mkfifo(getPath("show/fifo"), 0o600), os.Rename(getPath("show/fifo"), getPath("fifo"))))
	standby, err := volume.OpenStandby(p.disks[1].Options)
	require.NoError(t, err)
	defer func() { require.NoError(t, standby.Close()) }()
	copyAndCompare := func(source treecopy.Source) []string {
		copier, err := standby.StartCopy(new(p.volume.GetIdentity()), treecopy.Options{Source: source, BytesPerSecond: 1 << 30, Progress: new(treecopy.Progress)})
		require.NoError(t, err)
		require.NoError(t, errors.Join(copier.RunLastRound(t.Context(), new(treecopy.Changes)), copier.Finish()))
		report, err := treecopy.Compare(t.Context(), p.volume.GetTree(), standby.GetTree(), 1<<30, func() error { return nil })
		require.NoError(t, err)
		return report.Differences
	}
	require.Contains(t, copyAndCompare(sourceWithoutSettings{p.volume.GetTree()}), `"fifo": project 7 with flags "" on the primary and project 0 with flags "" on the standby`)
	require.Empty(t, copyAndCompare(p.volume.GetTree()))
}
