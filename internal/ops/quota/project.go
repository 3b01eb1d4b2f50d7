package quota

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/cluster/config"
	"nelmark.example/nelfs/internal/storage/tree"
)

// listingSize is the number of entries that are read at a time.
const listingSize = 1024

// assignment moves the files of a directory tree into another project.
type assignment struct {
	From, To uint32 // To is zero for no project
	// Kept are the projects of the volume's quotas. A directory that has one, or a site's own, stays as it is, unless that is From or To.
	Kept []uint32
}

// openDirectory opens a relative path of any length. It follows no symlink, and enters no other mount.
func openDirectory(root *os.File, relativePath string) (*os.File, error) {
	directory := root
	for name := range strings.SplitSeq(relativePath, "/") {
		fd, err := unix.Openat2(int(directory.Fd()), name, &unix.OpenHow{
			Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_NOATIME | unix.O_CLOEXEC, Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
		})
		if directory != root {
			directory.Close()
		}
		if err != nil {
			return nil, &os.PathError{Op: "open", Path: path.Join(root.Name(), relativePath), Err: err}
		}
		directory = os.NewFile(uintptr(fd), path.Join(root.Name(), relativePath))
	}
	return directory, nil
}

// isReplaced reports whether err means that a listed name no longer leads to a file of that type on this mount.
func isReplaced(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) || errors.Is(err, unix.EXDEV)
}

// readInheritedProject returns the project of the files that are created in directory.
func readInheritedProject(directory *os.File) (uint32, error) {
	settings, err := (&tree.File{FD: int(directory.Fd())}).ReadSettings()
	if err != nil || settings.Flags&tree.XFlagProjectInherit == 0 {
		return 0, err
	}
	return settings.ProjectID, nil
}

func (a assignment) isKept(project uint32) bool {
	return project != 0 && project != a.From && project != a.To && (project < config.FirstProjectID || slices.Contains(a.Kept, project))
}

// updateFile reports whether the open file lacked the project, which it gets if isWriting. ext4 changes no immutable file.
func (a assignment) updateFile(fd int, isDirectory, isWriting bool) (differs bool, _ error) {
	file := &tree.File{FD: fd}
	settings, err := file.ReadSettings()
	expected := settings
	if expected.ProjectID = a.To; isDirectory {
		if expected.Flags &^= tree.XFlagProjectInherit; a.To != 0 {
			expected.Flags |= tree.XFlagProjectInherit
		}
	}
	if err != nil || expected == settings || !isWriting {
		return expected != settings, err
	} else if err = file.WriteSettings(expected); errors.Is(err, unix.EPERM) {
		return false, nil
	}
	return true, err
}

// updateChild is updateFile for a name that was listed as a regular file. It never opens a device or a FIFO.
func (a assignment) updateChild(directory *os.File, name string, isWriting bool) (differs bool, _ error) {
	fd, err := unix.Openat2(int(directory.Fd()), name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_NOFOLLOW | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_XDEV})
	if err != nil {
		return false, err
	}
	found := &tree.File{FD: fd}
	defer found.Close()
	if err := found.Stat(); err != nil || found.Attributes.GetType() != unix.S_IFREG {
		return false, err
	}
	opened, err := unix.Open(found.GetPath(), unix.O_RDONLY|unix.O_NOATIME|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, err
	}
	defer unix.Close(opened)
	return a.updateFile(opened, false, isWriting)
}

// directoryResult is what updateDirectory has found.
type directoryResult struct {
	entryCount, differingCount int
	subdirectories             []string
}

// updateDirectory is updateFile for a directory and its regular files. The kernel cannot change the project of any other type.
func (a assignment) updateDirectory(root *os.File, relativePath string, isWriting bool) (result directoryResult, _ error) {
	directory, err := openDirectory(root, relativePath)
	if isReplaced(err) {
		return result, nil
	} else if err != nil {
		return result, err
	}
	defer directory.Close()
	if project, err := readInheritedProject(directory); err != nil || a.isKept(project) {
		return result, err
	}
	count := func(name string, differs bool, err error) error {
		if err != nil && !isReplaced(err) {
			return fmt.Errorf("give %q the project %d: %w", path.Join(directory.Name(), name), a.To, err)
		} else if differs {
			result.differingCount++
		}
		return nil
	}
	for {
		entries, err := directory.ReadDir(listingSize)
		if errors.Is(err, io.EOF) || errors.Is(err, fs.ErrNotExist) {
			differs, err := a.updateFile(int(directory.Fd()), true, isWriting) // last, since it then refuses to rename another project's files
			return result, count(".", differs, err)
		} else if err != nil {
			return result, err
		}
		result.entryCount += len(entries)
		for _, entry := range entries {
			if entry.IsDir() {
				result.subdirectories = append(result.subdirectories, entry.Name())
			} else if entry.Type().IsRegular() {
				differs, err := a.updateChild(directory, entry.Name(), isWriting)
				if err := count(entry.Name(), differs, err); err != nil {
					return result, err
				}
			}
		}
	}
}

// walk changes nothing, and calls visit for each directory, after those below it.
func (a assignment) walk(root *os.File, relativePath string, visit func(relativePath string, found directoryResult) error) error {
	found, err := a.updateDirectory(root, relativePath, false)
	if err != nil {
		return err
	}
	for _, name := range found.subdirectories {
		if err := a.walk(root, path.Join(relativePath, name), visit); err != nil {
			return err
		}
	}
	return visit(relativePath, found)
}
