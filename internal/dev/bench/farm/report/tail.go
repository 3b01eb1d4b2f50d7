package report

import (
	"fmt"
	"slices"
	"strings"
)

// Cause says why the last workers were last.
type Cause string

// The causes, in the order in which explainTail tries them.
const (
	CauseNone        Cause = "no long tail"
	CauseFault       Cause = "the fault"
	CauseMoreWork    Cause = "more work"
	CauseSlowHosts   Cause = "slower machines"
	CauseSlowShow    Cause = "waiting for one show's server"
	CauseServers     Cause = "waiting for servers"
	CauseWorkstation Cause = "waiting in the workstation"
)

// significantRatio is the least ratio of two times or counts that is taken as a difference.
const significantRatio = 1.2

// Tail describes the workers that finished after the first 90%.
type Tail struct {
	Cause    Cause  `json:"cause"`
	Evidence string `json:"evidence"`
}

func explainTail(phase *Phase, first, last []Worker) Tail {
	if len(last) == 0 {
		return Tail{CauseNone, "no worker finished after the 90%"}
	}
	all := slices.Concat(first, last)
	typical, late := computeMean(first), computeMean(last)
	callRatio := divide(late.Calls.getCount(), typical.Calls.getCount())
	evidence := fmt.Sprintf("The last %d workers took %.2f times as long as the others, with %.2f times the calls, %.2f times the wait for servers and %.2f times the CPU time",
		len(last), divide(late.Elapsed.Seconds(), typical.Elapsed.Seconds()), callRatio,
		divide(late.Calls.WaitSeconds, typical.Calls.WaitSeconds), divide(late.CPUTime.Seconds(), typical.CPUTime.Seconds()))
	slowShow, showEvidence := findSlowShow(all, last)
	hasSlowHosts, hostEvidence := findSlowHosts(phase, all)
	tail := Tail{Evidence: evidence + showEvidence + hostEvidence}
	switch {
	case phase.Fault != nil && phase.Fault.RunningCount > 0:
		tail.Cause = CauseFault
	case callRatio >= significantRatio:
		tail.Cause = CauseMoreWork
	case hasSlowHosts:
		tail.Cause = CauseSlowHosts
	case slowShow:
		tail.Cause = CauseSlowShow
	case phase.Last.Seconds() < significantRatio*phase.P90.Seconds():
		tail.Cause = CauseNone
	case late.Calls.WaitSeconds-typical.Calls.WaitSeconds >= (late.Elapsed-typical.Elapsed).Seconds()/2:
		tail.Cause = CauseServers
	default:
		tail.Cause = CauseWorkstation
	}
	return tail
}

// findSlowShow looks for a show that has 90% of the last workers, and whose median worker is slower than the other shows'.
func findSlowShow(all, last []Worker) (isFound bool, evidence string) {
	for show, late := range groupWorkers(last, getShow) {
		members, others := splitWorkers(all, func(worker Worker) bool { return worker.Show == show })
		if 10*len(late) < 9*len(last) || len(others) == 0 {
			continue
		}
		if ratio := divide(findWorkerFinishes(members).P50.Seconds(), findWorkerFinishes(others).P50.Seconds()); ratio >= significantRatio {
			return true, fmt.Sprintf(". %d of them are in %s, whose median worker took %.2f times as long as the other shows'", len(late), show, ratio)
		}
	}
	return false, ""
}

// findSlowHosts looks for hosts whose median worker finished significantly later than 90% of the other hosts' workers.
func findSlowHosts(phase *Phase, all []Worker) (isFound bool, evidence string) {
	const maxNameCount = 5
	var descriptions []string
	for _, host := range phase.Hosts {
		members, others := splitWorkers(all, func(worker Worker) bool { return worker.Host == host.Name })
		if len(members) == 0 || len(others) == 0 {
			continue
		}
		if median := findWorkerFinishes(members).P50; median.Seconds() >= significantRatio*findWorkerFinishes(others).P90.Seconds() {
			descriptions = append(descriptions, fmt.Sprintf("%s (median %s s, %s idle, %s stolen)", host.Name, formatSeconds(median), formatShare(host.IdleShare), formatShare(host.StolenShare)))
		}
	}
	if len(descriptions) == 0 {
		return false, ""
	}
	return true, fmt.Sprintf(". Slow hosts: %d, including %s", len(descriptions), strings.Join(descriptions[:min(len(descriptions), maxNameCount)], ", "))
}
