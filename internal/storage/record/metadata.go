package record

import (
	"strings"

	"nelmark.example/nelfs/internal/wire/codec"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// AccessACLName is the xattr that holds a file's ACL.
const AccessACLName = "system.posix_acl_access"

const (
	// MaxMetadataXattrSize bounds the encoded xattrs of a FileMetadata, which each record of its file repeats.
	MaxMetadataXattrSize = 448
	// MaxMetadataSize bounds the encoding of a FileMetadata.
	MaxMetadataSize = MaxMetadataXattrSize + 64
)

// FileMetadata is everything that a deferred attribute change can alter, except the times. It is immutable.
type FileMetadata struct {
	Mode, UID, GID uint32
	Xattrs         []Xattr // those with IsDeferrableXattr
}

// Xattr is one extended attribute.
type Xattr struct{ Name, Value string }

// Code implements codec.Message.
func (m *FileMetadata) Code(c *codec.Codec) {
	for _, field := range [...]*uint32{&m.Mode, &m.UID, &m.GID} {
		codec.Unsigned(c, field)
	}
	for index := range codec.List(c, &m.Xattrs, MaxMetadataXattrSize) {
		c.String(&m.Xattrs[index].Name, protocol.MaxNameSize)
		c.String(&m.Xattrs[index].Value, MaxMetadataXattrSize)
	}
}

// IsDeferrableXattr excludes the namespaces that the kernel changes by itself.
func IsDeferrableXattr(name string) bool {
	return name == AccessACLName || strings.HasPrefix(name, "user.")
}
