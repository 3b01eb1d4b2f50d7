package treecopy

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// copiedFlags has the letter that xfs_io shows for each flag that is copied. Protection has two more.
var copiedFlags = []struct {
	flag   uint32
	letter byte
}{
	{tree.XFlagSynchronous, 's'}, {tree.XFlagNoAccessTime, 'A'}, {tree.XFlagNoDump, 'd'}, {tree.XFlagProjectInherit, 'P'}, {tree.XFlagNoSymlinks, 'n'},
	{tree.XFlagExtentSize, 'e'}, {tree.XFlagExtentSizeInherit, 'E'}, {tree.XFlagNoDefragment, 'f'}, {tree.XFlagFileStream, 'S'}, {tree.XFlagCopyExtentSize, 'C'},
}

func getCopiedMask() (mask uint32) {
	for _, copied := range copiedFlags {
		mask |= copied.flag
	}
	return mask
}

// Settings are the project ID, the copiedFlags and the size hints of a directory or a regular file. A new
// file inherits them, so the replicas stay equal once a copy has made their directories equal.
type Settings struct {
	IsKnown                    bool // false from a primary of 06d6d31, and for other types of file in a Content or without projects
	ProjectID, Flags           uint32
	ExtentSize, CopyExtentSize uint32
}

func (s Settings) String() string {
	var letters []byte
	for _, copied := range copiedFlags {
		if s.Flags&copied.flag != 0 {
			letters = append(letters, copied.letter)
		}
	}
	text := fmt.Sprintf("project %d with flags %q", s.ProjectID, letters)
	if s.ExtentSize != 0 || s.CopyExtentSize != 0 {
		text += fmt.Sprintf(", extsize %d, cowextsize %d", s.ExtentSize, s.CopyExtentSize)
	}
	return text
}

// withFileHintOf returns s with the extent size hint that a regular file has in other. XFS refuses
// to change that hint once the file has blocks, so an existing copy keeps its own, which is not a difference.
func (s Settings) withFileHintOf(other Settings) Settings {
	if (s.Flags|other.Flags)&tree.XFlagExtentSize != 0 {
		s.Flags, s.ExtentSize = s.Flags&^tree.XFlagExtentSize|other.Flags&tree.XFlagExtentSize, other.ExtentSize
	}
	return s
}

// differsFrom reports whether a file with own must change to get s.
func (s Settings) differsFrom(own Settings) bool { return s.IsKnown && s.withFileHintOf(own) != own }

// getInheritedProjectID returns the project of the files that are created in a directory with s.
func (s Settings) getInheritedProjectID() uint32 {
	if s.Flags&tree.XFlagProjectInherit == 0 {
		return 0
	}
	return s.ProjectID
}

func hasSettings(attributes *protocol.Attributes) bool {
	return attributes.IsDirectory() || attributes.GetType() == unix.S_IFREG
}

// readSettings takes a directory or a regular file that is not open with O_PATH.
func readSettings(file *tree.File) (Settings, error) {
	all, err := file.ReadSettings()
	return Settings{true, all.ProjectID, all.Flags & getCopiedMask(), all.ExtentSize, all.CopyExtentSize}, err
}

// reopenAndReadSettings takes any file with attributes.
func reopenAndReadSettings(file *tree.File) (Settings, error) {
	if !hasSettings(&file.Attributes) {
		return Settings{}, nil
	}
	fd, err := unix.Open(file.GetPath(), unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return Settings{}, err
	}
	opened := tree.File{FD: fd}
	defer opened.Close()
	return readSettings(&opened)
}

// readSpecialSettings returns the project of a symlink or a special file, which XFS shows only to a server with CAP_SYS_ADMIN.
func (t *Tree) readSpecialSettings(file *tree.File) (Settings, error) {
	projectID, err := t.ReadProjectID(file)
	if errors.Is(err, unix.EPERM) || errors.Is(err, errors.ErrUnsupported) {
		return Settings{}, nil
	}
	return Settings{IsKnown: err == nil, ProjectID: projectID}, ignoreGone(err)
}

// readAnySettings takes a file of any type with attributes.
func (t *Tree) readAnySettings(file *tree.File) (Settings, error) {
	if hasSettings(&file.Attributes) {
		return reopenAndReadSettings(file)
	}
	return t.readSpecialSettings(file)
}

// mustRecreate reports whether own is a symlink or a special file that lacks the project of its source, which only a new inode can get.
// One with several names stays, and a comparison reports it.
func mustRecreate(own, source *Entry) bool {
	return own.ID == source.ID && !hasSettings(&own.Attributes) && own.Attributes.LinkCount == 1 && own.Settings.IsKnown && source.Settings.differsFrom(own.Settings)
}

