package main

import (
	"io/fs"
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func formatBug(state, row string) string {
	return "# title\n\nState: " + state + "\n\n" + sectionHeading + "\n\n" + tableHeader + "\n|---|---|---|---|---|\n" + row + "\n\n## Test\n\n| other | table |\n"
}

func TestPageIsCurrent(t *testing.T) {
	repository := os.DirFS("../../..")
	issues, err := readIssues(repository)
	require.NoError(t, err)
	page, err := fs.ReadFile(repository, pagePath)
	require.NoError(t, err)
	require.Equal(t, formatPage(issues), string(page), "run: go generate ./internal/dev/knownissues")
}

func TestPageListsOpenBugsBySeverity(t *testing.T) {
	issues, err := readIssues(fstest.MapFS{
		"journal/bugs/a-1.md": {Data: []byte(formatBug("open", "| Kernels | error or delay | [x](../../docs/design/mount.md) | y | |"))},
		"journal/bugs/a-2.md": {Data: []byte(strings.ReplaceAll(formatBug("open", "| Kernels | lost data | p | q | r | "), "\n", "\r\n"))},
		"journal/bugs/a-3.md": {Data: []byte(formatBug("fixed", "| io_uring | lost data | p | q | r |"))},
	})
	require.NoError(t, err)
	require.Equal(t, introduction+`
## Kernels

| ID | Severity | Trigger | Result | To avoid it |
|---|---|---|---|---|
| a-2 | lost data | p | q | r |
| a-1 | error or delay | [x](../design/mount.md) | y |  |
`, formatPage(issues))
}

func TestMalformedBugIsRefused(t *testing.T) {
	for expectedError, content := range map[string]string{
		`no line is "State: open"`: formatBug("unknown", ""),
		"needs a section":          "State: open\n",
		"it has 3 cells":           formatBug("open", "| Kernels | lost data | p |"),
		`group "Other"`:            formatBug("open", "| Other | lost data | p | q | r |"),
		`severity "bad"`:           formatBug("open", "| Kernels | bad | p | q | r |"),
	} {
		_, err := readIssues(fstest.MapFS{"journal/bugs/a-1.md": {Data: []byte(content)}})
		require.ErrorContains(t, err, "journal/bugs/a-1.md")
		require.ErrorContains(t, err, expectedError)
	}
}
