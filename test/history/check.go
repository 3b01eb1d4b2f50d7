package history

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/anishathalye/porcupine"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// searchTimeout bounds the search in one partition, which normally takes
// milliseconds. A partition that exceeds it counts as a violation.
const searchTimeout = 2 * time.Minute

// Report is the result of Check.
type Report struct {
	Calls, Partitions int
	Successes         map[Call]int
	Denials           int // calls that failed with EACCES or EPERM
	UnknownOutcomes   int
	LongestCall       time.Duration
	// Violations explains each partition that the model cannot produce.
	Violations []string `json:"-"`
}

// Check searches, for each partition, an order of the calls that respects real
// time and gives the recorded results in the model. A call with an unknown
// outcome takes effect before it returns, or never.
//
// records holds each worker's calls in the order in which it made them.
// clockError bounds the difference between any two workers' clocks.
func Check(records []*Record, clockError time.Duration) Report {
	report := Report{Calls: len(records), Successes: map[Call]int{}}
	partitions := map[string][]*Record{}
	for _, record := range records {
		partitions[record.Partition] = append(partitions[record.Partition], record)
		report.LongestCall = max(report.LongestCall, time.Duration(record.End-record.Start))
		switch {
		case record.Errno == 0:
			report.Successes[record.Call]++
		case record.Errno == unix.EACCES || record.Errno == unix.EPERM:
			report.Denials++
		case record.IsOutcomeUnknown():
			report.UnknownOutcomes++
		}
	}
	report.Partitions = len(partitions)

	violations := make([]string, len(partitions))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, name := range slices.Sorted(maps.Keys(partitions)) {
		group.Go(func() error {
			violations[index] = checkPartition(partitions[name], clockError)
			return nil
		})
	}
	_ = group.Wait() // No task returns an error.
	report.Violations = slices.DeleteFunc(violations, func(violation string) bool { return violation == "" })
	return report
}

// step is one phase of a call, which Porcupine treats as an operation that
// spans the whole call.
type step struct {
	record      *Record
	id          fileID
	workerIndex int
	ordinal     int32 // among the worker's steps
	applyPhase  func(*transition)
	isLast      bool
	mayBeLost   bool // see markUnsyncedWrites
}

// getSuccessors returns the states that can follow current through the step.
func (s *step) getSuccessors(current *state) []any {
	worker := current.workers[s.workerIndex]
	if worker.nextStep != s.ordinal {
		return nil
	}
	if worker.failed {
		return []any{s.advance(current.clone(), true)}
	}
	if s.record.Path == Descriptor && worker.descriptor == 0 {
		return nil
	}
	if s.mayBeLost && worker.hasLostWrite {
		return []any{s.loseWrite(current)}
	}
	next := current.clone()
	t := transition{Record: s.record, state: next, worker: &next.workers[s.workerIndex], id: s.id}
	s.applyPhase(&t)
	switch {
	case s.mayBeLost:
		return []any{s.advance(next, false), s.loseWrite(current)}
	case s.record.IsOutcomeUnknown() && !t.hasError:
		return []any{s.advance(next, false), s.advance(current.clone(), true)}
	case s.record.IsOutcomeUnknown() || t.matchesErrno:
		return []any{s.advance(next, true)}
	case t.hasError || t.isWrongResult || s.isLast && s.record.Errno != 0:
		return nil
	}
	return []any{s.advance(next, false)}
}

// loseWrite skips the step. The descriptor's later unsynced writes are then lost
// too, as the file ends at a whole write; n writes have n+1 outcomes and not 2^n.
func (s *step) loseWrite(current *state) *state {
	next := current.clone()
	next.workers[s.workerIndex].hasLostWrite = true
	return s.advance(next, true)
}

func (s *step) advance(next *state, failed bool) *state {
	worker := &next.workers[s.workerIndex]
	worker.nextStep++
	worker.failed = failed && !s.isLast
	if failed || s.isLast {
		worker.resolved = 0
	}
	if s.record.Call == Close || s.record.Call == Open && s.record.Errno == 0 {
		worker.hasLostWrite = false
	}
	next.removeUnreachableFiles()
	return next
}

// search is the check of one partition.
type search struct {
	workerNames []string
	steps       [][]*step // by worker index and ordinal
	// deepest is the state after the longest legal order found so far.
	deepest      *state
	deepestCount int32
}

