package verify

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/identity"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// Each check first makes the observing mount read the old state, so that a cache would have it.

const racerCount = 4

func writeFile(path, content string) func() error {
	return func() error { return os.WriteFile(path, []byte(content), 0o600) }
}

func expectContent(path, expected string) func() error {
	return func() error {
		content, err := os.ReadFile(path)
		return expectValue("content of "+path, string(content), expected, err)
	}
}

func expectOpenContent(file *os.File, expected string) func() error {
	return func() error {
		content, err := io.ReadAll(io.NewSectionReader(file, 0, 1<<20))
		return expectValue("content of the open file "+file.Name(), string(content), expected, err)
	}
}

func expectAbsence(path string) func() error {
	return func() error {
		_, err := os.Lstat(path)
		return expectError("lstat "+path, err, unix.ENOENT)
	}
}

// openThroughBoth creates a file, and opens it through each view.
func openThroughBoth(file views, content string) (files [2]*os.File, closeAll func(), err error) {
	err = writeFile(file[0], content)()
	for index := 0; index < len(files) && err == nil; index++ {
		files[index], err = os.OpenFile(file[index], os.O_RDWR, 0)
	}
	return files, func() { _, _ = files[0].Close(), files[1].Close() }, err
}

func checkData(directory views) error {
	file := directory.join("file")
	files, closeAll, err := openThroughBoth(file, "old")
	defer closeAll()
	overwrite := func(content string) func() error {
		return func() error { _, err := files[0].WriteAt([]byte(content), 0); return err }
	}
	return runSteps(func() error { return err }, expectOpenContent(files[1], "old"),
		overwrite("new"), expectOpenContent(files[1], "new"),
		overwrite("longer"), expectOpenContent(files[1], "longer"),
		writeFile(file[0], "short"), expectContent(file[1], "short"))
}

func checkAttributes(directory views) error {
	file, modifyTime := directory.join("file"), time.Unix(1_000_000_000, 0)
	expect := func(subject string, expected int64, getValue func(os.FileInfo) int64) func() error {
		return func() error {
			info, err := os.Stat(file[1])
			if err != nil {
				return err
			}
			return expectValue(subject+" of "+file[1], getValue(info), expected, nil)
		}
	}
	return runSteps(writeFile(file[0], "old"), expect("size", 3, os.FileInfo.Size),
		func() error { return os.Truncate(file[0], 1) }, expect("size", 1, os.FileInfo.Size),
		func() error { return os.Chmod(file[0], 0o640) }, expect("mode", 0o640, func(info os.FileInfo) int64 { return int64(info.Mode()) }),
		func() error { return os.Chtimes(file[0], modifyTime, modifyTime) },
		expect("mtime", modifyTime.Unix(), func(info os.FileInfo) int64 { return info.ModTime().Unix() }))
}

func checkNames(directory views) error {
	source, target := directory.join("source"), directory.join("target")
	expectListing := func(expected string) func() error {
		return func() error {
			entries, err := os.ReadDir(directory[1])
			var names []string
			for _, entry := range entries {
				names = append(names, entry.Name())
			}
			return expectValue("listing of "+directory[1], strings.Join(names, " "), expected, err)
		}
	}
	return runSteps(expectAbsence(source[1]), expectListing(""),
		writeFile(source[0], "new"), writeFile(target[0], "old"), expectContent(source[1], "new"), expectContent(target[1], "old"), expectListing("source target"),
		func() error { return os.Rename(source[0], target[0]) }, expectAbsence(source[1]), expectContent(target[1], "new"), expectListing("target"),
		func() error { return os.Remove(target[0]) }, expectAbsence(target[1]), expectListing(""))
}

// formatRecord returns a line that names its writer and sequence number.
func formatRecord(writer, sequence int) string {
	return fmt.Sprintf("%02d %09d %s\n", writer, sequence, strings.Repeat(string(rune('a'+writer)), 50))
}

// countRecords returns how often each line occurs in the file.
func countRecords(path string) (map[string]int, error) {
	content, err := os.ReadFile(path)
	counts := map[string]int{}
	for line := range strings.Lines(string(content)) {
		counts[line]++
	}
	return counts, err
}

func checkAppends(directory views) error {
	const recordCount = 8
	file := directory.join("file")
	if err := writeFile(file[0], "")(); err != nil {
		return err
	}
	var writers errgroup.Group
	for writer := range racerCount {
		writers.Go(func() error {
			opened, err := os.OpenFile(file[writer%2], os.O_WRONLY|os.O_APPEND, 0)
			for sequence := 0; sequence < recordCount && err == nil; sequence++ {
				_, err = opened.WriteString(formatRecord(writer, sequence))
			}
			return cmp.Or(err, opened.Close())
		})
	}
	if err := writers.Wait(); err != nil {
		return err
	}
	counts, err := countRecords(file[1])
	for index := 0; index < racerCount*recordCount && err == nil; index++ {
		err = expectValue("copies of an appended record in "+file[1], counts[formatRecord(index%racerCount, index/racerCount)], 1, nil)
	}
	return expectValue("distinct records in "+file[1], len(counts), racerCount*recordCount, err)
}

