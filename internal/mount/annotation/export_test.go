package annotation

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/stretchr/testify/require"
)

// PrivateSource is programs that no other process uses.
type PrivateSource struct{ source *source }

// EnablePrivateSource is Enable for the duration of a test.
func EnablePrivateSource(t *testing.T, runProbe ProbeRunner) PrivateSource {
	private, err := joinSource(fmt.Sprintf("nelfs_%08x", rand.Uint32()))
	require.NoError(t, err)
	t.Cleanup(private.close)
	require.NoError(t, checkFields(private, runProbe))
	previous := enabledSource.Swap(private)
	t.Cleanup(func() { enabledSource.Store(previous) })
	return PrivateSource{private}
}

func (p PrivateSource) getKey(threadID uint32) bpfThreadKey {
	return bpfThreadKey{PidNamespace: p.source.pidNamespace, ThreadId: threadID}
}

// SkipRuns detaches the program that annotates requests.
func (p PrivateSource) SkipRuns() error { return p.source.programs.Links[len(endTracepoints)].Close() }

// CheckFields repeats the check of Enable.
func (p PrivateSource) CheckFields(runProbe ProbeRunner) error {
	return checkFields(p.source, runProbe)
}

// CountElements returns how many records and chunks the thread has.
func (p PrivateSource) CountElements(threadID uint32) (count int) {
	countElement := func(elements *ebpf.Map, key any) {
		if value, _ := elements.LookupBytes(key); value != nil {
			count++
		}
	}
	countElement(p.source.records, p.getKey(threadID))
	for index := range uint32(bpfListLIST_COUNT) * uint32(bpfLimitCHUNK_COUNT) {
		countElement(p.source.chunks, bpfChunkKey{Thread: p.getKey(threadID), Index: index})
	}
	return count
}

// SetCapabilities changes the thread's record, as a kernel with another layout would.
func (p PrivateSource) SetCapabilities(threadID uint32, capabilities uint64) error {
	var record bpfRecord
	if err := p.source.records.Lookup(p.getKey(threadID), &record); err != nil {
		return err
	}
	record.Capabilities = capabilities
	return p.source.records.Put(p.getKey(threadID), &record)
}

// HasRequestID reports whether the thread's record has the ID of its request.
func (p PrivateSource) HasRequestID(threadID uint32) bool {
	var record bpfRecord
	return p.source.records.Lookup(p.getKey(threadID), &record) == nil && record.RequestId != 0
}
