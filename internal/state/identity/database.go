package identity

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// account is one uid's entry in a user database. It is immutable once published.
type account struct {
	primaryGID uint32
	groups     []uint32      // sorted, without duplicates; includes primaryGID
	version    atomic.Uint64 // zero until getVersion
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

// maxReportedLineCount bounds the unusable lines that are described, for each file.
const maxReportedLineCount = 10

// table is the text of a passwd(5) or group(5) file, and its name for errors.
type table struct{ name, text string }

// A last line without a newline may be half-written: a truncated gid or member
// ("anna" to "ann") would name another group or user.
var errUnterminated = errors.New("no newline at the end of the line, so its last value may be half-written and is ignored")

// parseRows calls parseRow with the trimmed fields of each line that is neither
// blank nor a comment, and describes the unusable lines. As in glibc, a line
// may end after minFieldCount fields.
func (t table) parseRows(minFieldCount int, parseRow func(fields []string, isTerminated bool) error) (problems []string) {
	lineNumber, unusableCount := 0, 0
	for line := range strings.Lines(strings.TrimPrefix(t.text, "\ufeff")) {
		lineNumber++
		row := strings.TrimSpace(line)
		if row == "" || row[0] == '#' {
			continue
		}
		var err error
		switch fields := strings.SplitN(row, ":", minFieldCount+2); {
		case strings.IndexByte(row, 0) >= 0:
			err = errors.New("NUL byte: the file is damaged, or is not UTF-8")
		case strings.IndexByte(row, '\r') >= 0:
			err = errors.New("carriage return inside the line")
		case row[0] == '+' || row[0] == '-':
			err = errors.New(`a NIS entry, which only identity = "directory" follows`)
		case len(fields) < minFieldCount:
			err = fmt.Errorf("%d colon-separated fields, expected at least %d", len(fields), minFieldCount)
		default:
			for index, field := range fields {
				fields[index] = strings.TrimSpace(field)
			}
			err = parseRow(fields, strings.HasSuffix(line, "\n"))
		}
		if err == nil {
			continue
		}
		unusableCount++
		if unusableCount <= maxReportedLineCount {
			problems = append(problems, fmt.Sprintf("%s:%d: %v", t.name, lineNumber, err))
		}
	}
	if unusableCount > maxReportedLineCount {
		problems = append(problems, fmt.Sprintf("%s: %d more unusable lines", t.name, unusableCount-maxReportedLineCount))
	}
	return problems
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
// An unusable line grants nothing, affects no other, and is described in problems.
func parseAccounts(passwd, group table) (accounts map[uint32]*account, problems []string) {
	accounts = map[uint32]*account{}
	accountsByName := map[string][]*account{}
	passwdProblems := passwd.parseRows(4, func(fields []string, isTerminated bool) error {
		uid, uidErr := parseID("uid", fields[2])
		gid, gidErr := parseID("gid", fields[3])
		if err := cmp.Or(uidErr, gidErr); err != nil {
			return err
		} else if !isTerminated && len(fields) == 4 {
			return errUnterminated
		}
		if accounts[uid] == nil {
			accounts[uid] = &account{primaryGID: gid}
		}
		accounts[uid].groups = append(accounts[uid].groups, gid)
		accountsByName[fields[0]] = append(accountsByName[fields[0]], accounts[uid])
		return nil
	})
	delete(accountsByName, "") // An empty member list must not match an empty name.
	groupProblems := group.parseRows(3, func(fields []string, isTerminated bool) error {
		gid, err := parseID("gid", fields[2])
		if err != nil || len(fields) == 3 {
			return err
		} else if len(fields) > 4 {
			return errors.New("more than 4 colon-separated fields")
		}
		members := fields[3]
		if lastStart := strings.LastIndexByte(members, ',') + 1; !isTerminated && lastStart < len(members) {
			members, err = members[:lastStart], errUnterminated
		}
		for member := range strings.SplitSeq(members, ",") {
			for _, account := range accountsByName[strings.TrimSpace(member)] {
				account.groups = append(account.groups, gid)
			}
		}
		return err
	})
	for _, account := range accounts {
		account.sortGroups()
	}
	return accounts, slices.Concat(passwdProblems, groupProblems)
}
