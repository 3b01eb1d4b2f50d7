package history

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// makeRecord returns r as a call of worker from time start to time end.
func makeRecord(worker string, start, end int64, r Record) *Record {
	r.Worker, r.Start, r.End = worker, start, end
	return &r
}

func failWith(errno unix.Errno, r Record) Record {
	r.Errno = errno
	return r
}

func callAs(user User, r Record) Record {
	r.User = user
	return r
}

func statFile(path Path, inode, linkCount uint64, blockCount int64) Record {
	return Record{Call: Stat, Path: path, Attributes: Attributes{inode, unix.S_IFREG | 0o666, User{}, linkCount, blockCount * blockSize, 0, 0}}
}

func withModifyTime(modifyTime int64, r Record) Record {
	r.Attributes.ModifyTime = modifyTime
	return r
}

func withChangeTime(changeTime int64, r Record) Record {
	r.Attributes.ChangeTime = changeTime
	return r
}

func statDirectory(modifyTime, changeTime int64) Record {
	return Record{Call: Stat, Path: DirectoryY, Attributes: Attributes{Inode: 2, Mode: unix.S_IFDIR | 0o777, ModifyTime: modifyTime, ChangeTime: changeTime}}
}

// checkAfterSetup checks records in a partition where, before time 0, worker A
// created x/a with content "o", and both A and B opened it for appending.
func checkAfterSetup(clockError time.Duration, records ...*Record) Report {
	open := Record{Call: Open, Path: NameXA, Flags: unix.O_RDWR | unix.O_CREAT | unix.O_APPEND, Mode: 0o666}
	return Check(append([]*Record{
		makeRecord("A", -900, -800, Record{Call: Mkdir, Path: DirectoryX, Mode: 0o777}),
		makeRecord("A", -700, -600, Record{Call: Mkdir, Path: DirectoryY, Mode: 0o777}),
		makeRecord("A", -500, -400, open),
		makeRecord("A", -300, -200, Record{Call: Append, Data: "o"}),
		makeRecord("B", -300, -200, open),
	}, records...), clockError)
}

