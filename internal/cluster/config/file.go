package config

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/sys/unix"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// MaxFileSize limits each file. A cluster map reaches it at about 70,000 revocations.
const MaxFileSize = 4 << 20

// GetDefaultPath returns the path of name in this host's configuration directory.
func GetDefaultPath(name string) string {
	return filepath.Join(cmp.Or(os.Getenv("NELFS_CONFIG_DIR"), "/etc/nelfs"), name)
}

// readText returns the absolute form of path, and the file's content in UTF-8.
func readText(path string) (string, []byte, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", nil, err
	}
	defer file.Close()
	text, err := DecodeText(file)
	return path, text, err
}

// DecodeText reads up to one byte more than MaxFileSize, honoring a byte order mark.
func DecodeText(reader io.Reader) ([]byte, error) {
	return io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), MaxFileSize+1))
}

// addRemedy adds to the error of a file that is missing or unreadable.
func addRemedy(err error, ifMissing string) error {
	switch {
	case errors.Is(err, os.ErrNotExist):
		return fmt.Errorf("%w; %s, or pass --config", err, ifMissing)
	case errors.Is(err, os.ErrPermission):
		return fmt.Errorf("%w; run this command as root", err)
	}
	return err
}

// Write stores value at path as TOML.
func Write(path string, value any) error {
	text, err := toml.Marshal(value)
	if err != nil {
		return err
	}
	return ReplaceFile(path, text, 0o644)
}

// ReplaceFile replaces the file at path atomically and durably.
func ReplaceFile(path string, content []byte, mode os.FileMode) error {
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	file, err := os.CreateTemp(directory.Name(), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return directory.Sync()
}

// LockDirectory holds a flock on path until the result is closed.
func LockDirectory(path string, operation int) (*os.File, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), operation); err != nil {
		directory.Close()
		return nil, &os.PathError{Op: "flock", Path: path, Err: err}
	}
	return directory, nil
}