func checkRaces(directory views) error {
	file, subdirectory := directory.join("file"), directory.join("directory")
	race := func(name string, loss error, action func(view, racer int) error) func() error {
		return func() (err error) {
			results, winnerCount := make(chan error), 0
			for racer := range racerCount {
				go func() { results <- action(racer%2, racer) }()
			}
			for range racerCount {
				if result := <-results; result == nil {
					winnerCount++
				} else if !errors.Is(result, loss) {
					err = result
				}
			}
			return expectValue("successes of a racing "+name, winnerCount, 1, err)
		}
	}
	return runSteps(
		race("exclusive create", unix.EEXIST, func(view, _ int) error {
			created, err := os.OpenFile(file[view], os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
			return cmp.Or(err, created.Close())
		}),
		race("mkdir", unix.EEXIST, func(view, _ int) error { return os.Mkdir(subdirectory[view], 0o700) }),
		race("rename", unix.ENOENT, func(view, racer int) error { return os.Rename(file[view], file[view]+strconv.Itoa(racer)) }))
}

// nobody is whom root runs checkRevocation as, since root may pass every permission check.
var nobody = protocol.Credentials{UID: 65534, GID: 65534}

// checkRevocation works relative to descriptors, so that no directory above must admit nobody.
func checkRevocation(directory views) error {
	if err := os.Chmod(directory[0], 0o777); err != nil {
		return err
	}
	var bases [2]int
	for index, path := range directory {
		base, err := os.Open(path)
		if err != nil {
			return err
		}
		defer base.Close()
		bases[index] = int(base.Fd())
	}
	open := func(flags int) error {
		fd, err := unix.Openat(bases[1], "private/file", flags|unix.O_CLOEXEC, 0o600)
		if err == nil {
			err = unix.Close(fd)
		}
		return err
	}
	revoke := func(name string, mode uint32, action string, attempt func() error) func() error {
		return func() error {
			if err := cmp.Or(attempt(), unix.Fchmodat(bases[0], name, mode, 0)); err != nil {
				return fmt.Errorf("%s before chmod %04o %s/%s: %w", action, mode, directory[0], name, err)
			}
			return cmp.Or(expectError(fmt.Sprintf("%s after chmod %04o %s/%s", action, mode, directory[0], name), attempt(), unix.EACCES),
				unix.Fchmodat(bases[0], name, 0o700, 0))
		}
	}
	run := func() error {
		if err := unix.Mkdirat(bases[0], "private", 0o700); err != nil {
			return untestedError{fmt.Errorf("mkdir as uid %d: %w; run this command as an ordinary user whom the servers know", os.Geteuid(), err)}
		}
		return runSteps(func() error { return open(unix.O_CREAT) },
			revoke("private/file", 0o200, "open for reading", func() error { return open(unix.O_RDONLY) }),
			revoke("private/file", 0o400, "open for writing", func() error { return open(unix.O_WRONLY) }),
			revoke("private", 0o600, "stat of a file below", func() error { return unix.Fstatat(bases[1], "private/file", new(unix.Stat_t), 0) }))
	}
	if os.Geteuid() == 0 {
		return identity.RunAs(nobody, run)
	}
	return run()
}

func checkLocks(directory views) error {
	files, closeAll, err := openThroughBoth(directory.join("file"), "")
	defer closeAll()
	for name, setLock := range map[string]func(file *os.File, isLocked bool) error{
		"flock": func(file *os.File, isLocked bool) error {
			return unix.Flock(int(file.Fd()), map[bool]int{true: unix.LOCK_EX | unix.LOCK_NB, false: unix.LOCK_UN}[isLocked])
		},
		"fcntl": func(file *os.File, isLocked bool) error {
			return unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: map[bool]int16{true: unix.F_WRLCK, false: unix.F_UNLCK}[isLocked]})
		},
	} {
		err = runSteps(func() error { return err },
			func() error { return os.NewSyscallError(name, setLock(files[0], true)) },
			func() error {
				return expectError(name+" of the locked file "+files[1].Name(), setLock(files[1], true), unix.EAGAIN)
			},
			func() error {
				return os.NewSyscallError(name+" after the unlock", cmp.Or(setLock(files[0], false), setLock(files[1], true), setLock(files[1], false)))
			})
	}
	return err
}

func checkUnlinkedFile(directory views) error {
	file := directory.join("file")
	files, closeAll, err := openThroughBoth(file, "old")
	defer closeAll()
	return runSteps(func() error { return err }, files[0].Close, func() error { return os.Remove(file[0]) },
		func() error { _, err := files[1].WriteAt([]byte("new"), 3); return err }, files[1].Sync, expectOpenContent(files[1], "oldnew"))
}
