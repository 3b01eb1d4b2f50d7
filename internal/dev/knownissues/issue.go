package main

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

const (
	sectionHeading = "## Known issue"
	tableHeader    = "| Group | Severity | Trigger | Result | To avoid it |"
)

// groups name the features that trigger issues, in the page's order.
var groups = []string{
	"Shared mappings", "Sizes and times", "Directories and names", "Locks and other coordination", "Large reads and writes",
	"io_uring", "Outages and slow links", "Upgrades and crashes of a mount", "Backups, restores and failover",
	"Full or damaged disks", "Permissions and identity", "Kernels", "Small differences", "Tests",
}

// severities has the worst first.
var severities = []string{"lost data", "wrong answer", "wrong access", "error or delay", "test gap"}

var statePattern = regexp.MustCompile(`(?m)^State: (open|fixed)\s*$`)

// issue is one row of the table under sectionHeading in an open bug's file.
type issue struct {
	bugID, group, severity, trigger, result, workaround string
}

// readIssues returns the issues of all open bugs in repository, ordered by bug ID.
func readIssues(repository fs.FS) ([]issue, error) {
	bugPaths, err := fs.Glob(repository, "journal/bugs/*.md")
	if err != nil {
		return nil, err
	}
	if len(bugPaths) == 0 {
		return nil, errors.New("journal/bugs has no .md file; the argument must be the repository's root")
	}
	var issues []issue
	for _, bugPath := range bugPaths {
		content, err := fs.ReadFile(repository, bugPath)
		if err != nil {
			return nil, err
		}
		parsed, err := parseBug(strings.TrimSuffix(path.Base(bugPath), ".md"), string(content))
		if err != nil {
			return nil, fmt.Errorf("%s: %w", bugPath, err)
		}
		issues = append(issues, parsed...)
	}
	return issues, nil
}

// parseBug returns no issue for a fixed bug, and at least one for an open bug.
func parseBug(bugID, content string) ([]issue, error) {
	state := statePattern.FindStringSubmatch(content)
	if state == nil {
		return nil, errors.New(`no line is "State: open" or "State: fixed"`)
	}
	if state[1] == "fixed" {
		return nil, nil
	}
	_, section, _ := strings.Cut(content, "\n"+sectionHeading)
	section, _, _ = strings.Cut(section, "\n## ")
	var issues []issue
	for line := range strings.Lines(section) {
		line = strings.TrimSpace(line)
		if !strings.HasPrefix(line, "|") || line == tableHeader || strings.HasPrefix(line, "|-") {
			continue
		}
		parsed, err := parseRow(bugID, line)
		if err != nil {
			return nil, fmt.Errorf("row %q: %w", line, err)
		}
		issues = append(issues, parsed)
	}
	if len(issues) == 0 {
		return nil, fmt.Errorf("an open bug needs a section %q with a table %q", sectionHeading, tableHeader)
	}
	return issues, nil
}

func parseRow(bugID, row string) (issue, error) {
	cells := strings.Split(strings.TrimSuffix(row[1:], "|"), "|")
	for index, cell := range cells {
		cells[index] = strings.TrimSpace(cell)
	}
	switch {
	case len(cells) != 5:
		return issue{}, fmt.Errorf("it has %d cells; expected those of %q", len(cells), tableHeader)
	case !slices.Contains(groups, cells[0]):
		return issue{}, fmt.Errorf("group %q is none of %q", cells[0], groups)
	case !slices.Contains(severities, cells[1]):
		return issue{}, fmt.Errorf("severity %q is none of %q", cells[1], severities)
	}
	return issue{bugID, cells[0], cells[1], cells[2], cells[3], cells[4]}, nil
}
