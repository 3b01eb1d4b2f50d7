package workload

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// DescribeTree returns a line for each name below root, with what every copy of the tree must have in common.
func DescribeTree(t *testing.T, root string) (lines []string) {
	firstNames := map[uint64]string{}
	require.NoError(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		var status unix.Stat_t
		if err != nil || path == root {
			return err
		}
		MustSucceed(unix.Lstat(path, &status))
		name := path[len(root):]
		if firstNames[status.Ino] == "" {
			firstNames[status.Ino] = name
		}
		var content []byte
		switch status.Mode & unix.S_IFMT {
		case unix.S_IFREG:
			content = MustGet(os.ReadFile(path))
		case unix.S_IFLNK:
			content = []byte(MustGet(os.Readlink(path)))
		}
		lines = append(lines, fmt.Sprintf("%s: file=%s mode=%o owner=%d:%d links=%d mtime=%d size=%d hash=%.4x",
			name, firstNames[status.Ino], status.Mode, status.Uid, status.Gid, status.Nlink, status.Mtim.Nano(), len(content), sha256.Sum256(content)))
		return nil
	}))
	return lines
}
