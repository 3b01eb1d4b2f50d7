package protocol

import (
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
)

// A mount process needs a second session with a volume while programs use its
// former path. The MountName of such a sibling session is the mount's own, the
// Instance that this process has used under that name, and a random number.
var siblingNamePattern = regexp.MustCompile(`(?s)^(.*)\+([0-9a-f]{16})\+[0-9a-f]{8}$`)

// NewSiblingName returns a MountName for a sibling of the session with mountName and instance.
func NewSiblingName(mountName string, instance uint64) string {
	if baseName, baseInstance, isSibling := ParseSiblingName(mountName); isSibling {
		mountName, instance = baseName, baseInstance
	}
	return fmt.Sprintf("%s+%016x+%08x", mountName, instance, rand.Uint32())
}

// ParseSiblingName returns the mount's own name and Instance, if mountName is from NewSiblingName.
func ParseSiblingName(mountName string) (baseName string, baseInstance uint64, isSibling bool) {
	match := siblingNamePattern.FindStringSubmatch(mountName)
	if match == nil {
		return "", 0, false
	}
	baseInstance, err := strconv.ParseUint(match[2], 16, 64)
	return match[1], baseInstance, err == nil
}