func writeSettings(file *tree.File, settings Settings) error {
	all, err := file.ReadSettings()
	if err != nil {
		return err
	}
	all.ProjectID, all.Flags = settings.ProjectID, all.Flags&^getCopiedMask()|settings.Flags
	all.ExtentSize, all.CopyExtentSize = settings.ExtentSize, settings.CopyExtentSize
	if err = file.WriteSettings(all); errors.Is(err, unix.EOPNOTSUPP) || errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("this replica's file system cannot store %v; format it like the primary's, or on ext4 run `tune2fs -O project`: %w", settings, err)
	}
	return err
}

// readLastingSettings is readSettings that sees no change of runWithSettings. c.mu is not held.
func (c *Copier) readLastingSettings(file *tree.File) (Settings, error) {
	if file.Attributes.IsDirectory() {
		c.mu.Lock()
		defer c.mu.Unlock()
	}
	return readSettings(file)
}

// updateSettings takes an unprotected file, whose lock in fileLocks is held. c.mu is not.
func (c *Copier) updateSettings(ctx context.Context, file *tree.File, expected Settings) error {
	if !expected.IsKnown {
		return nil
	}
	own, err := c.readLastingSettings(file)
	if file.Attributes.BlockCount > 0 {
		expected = expected.withFileHintOf(own)
	}
	if err != nil || own == expected {
		return err
	}
	if own.ProjectID != expected.ProjectID {
		if err := c.projects.claim(ctx, expected.ProjectID); err != nil {
			return err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if projectID := expected.getInheritedProjectID(); projectID != 0 && projectID != own.getInheritedProjectID() {
		if err := c.removeSpecialFiles(file); err != nil {
			return err
		}
	}
	return c.RetryWithoutQuotas(func() error { return writeSettings(file, expected) })
}

// removeSpecialFiles makes the copy create the symlinks and special files of directory again. That is the only
// way to change their project, and the directory would refuse to rename one of another project. c.mu is held.
func (c *Copier) removeSpecialFiles(directory *tree.File) error {
	var names []string
	if err := readAllNames(directory, func(page []string) { names = append(names, page...) }); err != nil {
		return err
	}
	for _, name := range names {
		entry, err := c.tree.describeEntry(directory, name)
		if err == nil && !hasSettings(&entry.Attributes) {
			c.touched[directory.ID] = true
			c.postponed.AddName(directory.ID, name)
			err = c.removeEntry(directory, name, false, true, true)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// addName runs add, which gives a file a name in directory. A directory with a project refuses other projects' files with
// EXDEV, and one with XFlagNoSymlinks refuses symlinks with EPERM, although the source's may have some. c.mu is held.
func (c *Copier) addName(directory *tree.File, add func() error) error {
	var refusingFlag uint32
	switch err := add(); {
	case errors.Is(err, unix.EXDEV):
		refusingFlag = tree.XFlagProjectInherit
	case errors.Is(err, unix.EPERM):
		refusingFlag = tree.XFlagNoSymlinks
	default:
		return err
	}
	return c.runWithSettings(directory, func(settings *Settings) { settings.Flags &^= refusingFlag }, add)
}

// createSpecialFile runs create, which adds a symlink or a special file to directory, so that it inherits the project in expected.
// The source's may differ from its directory's, and decides in which directories it can get a name. c.mu is held.
func (c *Copier) createSpecialFile(directory *tree.File, expected Settings, create func() error) error {
	return c.runWithSettings(directory, func(settings *Settings) {
		switch {
		case !expected.IsKnown || expected.ProjectID == settings.getInheritedProjectID():
		case expected.ProjectID == 0:
			settings.Flags &^= tree.XFlagProjectInherit
		default:
			settings.ProjectID, settings.Flags = expected.ProjectID, settings.Flags|tree.XFlagProjectInherit
		}
	}, create)
}

// runWithSettings runs action while directory has its settings after change. The next copy repairs what a crash leaves. c.mu is held.
func (c *Copier) runWithSettings(directory *tree.File, change func(*Settings), action func() error) error {
	opened, err := c.tree.OpenDirectory(directory.GetPath())
	if err != nil {
		return err
	}
	defer opened.Close()
	own, err := readSettings(opened)
	if err != nil {
		return err
	}
	changed := own
	if change(&changed); changed == own {
		return action()
	}
	if err := writeSettings(opened, changed); err != nil {
		return err
	}
	return cmp.Or(action(), writeSettings(opened, own))
}

// createDetachedDirectory makes one that takes the files of every project.
func (c *Copier) createDetachedDirectory() error {
	if err := os.MkdirAll(c.DetachedPath, 0o700); err != nil {
		return err
	}
	directory, err := c.tree.OpenDirectory(c.DetachedPath)
	if err != nil {
		return err
	}
	defer directory.Close()
	return tree.SetInodeFlag(directory.FD, tree.ProjectInheritFlag, false)
}
