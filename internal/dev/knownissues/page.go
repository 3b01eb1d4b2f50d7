package main

import (
	"fmt"
	"strings"
)

const introduction = `# Known issues

<!-- Generated from journal/bugs by "go generate ./internal/dev/knownissues". Edit the bug's file instead. -->

Each of these breaks a [promise](guarantees.md), or differs from a local disk. They are grouped by the feature that triggers them, and the worst of each group come first. In the source tree, journal/bugs/ID.md has each bug's cause and test.
`

// relativeLinks converts links from journal/bugs to docs/reference, which is equally deep.
var relativeLinks = strings.NewReplacer("](../../docs/reference/", "](", "](../../docs/", "](../")

// formatPage returns the Markdown page, with a table for each group that has issues.
func formatPage(issues []issue) string {
	var page strings.Builder
	page.WriteString(introduction)
	for _, group := range groups {
		var rows strings.Builder
		for _, severity := range severities {
			for _, i := range issues {
				if i.group == group && i.severity == severity {
					fmt.Fprintf(&rows, "| %s | %s | %s | %s | %s |\n", i.bugID, severity, i.trigger, i.result, i.workaround)
				}
			}
		}
		if rows.Len() > 0 {
			fmt.Fprintf(&page, "\n## %s\n\n| ID | Severity | Trigger | Result | To avoid it |\n|---|---|---|---|---|\n%s", group, relativeLinks.Replace(rows.String()))
		}
	}
	return page.String()
}