// Each case is a legal history and a change to its last record that makes it
// illegal, so a case cannot pass because of a mistake elsewhere in it.
func TestCheckRejectsEachKindOfViolation(t *testing.T) {
	var (
		createLock = Record{Call: Open, Path: NameYA, Flags: unix.O_RDWR | unix.O_CREAT | unix.O_EXCL, Mode: 0o666}
		rename     = Record{Call: Rename, Path: NameXA, Target: NameYB}
		unlink     = Record{Call: Unlink, Path: NameXA}
		mkdir      = Record{Call: Mkdir, Path: NameYA, Mode: 0o777}
		appendTwo  = Record{Call: Append, Data: "nn"}
		openAsUser = Record{Call: Open, Path: NameXA, User: Users[1]}
		read       = func(data string) Record { return Record{Call: Read, Data: data} }
		missing    = func(path Path) Record { return Record{Call: Stat, Path: path, Errno: unix.ENOENT} }
		install    = Record{Call: Install, Path: programPath, Mode: 0o777}
		execute    = Record{Call: Execute, Path: programPath}
		overwrite  = Record{Call: Open, Path: programPath, Flags: unix.O_RDWR}
		lock       = Record{Call: Lock}
		// after makes A's calls in sequence, before B's final call.
		after = func(calls ...Record) (records []*Record) {
			for index, call := range calls {
				records = append(records, makeRecord("A", int64(10*index), int64(10*index+5), call))
			}
			return records
		}
		// during makes one call of A that overlaps B's final call.
		during = func(call Record) []*Record { return []*Record{makeRecord("A", 0, 1000, call)} }
	)
	for name, testCase := range map[string]struct {
		preceding      []*Record
		legal, illegal Record
	}{
		"P1 lost create":          {after(createLock), statFile(NameYA, 7, 1, 0), missing(NameYA)},
		"P1 lost unlink":          {after(unlink), missing(NameXA), statFile(NameXA, 7, 1, 1)},
		"P1 lost write":           {after(appendTwo), read("onn"), read("o")},
		"P1 lost unlinked file":   {after(unlink), read("o"), failWith(unix.ESTALE, read(""))},
		"P1 half of a write":      {after(failWith(unix.EIO, appendTwo)), read("o"), read("on")},
		"P1 torn block":           {during(appendTwo), read("onn"), read("on?")},
		"P1 size before data":     {during(appendTwo), read("o"), read("o..")},
		"P1 half of a rename":     {after(failWith(unix.EIO, rename), statFile(NameYB, 7, 1, 1)), missing(NameXA), statFile(NameXA, 7, 1, 1)},
		"P1 changed inode number": {after(statFile(NameXA, 7, 1, 1)), statFile(NameXA, 7, 1, 1), statFile(NameXA, 8, 1, 1)},
		"P1 shared inode number":  {after(createLock, statFile(NameXA, 7, 1, 1)), statFile(NameYA, 8, 1, 0), statFile(NameYA, 7, 1, 0)},
		"P1 changed mtime": {
			after(withModifyTime(1, statFile(NameXA, 7, 1, 1)), appendTwo, withModifyTime(2, statFile(NameXA, 7, 1, 3))),
			withModifyTime(2, statFile(NameXA, 7, 1, 3)), withModifyTime(3, statFile(NameXA, 7, 1, 3)),
		},
		"P1 changed ctime": {
			after(withChangeTime(1, statFile(NameXA, 7, 1, 1)), rename, withChangeTime(2, statFile(NameYB, 7, 1, 1))),
			withChangeTime(2, statFile(NameYB, 7, 1, 1)), withChangeTime(1, statFile(NameYB, 7, 1, 1)),
		},
		"P1 changed ctime of a directory":  {after(mkdir, statDirectory(1, 1), unlink), statDirectory(1, 1), statDirectory(1, 2)},
		"P3 reverted mtime of a directory": {after(statDirectory(2, 2), mkdir), statDirectory(3, 3), statDirectory(1, 3)},
		"P1 lost synced write": {
			after(Record{Call: Sync}, appendTwo, failWith(unix.EIO, Record{Call: Close})), read("o"), read(""),
		},
		"P1 lost synchronous write": {
			after(Record{Call: Append, Data: "s", Flags: unix.O_SYNC}, appendTwo, failWith(unix.EIO, Record{Call: Close})), read("os"), read("o"),
		},
		"P1 lost truncation": {after(Record{Call: Truncate}), read(""), read("o")},
		"P1 lost truncation before a kept write": {
			after(Record{Call: Sync}, Record{Call: Truncate}, appendTwo, failWith(unix.EIO, Record{Call: Close})), read("o"), read("onn"),
		},
		"P1 visible orphan link": {after(unlink), statFile(Descriptor, 7, 0, 1), statFile(Descriptor, 7, 1, 1)},

		"P2 repeated create":           {nil, createLock, failWith(unix.EEXIST, createLock)},
		"P2 repeated unlink":           {nil, unlink, failWith(unix.ENOENT, unlink)},
		"P2 repeated append":           {after(appendTwo), read("onn"), read("onnnn")},
		"P2 repeated after a timeout":  {after(failWith(unix.ETIMEDOUT, appendTwo)), read("onn"), read("onnnn")},
		"P2 two exclusive creates win": {during(createLock), failWith(unix.EEXIST, createLock), createLock},
		"P2 two renames win":           {during(rename), failWith(unix.ENOENT, rename), rename},
		"P2 repeated exchange": {
			after(createLock, Record{Call: Rename, Path: NameXA, Target: NameYA, Flags: unix.RENAME_EXCHANGE}),
			statFile(NameYA, 7, 1, 1), statFile(NameYA, 7, 1, 0),
		},

		"P3 stale size":      {after(appendTwo), statFile(Descriptor, 7, 1, 3), statFile(Descriptor, 7, 1, 1)},
		"P3 stale data":      {after(Record{Call: Write, Data: "w"}), read("w"), read("o")},
		"P3 stale absence":   {after(missing(NameYB), rename), statFile(NameYB, 7, 1, 1), missing(NameYB)},
		"P3 stale listing":   {after(unlink), Record{Call: List, Path: NameXA}, Record{Call: List, Path: NameXA, Listed: 1}},
		"P3 repeated entry":  {nil, Record{Call: List, Path: NameXA, Listed: 1}, Record{Call: List, Path: NameXA, Listed: 2}},
		"P3 stale symlink":   {after(Record{Call: Symlink, Path: NameYA, Data: "new"}), Record{Call: Readlink, Path: NameYA, Data: "new"}, Record{Call: Readlink, Path: NameYA, Data: "old"}},
		"P3 reverted effect": {append(during(appendTwo), makeRecord("B", 0, 5, read("onn"))), read("onn"), read("o")},
		"P3 gap in a replacing rename": {
			append(after(createLock), makeRecord("A", 50, 1000, Record{Call: Rename, Path: NameYA, Target: NameXA})),
			statFile(NameXA, 7, 0, 1), missing(NameXA),
		},
		"P3 stale seek": {after(appendTwo), Record{Call: SeekEnd, Position: 3 * blockSize}, Record{Call: SeekEnd, Position: blockSize}},
		"P3 stale append offset": {
			append(after(appendTwo), makeRecord("B", 20, 25, lock), makeRecord("B", 30, 35, appendTwo)),
			Record{Call: Tell, Position: 5 * blockSize}, Record{Call: Tell, Position: 3 * blockSize},
		},
		"P3 short sendfile": {after(appendTwo), Record{Call: Sendfile, Offset: 1, Data: "n"}, Record{Call: Sendfile, Offset: 1}},
		"P3 short sendfile beside an append": {
			append(during(appendTwo), makeRecord("B", 0, 5, read("onn"))), Record{Call: Sendfile, Offset: 1}, Record{Call: Sendfile},
		},
		"P3 short sendfile after a returned append": {
			append(during(appendTwo), makeRecord("B", 10, 20, Record{Call: Append, Data: "b"}), makeRecord("B", 30, 40, read("onnb"))),
			Record{Call: Sendfile, Offset: 3, Data: "b"}, Record{Call: Sendfile, Offset: 3},
		},
		"P3 zero from sendfile beside an append": {during(appendTwo), Record{Call: Sendfile, Offset: 1, Data: "n"}, Record{Call: Sendfile, Offset: 1, Data: "."}},
		"P3 short copy":                          {after(appendTwo), Record{Call: CopyRange, Offset: 3}, Record{Call: CopyRange, Offset: 2}},
		"P3 stale last page":                     {after(appendTwo), Record{Call: Load, Offset: 1, Data: "n"}, Record{Call: Load, Offset: 1, Data: "."}},
		"P3 fault within a file":                 {after(appendTwo, appendTwo), Record{Call: Load, Offset: 6, Errno: unix.EFAULT}, Record{Call: Load, Offset: 4, Errno: unix.EFAULT}},
		"P3 lost store":                          {after(Record{Call: Store, Data: "s"}), Record{Call: Load, Data: "s"}, Record{Call: Load, Data: "o"}},
		"P3 two lock holders":                    {after(lock), failWith(unix.EAGAIN, lock), lock},
		"P3 lock outlives its descriptor":        {after(lock, Record{Call: Close}), lock, failWith(unix.EAGAIN, lock)},
		"P3 running program is writable":         {after(install, execute), failWith(unix.ETXTBSY, overwrite), overwrite},
		"P3 writable program runs":               {after(install, overwrite), failWith(unix.ETXTBSY, execute), execute},
		"P3 two executions refuse each other":    {append(after(install), makeRecord("A", 30, 1000, execute)), execute, failWith(unix.ETXTBSY, execute)},
		"P3 program is busy after its exit":      {after(install, execute, Record{Call: Exit, Path: programPath}), overwrite, failWith(unix.ETXTBSY, overwrite)},

		"P4 open after chmod": {after(Record{Call: Chmod, Path: NameXA, Mode: 0o600}), failWith(unix.EACCES, openAsUser), openAsUser},
		"P4 open after chown": {
			after(Record{Call: Chown, Path: NameXA, Owner: Users[1]}, Record{Call: Chmod, Path: NameXA, Mode: 0o660}, Record{Call: Chown, Path: NameXA, Owner: Users[3]}),
			failWith(unix.EACCES, openAsUser), openAsUser,
		},
		"P4 search after chmod": {after(Record{Call: Chmod, Path: DirectoryX, Mode: 0o700}), failWith(unix.EACCES, openAsUser), openAsUser},
		"P4 unlink after chmod": {
			after(Record{Call: Chmod, Path: DirectoryX, Mode: 0o755}), failWith(unix.EACCES, callAs(Users[1], unlink)), callAs(Users[1], unlink),
		},
		"P4 stale denial": {after(Record{Call: Chmod, Path: NameXA, Mode: 0o600}, Record{Call: Chmod, Mode: 0o644}), openAsUser, failWith(unix.EACCES, openAsUser)},

		"P5 effect after the timeout": {after(failWith(unix.ETIMEDOUT, mkdir), missing(NameYA)), mkdir, failWith(unix.EEXIST, mkdir)},
		"P5 effect undone":            {after(failWith(unix.ETIMEDOUT, mkdir), failWith(unix.EEXIST, mkdir)), failWith(unix.EEXIST, mkdir), mkdir},
		"P5 interrupted call":         {nil, failWith(unix.ETIMEDOUT, mkdir), failWith(unix.EINTR, mkdir)},
	} {
		t.Run(name, func(t *testing.T) {
			check := func(last Record) []string {
				return checkAfterSetup(0, append(slices.Clone(testCase.preceding), makeRecord("B", 100, 105, last))...).Violations
			}
			require.Empty(t, check(testCase.legal))
			violations := check(testCase.illegal)
			require.Len(t, violations, 1)
			require.Contains(t, violations[0], "is not linearizable")
		})
	}
}

