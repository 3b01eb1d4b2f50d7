package record

// AccessACLName is the xattr that holds a file's ACL.
const AccessACLName = "system.posix_acl_access"
