package history

import (
	"errors"
	"fmt"
	"os"
)

// User is a caller's identity. It has no supplementary groups.
type User struct{ UID, GID uint32 }

// Users are the identities that the workload calls as. The first is root, and
// the next two share a group.
var Users = []User{{0, 0}, {61001, 62001}, {61002, 62001}, {61003, 62002}}

// WriteAccounts writes a passwd file and a group file that define Users.
func WriteAccounts(passwdFile, groupFile string) error {
	var passwd, group []byte
	for index, user := range Users {
		passwd = fmt.Appendf(passwd, "user%d:x:%[1]d:%d::/:/bin/false\n", user.UID, user.GID)
		if index == 0 || user.GID != Users[index-1].GID {
			group = fmt.Appendf(group, "group%d:x:%[1]d:\n", user.GID)
		}
	}
	return errors.Join(os.WriteFile(passwdFile, passwd, 0o644), os.WriteFile(groupFile, group, 0o644))
}