func TestDirectoryTimesMustAdvanceWithItsEntries(t *testing.T) {
	check := func(changeStart time.Duration, last Record) []string {
		start := changeStart.Nanoseconds()
		return checkAfterSetup(0, makeRecord("A", 0, 5, statDirectory(1, 1)),
			makeRecord("A", start, start+5, Record{Call: Mkdir, Path: NameYA, Mode: 0o777}), makeRecord("B", start+10, start+15, last)).Violations
	}
	require.Empty(t, check(clockTick/2, statDirectory(1, 1)))
	require.Empty(t, check(2*clockTick, statDirectory(2, 2)))
	require.Len(t, check(2*clockTick, statDirectory(1, 2)), 1)
	require.Len(t, check(2*clockTick, statDirectory(2, 1)), 1)
}

func TestClockErrorRelaxesOnlyTheOrderBetweenWorkers(t *testing.T) {
	unlink := makeRecord("A", 0, 5, Record{Call: Unlink, Path: NameXA})
	require.Len(t, checkAfterSetup(9, unlink, makeRecord("B", 15, 20, statFile(NameXA, 7, 1, 1))).Violations, 1)
	require.Empty(t, checkAfterSetup(10, unlink, makeRecord("B", 15, 20, statFile(NameXA, 7, 1, 1))).Violations)
	require.Len(t, checkAfterSetup(50, unlink, makeRecord("A", 15, 20, statFile(NameXA, 7, 1, 1))).Violations, 1)
}

