package tree

import "golang.org/x/sys/unix"

// ReadXattr returns the value of an extended attribute.
func (f *File) ReadXattr(name string) ([]byte, error) {
	return readSized(func(buffer []byte) (int, error) { return unix.Getxattr(f.GetPath(), name, buffer) })
}

// ListXattrs returns the names of the extended attributes, each followed by a zero byte.
func (f *File) ListXattrs() ([]byte, error) {
	return readSized(func(buffer []byte) (int, error) { return unix.Listxattr(f.GetPath(), buffer) })
}

// readSized runs a system call that reports its result's size for an empty buffer.
func readSized(read func(buffer []byte) (int, error)) ([]byte, error) {
	size, err := read(nil)
	if err != nil || size == 0 {
		return nil, err
	}
	buffer := make([]byte, size)
	size, err = read(buffer)
	return buffer[:max(size, 0)], err
}
