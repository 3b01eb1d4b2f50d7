package identity

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// account is one uid's entry in a user database. It is immutable once published.
type account struct {
	primaryGID uint32
	groups     []uint32 // sorted, without duplicates; includes primaryGID
}

func (a *account) sortGroups() {
	slices.Sort(a.groups)
	a.groups = slices.Compact(a.groups)
}

func (a *account) hasGroup(gid uint32) bool {
	_, found := slices.BinarySearch(a.groups, gid)
	return found
}

// hasGroups accepts gids in any order, and takes linear time for the usual
// claim: most of the account's groups, sorted by the client's kernel.
func (a *account) hasGroups(gids []uint32) bool {
	index := 0
	for _, gid := range gids {
		if index == len(a.groups) || a.groups[index] != gid {
			var found bool
			if index, found = slices.BinarySearch(a.groups, gid); !found {
				return false
			}
		}
		index++
	}
	return true
}

const passwdFieldCount, groupFieldCount = 7, 4

// table is the text of a passwd(5) or group(5) file, and its name for errors.
type table struct{ name, text string }

// parseRows calls parseRow with the trimmed fields of each line that is neither
// blank nor a comment.
func (t table) parseRows(fieldCount int, parseRow func(fields []string) error) error {
	lineNumber := 0
	for line := range strings.Lines(strings.TrimPrefix(t.text, "\ufeff")) {
		lineNumber++
		row := strings.TrimSpace(line)
		if row == "" || row[0] == '#' {
			continue
		}
		var err error
		switch fields := strings.SplitN(row, ":", fieldCount+1); {
		case strings.IndexByte(row, 0) >= 0:
			err = errors.New("NUL byte: the file is damaged, or is not UTF-8")
		case fieldCount == groupFieldCount && !strings.HasSuffix(line, "\n"):
			// A truncated last member ("anna" to "ann") would name another user.
			err = errors.New("no newline at the end of the line: the file may be half-written; if it is complete, add one")
		case len(fields) != fieldCount:
			err = fmt.Errorf("%d colon-separated fields, expected %d", strings.Count(row, ":")+1, fieldCount)
		default:
			for index, field := range fields {
				fields[index] = strings.TrimSpace(field)
			}
			err = parseRow(fields)
		}
		if err != nil {
			return fmt.Errorf("%s:%d: %w", t.name, lineNumber, err)
		}
	}
	return nil
}

func parseID(kind, text string) (uint32, error) {
	id, err := strconv.ParseUint(text, 10, 32)
	if err != nil || id == invalidID {
		return 0, fmt.Errorf("%s %.40q is not a number from 0 to %d", kind, text, uint32(invalidID-1))
	}
	return uint32(id), nil
}

// parseAccounts joins a passwd and a group table. A uid with several names has
// the groups of all of them. Members that passwd does not list are ignored:
// useradd and userdel replace the two files one after the other.
func parseAccounts(passwd, group table) (map[uint32]*account, error) {
	accounts := map[uint32]*account{}
	accountsByName := map[string][]*account{}
	err := passwd.parseRows(passwdFieldCount, func(fields []string) error {
		uid, uidErr := parseID("uid", fields[2])
		gid, gidErr := parseID("gid", fields[3])
		if accounts[uid] == nil {
			accounts[uid] = &account{primaryGID: gid}
		}
		accounts[uid].groups = append(accounts[uid].groups, gid)
		accountsByName[fields[0]] = append(accountsByName[fields[0]], accounts[uid])
		return cmp.Or(uidErr, gidErr)
	})
	if err != nil {
		return nil, err
	}
	delete(accountsByName, "") // An empty member list must not match an empty name.
	err = group.parseRows(groupFieldCount, func(fields []string) error {
		gid, err := parseID("gid", fields[2])
		for member := range strings.SplitSeq(fields[3], ",") {
			for _, account := range accountsByName[strings.TrimSpace(member)] {
				account.groups = append(account.groups, gid)
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for _, account := range accounts {
		account.sortGroups()
	}
	return accounts, nil
}
