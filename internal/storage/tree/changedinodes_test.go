package tree_test

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
	"nelmark.example/nelfs/test/crash/machine"
)

func TestListChangedFilesFindsExactlyTheChangedInodes(t *testing.T) {
	t.Parallel()
	const directoryCount, fileCount = 10, 2500
	for name, arguments := range map[string][]string{
		"ext4":                  {"ext4"},
		"ext4 with small units": {"ext4", "-b", "1024", "-I", "128", "-O", "meta_bg,^64bit,^flex_bg"},
		"ext4 with large units": {"ext4", "-I", "1024", "-O", "ea_inode"},
		"xfs":                   {"xfs"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := machine.New(t, arguments[0], arguments[1:]...)
			getPath := func(index int) string { return disk.GetPath(fmt.Sprint(index%directoryCount, "/", index)) }
			for index := range fileCount {
				require.NoError(t, errors.Join(os.MkdirAll(disk.GetPath(fmt.Sprint(index%directoryCount)), 0o755), os.WriteFile(getPath(index), nil, 0o644)))
			}
			since := protocol.Timestamp{Seconds: time.Now().Unix() + 1}
			time.Sleep(time.Until(time.Unix(since.Seconds, 0)) + 50*time.Millisecond)
			changedPaths := []string{disk.GetPath("1"), disk.GetPath("1/link"), getPath(0), getPath(fileCount - 1)}
			require.NoError(t, errors.Join(os.Remove(getPath(1)), os.Symlink("target", changedPaths[1]),
				os.Chtimes(changedPaths[2], time.Time{}, time.Unix(1, 0)), unix.Setxattr(changedPaths[3], "user.name", make([]byte, 500), 0)))
			disk.Reboot()

			opened, err := tree.Open(disk.Options.ExportDirectory)
			require.NoError(t, err)
			defer opened.Close()
			opened.SetSalt(0x1234567800000000)
			actual, err := opened.ListChangedFiles(t.Context(), since, len(changedPaths))
			require.NoError(t, err)
			var expected []protocol.FileID
			for _, path := range changedPaths {
				file, err := opened.FindByPath(&tree.File{FD: unix.AT_FDCWD}, path)
				require.NoError(t, err)
				expected = append(expected, file.ID)
			}
			require.ElementsMatch(t, expected, actual)
			_, err = opened.ListChangedFiles(t.Context(), protocol.Timestamp{}, fileCount)
			require.ErrorContains(t, err, "over 2500 inodes have changed")
		})
	}
}
