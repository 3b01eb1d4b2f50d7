package quota

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
)

// NoLimit is the text of a limit that is removed.
const NoLimit = "none"

var limitPattern = regexp.MustCompile(`^(?i)([0-9]+(?:\.[0-9]+)?)(?:([KMGTP])(iB)?)?$`)

// ParseSize parses a limit such as "200T" or "1.5GiB", in powers of 1024, and rounds it up to the largest block.
func ParseSize(text string) (uint64, error) {
	const blockSize = 64 << 10
	size, isValid := parseLimit(text, 1024)
	if !isValid {
		return 0, fmt.Errorf("expected a positive size such as 500G or 1.5T, with one of the suffixes K, M, G, T and P, or %q", NoLimit)
	}
	return (size + blockSize - 1) / blockSize * blockSize, nil
}

// ParseCount parses a limit such as "20M", in powers of 1000.
func ParseCount(text string) (uint64, error) {
	count, isValid := parseLimit(text, 1000)
	if !isValid || strings.HasSuffix(strings.ToLower(text), "b") {
		return 0, fmt.Errorf("expected a positive count such as 50000 or 20M, or %q", NoLimit)
	}
	return count, nil
}

// parseLimit refuses zero, which could mean either nothing or no limit.
func parseLimit(text string, base float64) (_ uint64, isValid bool) {
	match := limitPattern.FindStringSubmatch(text)
	if match == nil {
		return 0, text == NoLimit
	}
	value, err := strconv.ParseFloat(match[1], 64)
	if match[2] != "" {
		value *= math.Pow(base, float64(1+strings.Index("KMGTP", strings.ToUpper(match[2]))))
	}
	return uint64(math.Round(value)), err == nil && value >= 1 && value <= 1<<62
}
