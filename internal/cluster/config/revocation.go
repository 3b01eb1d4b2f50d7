package config

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
)

// Revocation is a revoked user, written "UID", or membership, written "UID:GID".
type Revocation struct {
	UID, GID     uint32
	IsMembership bool
}

// MarshalText implements encoding.TextMarshaler.
func (r Revocation) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

func (r Revocation) String() string {
	if r.IsMembership {
		return fmt.Sprintf("%d:%d", r.UID, r.GID)
	}
	return fmt.Sprint(r.UID)
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Revocation) UnmarshalText(text []byte) error {
	user, group, isMembership := strings.Cut(string(text), ":")
	uid, err := strconv.ParseUint(user, 10, 32)
	var gid uint64
	if err == nil && isMembership {
		gid, err = strconv.ParseUint(group, 10, 32)
	}
	if err != nil {
		return fmt.Errorf(`expected "UID" or "UID:GID" in numbers, got %q`, text)
	}
	*r = Revocation{UID: uint32(uid), GID: uint32(gid), IsMembership: isMembership}
	return nil
}

// The first release rejects a map with an unknown key, and its mounts must keep
// following the map. So a signed map has each of newKeys on a line that is a
// comment to that release. The signature covers it like any other.
var newKeys = []string{"revoked_users", "deleted_tokens"}

const newKeyPrefix = "#+ "

// PrefixNewKeys converts an encoded cluster map to the form that every release reads.
func PrefixNewKeys(text []byte) []byte { return replaceKeyPrefix(text, "", newKeyPrefix) }

func unprefixNewKeys(text []byte) []byte { return replaceKeyPrefix(text, newKeyPrefix, "") }

func replaceKeyPrefix(text []byte, oldPrefix, newPrefix string) []byte {
	for _, key := range newKeys {
		text = bytes.Replace(text, []byte("\n"+oldPrefix+key+" = "), []byte("\n"+newPrefix+key+" = "), 1)
	}
	return text
}
