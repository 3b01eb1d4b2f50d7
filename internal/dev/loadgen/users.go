package loadgen

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// Each user is in one group of each of groupsPerUser sets of groupsPerSet.
const firstUID, firstGID, groupsPerUser, groupsPerSet = 10_000, 1_000_000, 16, 64

func makeUser(index int) protocol.Credentials {
	user := protocol.Credentials{UID: uint32(firstUID + index), GID: uint32(firstUID + index)}
	for set := range groupsPerUser {
		user.Groups = append(user.Groups, uint32(firstGID+set*groupsPerSet+(index*(2*set+1)+index/groupsPerSet*set)%groupsPerSet))
	}
	return user
}

// FormatUsers returns the passwd and group files that list the users of a PolledFleet with userCount clients.
func FormatUsers(userCount int) (passwd, group []byte) {
	members := map[uint32][]string{}
	for index := range userCount {
		user, name := makeUser(index), fmt.Sprint("user", index)
		passwd = fmt.Appendf(passwd, "%s:x:%d:%d::/:/bin/false\n", name, user.UID, user.GID)
		for _, gid := range user.Groups {
			members[gid] = append(members[gid], name)
		}
	}
	for _, gid := range slices.Sorted(maps.Keys(members)) {
		group = fmt.Appendf(group, "group%d:x:%d:%s\n", gid, gid, strings.Join(members[gid], ","))
	}
	return passwd, group
}
