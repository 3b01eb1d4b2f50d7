package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
)

const writerCount = 4

// appendScript appends "WRITER NUMBER" lines through one descriptor until the
// stop file exists, and prints their count. Any failed call ends it.
const appendScript = `
set -e
exec 3>>"$1"
count=0
until [ -e "$2" ]; do
	echo "$0 $count" >&3
	count=$((count + 1))
done
printf %d "$count"
`

// appendLines runs appendScript and returns the number of acknowledged lines.
func appendLines(ctx context.Context, writer int, path, stopPath string) (int, error) {
	command := exec.CommandContext(ctx, "sh", "-c", appendScript, strconv.Itoa(writer), path, stopPath)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return 0, fmt.Errorf("append to %s: %w", path, err)
	}
	return strconv.Atoi(string(output))
}

// checkLines verifies that text holds exactly each writer's lines, in its order,
// and returns their total count.
func checkLines(text string, expectedCounts []int) (totalCount int, err error) {
	counts := make([]int, len(expectedCounts))
	for line := range strings.Lines(text) {
		totalCount++
		writer := int(line[0] - '0')
		if writer >= len(counts) || line != fmt.Sprintln(writer, counts[writer]) {
			return 0, fmt.Errorf("appended line %d is %q, but the writers' next numbers are %v", totalCount, line, counts)
		}
		counts[writer]++
	}
	if !slices.Equal(counts, expectedCounts) {
		return 0, fmt.Errorf("the file has %v lines per writer, expected %v", counts, expectedCounts)
	}
	return totalCount, nil
}
