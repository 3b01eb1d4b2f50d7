package metrics

import (
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestConcurrentCallsAreCountedExactly(t *testing.T) {
	const workerCount, callCount = 16, 10_000
	var monitor Monitor[string]
	var workers sync.WaitGroup
	for range workerCount {
		workers.Go(func() {
			for range callCount {
				monitor.Record("", &protocol.Request{Op: protocol.OpRead}, &protocol.Reply{Data: make([]byte, 3)}, ReadClock())
				monitor.Record("", &protocol.Request{Op: protocol.OpUnlink}, &protocol.Reply{Errno: unix.ENOENT}, ReadClock()-time.Minute)
			}
		})
	}
	workers.Wait()
	counts := monitor.ReadCounts()
	require.EqualValues(t, workerCount*callCount, counts.Calls[protocol.OpRead])
	require.EqualValues(t, workerCount*callCount, counts.Errors[unix.ENOENT])
	require.EqualValues(t, workerCount*callCount, counts.Durations[ClassMutation].Counts[len(BucketBounds)])
	require.EqualValues(t, 3*workerCount*callCount, counts.ReadSize)
}

func TestUnknownOpAndErrnoShareTheLastElement(t *testing.T) {
	var monitor Monitor[string]
	monitor.Record("", &protocol.Request{Op: 255}, &protocol.Reply{Errno: 1 << 20}, ReadClock())
	counts := monitor.ReadCounts()
	require.EqualValues(t, 1, counts.Calls[opCount-1])
	require.EqualValues(t, 1, counts.Errors[errnoCount-1])
}

func TestWatcherSeesCallsUntilItStops(t *testing.T) {
	var monitor Monitor[string]
	var first, second []string
	record := func(source string) { monitor.Record(source, &protocol.Request{}, &protocol.Reply{}, ReadClock()) }
	record("a")
	stopFirst := monitor.Watch(func(source string, _ Call) { first = append(first, source) })
	record("b")
	stopSecond := monitor.Watch(func(source string, _ Call) { second = append(second, source) })
	record("c")
	stopFirst()
	record("d")
	stopSecond()
	record("e")
	require.Equal(t, []string{"b", "c"}, first)
	require.Equal(t, []string{"c", "d"}, second)
	require.Nil(t, monitor.watchers.Load())
}

func TestRecordDoesNotAllocate(t *testing.T) {
	var monitor Monitor[string]
	require.Zero(t, testing.AllocsPerRun(10_000, func() {
		monitor.Record("host", &protocol.Request{Op: protocol.OpLookup}, &protocol.Reply{Errno: unix.ENOENT}, ReadClock())
	}))
}

func TestEscapeNameIsPrintableAndReversible(t *testing.T) {
	require.Equal(t, `été "a"\n\x1b[2J\xff\\\u202e`, EscapeName("été \"a\"\n\x1b[2J\xff\\\u202e"))
	rapid.Check(t, func(t *rapid.T) {
		name := string(rapid.SliceOf(rapid.OneOf(rapid.Byte(), rapid.SampledFrom([]byte(`\"`)))).Draw(t, "name"))
		escaped := EscapeName(name)
		require.True(t, utf8.ValidString(escaped))
		require.False(t, strings.ContainsFunc(escaped, func(character rune) bool { return !strconv.IsPrint(character) }))
		restored, err := strconv.Unquote(`"` + strings.ReplaceAll(escaped, `"`, `\"`) + `"`)
		require.NoError(t, err)
		require.Equal(t, name, restored)
	})
}

// BenchmarkRecord includes both clock readings of a call.
func BenchmarkRecord(b *testing.B) {
	var monitor Monitor[string]
	b.ReportAllocs()
	b.RunParallel(func(iterations *testing.PB) {
		request, reply := &protocol.Request{Op: protocol.OpLookup}, &protocol.Reply{Errno: unix.ENOENT}
		for iterations.Next() {
			monitor.Record("host", request, reply, ReadClock())
		}
	})
}
