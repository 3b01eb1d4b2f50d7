// Package doctor examines a host for what keeps nelfs from working or makes it
// slow, and gives the remedy for each finding. It changes nothing.
package doctor

import (
	"fmt"
	"slices"
)

// Level says how bad a Finding is.
type Level string

// The levels.
const (
	OK      Level = "ok"
	Warning Level = "warning" // nelfs works, but is slower or at risk
	Failure Level = "FAILED"
)

// Finding is the result of one check. Every Level but OK has a Remedy.
type Finding struct {
	Level  Level  `json:"level"`
	Check  string `json:"check"`
	Detail string `json:"detail"`
	Remedy string `json:"remedy,omitempty"`
}

// newFinding returns a Finding whose Level is OK.
func newFinding(check, format string, arguments ...any) Finding {
	return Finding{Level: OK, Check: check, Detail: fmt.Sprintf(format, arguments...)}
}

// raiseIf gives the finding a level and a remedy if isProblem, unless it has them already.
func (f Finding) raiseIf(isProblem bool, level Level, remedy string) Finding {
	if isProblem && f.Level == OK {
		f.Level, f.Remedy = level, remedy
	}
	return f
}

// NewFailure returns the Finding for an error.
func NewFailure(check string, cause error, remedy string) Finding {
	return Finding{Failure, check, cause.Error(), remedy}
}

// SelectProblems returns the findings that are not OK, in a slice that is never nil.
func SelectProblems(findings []Finding) []Finding {
	return slices.DeleteFunc(append([]Finding{}, findings...), func(finding Finding) bool { return finding.Level == OK })
}
