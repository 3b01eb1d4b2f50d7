// Command knownissues writes docs/reference/known-issues.md from the open bugs in journal/bugs.
package main

//go:generate go run . ../../..

import (
	"fmt"
	"os"
	"path/filepath"
)

// pagePath is relative to the repository's root.
const pagePath = "docs/reference/known-issues.md"

func main() {
	if len(os.Args) != 2 {
		fmt.Fprintln(os.Stderr, "usage: knownissues REPOSITORY_ROOT")
		os.Exit(2)
	}
	issues, err := readIssues(os.DirFS(os.Args[1]))
	if err == nil {
		err = os.WriteFile(filepath.Join(os.Args[1], pagePath), []byte(formatPage(issues)), 0o644)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "knownissues:", err)
		os.Exit(1)
	}
}
