package fusedev

import "github.com/hanwen/go-fuse/v2/fuse"

const (
	openOpcode          = 14
	openDirectoryOpcode = 27
)

// IsOpen reports whether header is that of an OPEN or OPENDIR.
func IsOpen(header *fuse.InHeader) bool {
	return header.Opcode == openOpcode || header.Opcode == openDirectoryOpcode
}
