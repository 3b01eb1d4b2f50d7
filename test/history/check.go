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

// requestLifetime bounds how late the request of a dead mount process takes effect.
const requestLifetime = 30 * time.Second

// Report is the result of Check.
type Report struct {
	Calls, Partitions int
	Successes         map[Call]int
	Denials           int          // calls that failed with EACCES or EPERM
	Conflicts         map[Call]int // calls that failed with EAGAIN or ETXTBSY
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
	report := Report{Calls: len(records), Successes: map[Call]int{}, Conflicts: map[Call]int{}}
	partitions := map[string][]*Record{}
	for _, record := range records {
		partitions[record.Partition] = append(partitions[record.Partition], record)
		report.LongestCall = max(report.LongestCall, time.Duration(record.End-record.Start))
		switch {
		case record.Errno == 0:
			report.Successes[record.Call]++
		case record.Errno == unix.EACCES || record.Errno == unix.EPERM:
			report.Denials++
		case record.Errno == unix.EAGAIN || record.Errno == unix.ETXTBSY:
			report.Conflicts[record.Call]++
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
	isLast      bool // of its call
	endsWorker  bool // the worker has no later step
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
	if failed && s.record.Errno != unix.ETXTBSY || s.isLast {
		worker.resolved, worker.access = 0, 0
	}
	if s.isLast {
		worker.isExtending, worker.priorBlockCount, worker.writeEnd = false, 0, 0
	}
	if s.record.Call == Close || s.record.Call == Open && s.record.Errno == 0 {
		worker.hasLostWrite = false
	}
	if s.endsWorker {
		next.retireWorker(worker)
	}
	next.removeUnreachableFiles()
	return next
}

// search is the check of one partition.
type search struct {
	workerNames []string
	steps       [][]*step // by worker index and ordinal
	// usesCachedSizes gives each write a last phase, until which a kernel may have the earlier size.
	usesCachedSizes bool
	// deepest is the state after the longest legal order found so far.
	deepest      *state
	deepestCount int32
	visited      map[uint64][]*state // by hash
}

// markVisited reports whether the search had reached the state before. Porcupine
// remembers only whole sets of states, so it would search the outcome "never took
// effect" again for every instant at which a call could have. A state includes each
// worker's position, and the search is depth-first, so a visited one has failed.
func (s *search) markVisited(successor any) bool {
	reached := successor.(*state)
	hash := reached.hash()
	if slices.ContainsFunc(s.visited[hash], reached.equal) {
		return true
	}
	s.visited[hash] = append(s.visited[hash], reached)
	return false
}

// checkPartition returns "" if the records are legal, and otherwise why not.
func checkPartition(records []*Record, clockError time.Duration) string {
	s := search{visited: map[uint64][]*state{}}
	s.usesCachedSizes = slices.ContainsFunc(records, func(r *Record) bool { return r.Call == Sendfile || r.Call == CopyRange || r.Call == Load })
	var operations []porcupine.Operation
	for index, record := range records {
		end := record.End + clockError.Nanoseconds()
		if record.hasLostMount() {
			end += requestLifetime.Nanoseconds()
		}
		for _, step := range s.addSteps(record, fileID(index+1)) {
			operations = append(operations, porcupine.Operation{Input: step, Call: record.Start, Return: end})
		}
	}
	for _, steps := range s.steps {
		if len(steps) > 0 {
			steps[len(steps)-1].endsWorker = true
		}
	}
	s.deepest = &state{workers: make([]workerState, len(s.workerNames))}
	initial := []any{s.deepest}
	model := porcupine.NondeterministicModel{
		Init: func() []any { return initial },
		Step: func(current, input, _ any) []any {
			successors := slices.DeleteFunc(input.(*step).getSuccessors(current.(*state)), s.markVisited)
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
		return cmp.Or(checkDirectoryTimes(records, DirectoryX, clockError), checkDirectoryTimes(records, DirectoryY, clockError))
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
	if record.IsOutcomeUnknown() && slices.Contains([]Call{Stat, Read, Access, List, Readlink}, record.Call) {
		return nil // They change nothing and return nothing. A worker polls with stat during an outage.
	}
	if record.IsOutcomeUnknown() && slices.Contains([]Call{Write, Append, Sync, Close}, record.Call) {
		markUnsyncedWrites(s.steps[workerIndex])
	}
	steps, callPhases := s.steps[workerIndex], getPhases(record)
	if s.usesCachedSizes && (record.Call == Write || record.Call == Append) {
		callPhases = append(slices.Clone(callPhases), (*transition).publishSize)
	}
	for index, phase := range callPhases {
		steps = append(steps, &step{
			record: record, id: id, workerIndex: workerIndex, ordinal: int32(len(steps)), applyPhase: phase, isLast: index == len(callPhases)-1,
		})
	}
	s.steps[workerIndex] = steps
	return steps[len(steps)-len(callPhases):]
}

// markUnsyncedWrites runs when a descriptor reports that writes may be lost.
// That covers the changes through it since its open or its last successful fsync,
// except for those with O_SYNC in their Flags, each of which counts as an fsync.
func markUnsyncedWrites(precedingSteps []*step) {
	for _, step := range slices.Backward(precedingSteps) {
		switch r := step.record; {
		case r.Errno != 0:
		case r.Call == Open || r.Call == Sync || r.Path == Descriptor && r.Flags&unix.O_SYNC != 0:
			return
		case r.Call == Write || r.Call == Append || r.Call == Truncate, r.Path == Descriptor && (r.Call == Chmod || r.Call == Chown):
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
