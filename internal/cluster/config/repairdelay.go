package config

import (
	"fmt"
	"math"
	"time"
)

// RepairDelay is how long a replica may be away before it is replaced: a duration
// such as "30m", or RepairNever. The empty value means DefaultRepairDelay.
type RepairDelay string

// RepairNever leaves the replacement of a replica to the administrator.
const RepairNever RepairDelay = "never"

const (
	// DefaultRepairDelay outlasts a reboot, after which a replica only catches up.
	DefaultRepairDelay RepairDelay = "30m"
	minRepairDelay                 = 5 * time.Second // a takeover must have ended
)

// Parse returns the largest duration for RepairNever.
func (d RepairDelay) Parse() (time.Duration, error) {
	if d == RepairNever {
		return math.MaxInt64, nil
	}
	delay, err := time.ParseDuration(string(d))
	if err != nil || delay < minRepairDelay {
		return 0, fmt.Errorf("expected %q or a duration of at least %v, such as %q, got %q", RepairNever, minRepairDelay, DefaultRepairDelay, d)
	}
	return delay, nil
}