// checkPartition returns "" if the records are legal, and otherwise why not.
func checkPartition(records []*Record, clockError time.Duration) string {
	var s search
	var operations []porcupine.Operation
	for index, record := range records {
		for _, step := range s.addSteps(record, fileID(index+1)) {
			operations = append(operations, porcupine.Operation{
				Input: step, Call: record.Start, Return: record.End + clockError.Nanoseconds(),
			})
		}
	}
	s.deepest = &state{workers: make([]workerState, len(s.workerNames))}
	initial := []any{s.deepest}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return initial },
		Step: func(current, input, _ any) []any {
			successors := input.(*step).getSuccessors(current.(*state))
			if len(successors) > 0 {
				s.noteProgress(successors[0].(*state))
			}
			return successors
		},
		Equal: func(a, b any) bool { return a.(*state).equal(b.(*state)) },
		Hash:  func(current any) uint64 { return current.(*state).hash() },
	}
	switch porcupine.CheckOperationsTimeout(model.ToModel(), operations, searchTimeout) {
	case porcupine.Ok:
		return ""
	case porcupine.Illegal:
		return fmt.Sprintf("partition %s is not linearizable\n%s", records[0].Partition, s.explainFailure())
	default:
		return fmt.Sprintf("partition %s: no legal order was found within %v", records[0].Partition, searchTimeout)
	}
}

func (s *search) addSteps(record *Record, id fileID) []*step {
	workerIndex := slices.Index(s.workerNames, record.Worker)
	if workerIndex < 0 {
		workerIndex = len(s.workerNames)
		s.workerNames, s.steps = append(s.workerNames, record.Worker), append(s.steps, nil)
	}
	if record.Call == Stat && record.IsOutcomeUnknown() {
		return nil // A worker polls with these during an outage. They constrain nothing.
	}
	if record.IsOutcomeUnknown() && slices.Contains([]Call{Write, Append, Sync, Close}, record.Call) {
		markUnsyncedWrites(s.steps[workerIndex])
	}
	steps, callPhases := s.steps[workerIndex], getPhases(record)
	for index, phase := range callPhases {
		steps = append(steps, &step{record, id, workerIndex, int32(len(steps)), phase, index == len(callPhases)-1, false})
	}
	s.steps[workerIndex] = steps
	return steps[len(steps)-len(callPhases):]
}

// markUnsyncedWrites runs when a descriptor reports that writes may be lost.
// That covers those since its open or its last successful fsync.
func markUnsyncedWrites(precedingSteps []*step) {
	for _, step := range slices.Backward(precedingSteps) {
		switch r := step.record; {
		case r.Errno != 0:
		case r.Call == Open || r.Call == Sync:
			return
		case r.Call == Write || r.Call == Append:
			step.mayBeLost = true
		}
	}
}

func (s *search) noteProgress(reached *state) {
	var stepCount int32
	for _, worker := range reached.workers {
		stepCount += worker.nextStep
	}
	if stepCount > s.deepestCount {
		s.deepest, s.deepestCount = reached, stepCount
	}
}

// explainFailure lists the calls that lead to the end of the longest legal order.
func (s *search) explainFailure() string {
	const precedingStepCount = 12 // for each worker
	var records, blocked []*Record
	for index, steps := range s.steps {
		next := int(s.deepest.workers[index].nextStep)
		for _, step := range steps[max(0, next-precedingStepCount):min(next+1, len(steps))] {
			records = append(records, step.record)
		}
		if next < len(steps) {
			blocked = append(blocked, steps[next].record)
		}
	}
	records = slices.Compact(records)
	slices.SortStableFunc(records, func(a, b *Record) int { return cmp.Compare(a.Start, b.Start) })
	first := slices.MinFunc(blocked, func(a, b *Record) int { return cmp.Compare(a.End, b.End) })

	var text strings.Builder
	fmt.Fprintf(&text, "no order explains: %v\ncalls, with start and end in microseconds (* = not ordered):\n", first)
	for _, record := range records {
		marker := " "
		if slices.Contains(blocked, record) {
			marker = "*"
		}
		if record.Start <= first.End {
			fmt.Fprintf(&text, "%s %9d %9d %v\n", marker, (record.Start-first.Start)/1000, (record.End-first.Start)/1000, record)
		}
	}
	return text.String() + "state after the ordered calls:\n" + s.deepest.describe(s.workerNames)
}
