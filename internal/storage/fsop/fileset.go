package fsop

import (
	"nelmark.example/nelfs/internal/storage/tree"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// FileSet owns descriptors.
type FileSet []*tree.File

// Add takes the results of an open, keeps file unless err is set, and returns both.
func (s *FileSet) Add(file *tree.File, err error) (*tree.File, error) {
	if err == nil {
		*s = append(*s, file)
	}
	return file, err
}

// FindFile returns a descriptor of id, or nil.
func (s *FileSet) FindFile(id protocol.FileID) *tree.File {
	for _, file := range *s {
		if file.ID == id {
			return file
		}
	}
	return nil
}

// CloseFiles closes every descriptor, and empties the set.
func (s *FileSet) CloseFiles() {
	for _, file := range *s {
		file.Close()
	}
	*s = nil
}
