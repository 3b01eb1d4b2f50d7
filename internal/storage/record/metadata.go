package record

// AccessACLName is the xattr that holds a file's ACL.
const AccessACLName = "system.posix_acl_access"

// MaxMetadataSize is the room in an outcome for what its mark has beyond version 3.
const MaxMetadataSize = 64