// recordLocalHistory runs four workers on a local directory. They take turns,
// because concurrent calls on a local disk are weaker than the model: a stat
// can see half of a write there.
func recordLocalHistory(t *testing.T, partitionCount int, runStep func(*Worker), runAudit func(*Worker) error) []*Record {
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	var output bytes.Buffer
	var workers []*Worker
	for seed := range uint64(5) {
		workers = append(workers, NewWorker(Options{fmt.Sprint("worker", seed), directory, "local", seed, unix.CLOCK_MONOTONIC, &output}))
	}
	auditor, workers := workers[0], workers[1:]
	random := rand.New(rand.NewPCG(1, 2))
	require.NoError(t, runOnOwnThread(func() error {
		for range partitionCount {
			workers[0].createPartition(context.Background())
			for range len(workers) * partitionCallLimit {
				runStep(choose(random, workers))
			}
			for _, worker := range workers {
				worker.closeDescriptor()
				worker.knownBlockCount = 0
				worker.partitionIndex++
			}
		}
		return nil
	}))
	for _, worker := range workers {
		require.NoError(t, worker.err)
	}
	require.NoError(t, runAudit(auditor))
	records, err := ReadRecords(&output)
	require.NoError(t, err)
	return records
}

func makeRandomCall(w *Worker) { w.call(w.generateCall()) }

func TestModelAgreesWithLocalFileSystem(t *testing.T) {
	report := Check(recordLocalHistory(t, 20, makeRandomCall, (*Worker).RunAudit), 0)
	require.Empty(t, report.Violations)
	runScenario := func(w *Worker) { scenarios[w.partitionIndex](w) }
	sharedReport := Check(recordLocalHistory(t, len(scenarios), runScenario, (*Worker).RunSharedFileAudit), 0)
	require.Empty(t, sharedReport.Violations)
	maps.Copy(report.Successes, sharedReport.Successes)
	require.Len(t, report.Successes, len(phases), "every kind of call succeeds at least once")
	require.Positive(t, report.Denials)
}

// The workload must observe enough that a single wrong result is noticed.
func TestCheckRejectsOneChangedResultInRecordedHistory(t *testing.T) {
	records := recordLocalHistory(t, 1, makeRandomCall, (*Worker).RunAudit)
	for index := 0; index < len(records); index += 23 {
		changed := *records[index]
		switch {
		case changed.Errno != 0:
			changed.Errno = 0
		case changed.Call == Read:
			changed.Data += "x"
		default:
			changed.Errno = unix.EACCES
		}
		report := Check(slices.Replace(slices.Clone(records), index, index+1, &changed), 0)
		require.Len(t, report.Violations, 1, "%v was changed to %v", records[index], &changed)
	}
}

func TestDecodeBlocksMarksHolesAndTornBlocks(t *testing.T) {
	content := encodeBlocks("abcde")
	clear(content[blockSize : 2*blockSize+1])
	require.Equal(t, "a.?d?", decodeBlocks(content[:len(content)-1]))
}

func TestReadRecordsRejectsDamagedInput(t *testing.T) {
	for _, input := range []string{`{"Call":"stat"} {"Call":"st`, `{"Call":"stat"} {"Call":"mount"}`, `{"Call":"stat"} {"Call":"stat","Path":7}`} {
		_, err := ReadRecords(strings.NewReader(input))
		require.ErrorContains(t, err, "record 2")
	}
}
