// Package workload is the farm job: its inputs, its workers and the check of
// their results. It works on any directory that has one subdirectory for each
// volume, whether that is a mountpoint or on a local disk.
package workload

import (
	"fmt"
	"strings"
	"time"
)

// Phase is a part of the job that all workers start together.
type Phase string

// The phases.
const (
	Launch  Phase = "launch"
	Compile Phase = "compile"
	Load    Phase = "load"
	Publish Phase = "publish"
)

// Phases lists the phases in the order of the job.
var Phases = []Phase{Launch, Compile, Load, Publish}

const (
	// SoftwareVolume holds the programs, modules and headers of all shows.
	SoftwareVolume = "software"
	// MaxFrameCount is below MAX_WORD_COUNT in worker.c.
	MaxFrameCount = 1000

	userCount = 200
	// firstID starts the IDs of users and groups, far above those of people and containers' usual ranges.
	firstID = 2_100_000_000
)

// Shows lists the shows' volumes, from the largest to the smallest.
var Shows = []string{"show0", "show1", "show2"}

// Volumes lists SoftwareVolume and then Shows.
var Volumes = append([]string{SoftwareVolume}, Shows...)

// showPattern gives the shows 60%, 30% and 10% of the workers. Its length divides
// userCount, so that each user has one show.
var showPattern = [...]int{0, 1, 0, 2, 0, 1, 0, 0, 1, 0}

// Settings size the job.
type Settings struct {
	// Size is the percentage of the default numbers of modules, headers and assets.
	Size       int `json:"size"`
	LibraryMiB int `json:"library_mib"`
	FrameCount int `json:"frame_count"` // for each worker
	// PhaseTimeout ends a worker that has not finished a phase, so that a collapse still gives a table.
	PhaseTimeout time.Duration `json:"phase_timeout_ns"`

	// StressDuration is the time after which a worker starts no further operation of a stress phase. It does not limit Open and Reread.
	StressDuration  time.Duration `json:"stress_duration_ns"`
	OpenFileCount   int           `json:"open_file_count"`  // for each worker, in Open
	MutationPercent int           `json:"mutation_percent"` // of the operations of Mutate
}

func (s Settings) scaleCount(count int) int { return max(1, count*s.Size/100) }

// CountFlushes returns the serial flushes that one worker needs in phase: one for
// each change of a name, each close of a written new file and each shared append.
func (s Settings) CountFlushes(phase Phase) int {
	return map[Phase]int{Compile: 2, Publish: 7 * s.FrameCount}[phase]
}

// GetShow returns the volume of a worker's show.
func GetShow(worker int) string { return Shows[showPattern[worker%len(showPattern)]] }

// GetSpareWorker returns the index-th worker after the first workerCount that is in the largest show.
func GetSpareWorker(workerCount, index int) int {
	return (workerCount/len(showPattern) + 1 + index) * len(showPattern)
}

// GetInputVolume returns the volume from which a worker reads in phase.
func GetInputVolume(phase Phase, worker int) string {
	switch phase {
	case Load, Publish:
		return GetShow(worker)
	case Log, Lock, Directory:
		return Shows[0]
	default:
		return SoftwareVolume
	}
}

// GetOutputVolume returns the volume that a worker changes in phase.
func GetOutputVolume(phase Phase, worker int) string {
	if phase.IsStress() {
		return GetInputVolume(phase, worker)
	}
	return GetShow(worker)
}

// CountUsers returns the number of different users among the first workerCount workers.
func CountUsers(workerCount int) int { return min(workerCount, userCount) }

func getUserID(worker int) uint32 { return uint32(firstID + worker%userCount) }

func getGroupID(worker int) uint32 { return uint32(firstID + showPattern[worker%len(showPattern)]) }

// FormatAccounts returns the passwd and group files of the servers, before or after the revocation of the Revoke phase.
func FormatAccounts(isAfterRevocation bool) (passwd, group []byte) {
	passwd, group = []byte("root:x:0:0::/:/bin/false\nnobody:x:65534:65534::/:/bin/false\n"), []byte("root:x:0:\n")
	members := map[string][]string{}
	var licensees []string
	for user := range userCount {
		passwd = fmt.Appendf(passwd, "artist%d:x:%d:%d::/:/bin/false\n", user, getUserID(user), getGroupID(user))
		members[GetShow(user)] = append(members[GetShow(user)], fmt.Sprint("artist", user))
		if !isAfterRevocation || !isRevoked(user) {
			licensees = append(licensees, fmt.Sprint("artist", user))
		}
	}
	for index, show := range Shows {
		group = fmt.Appendf(group, "%s:x:%d:%s\n", show, firstID+index, strings.Join(members[show], ","))
	}
	return passwd, fmt.Appendf(group, "license:x:%d:%s\n", licenseGroupID, strings.Join(licensees, ","))
}
