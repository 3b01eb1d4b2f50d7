package metrics

import (
	"strconv"
	"strings"
)

// EscapeName turns any bytes into printable text, reversibly: a backslash, a
// control or format character and a byte that is not UTF-8 become Go escapes.
func EscapeName(name string) string {
	quoted := strconv.Quote(name)
	return strings.ReplaceAll(quoted[1:len(quoted)-1], `\"`, `"`)
}
