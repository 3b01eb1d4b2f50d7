package annotation

import (
	"fmt"
	"os"
	"testing"

	"github.com/cilium/ebpf"
	"github.com/stretchr/testify/require"
)

// PrivateSource is programs that no other process uses.
type PrivateSource struct{ source *source }

// EnablePrivateSource is Enable for the duration of a test.
func EnablePrivateSource(t *testing.T, runProbe ProbeRunner) PrivateSource {
	private, err := joinSource(fmt.Sprint("nelfs_", os.Getpid()))
	require.NoError(t, err)
	t.Cleanup(private.close)
	require.NoError(t, checkFields(private, runProbe))
	previous := enabledSource.Swap(private)
	t.Cleanup(func() { enabledSource.Store(previous) })
	return PrivateSource{private}
}

// SkipRuns detaches the program that annotates requests.
func (p PrivateSource) SkipRuns() error { return p.source.programs.Links[1].Close() }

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
	countElement(p.source.records, threadID)
	for index := range uint32(bpfListLIST_COUNT) * uint32(bpfLimitCHUNK_COUNT) {
		countElement(p.source.chunks, bpfChunkKey{ThreadId: threadID, Index: index})
	}
	return count
}

// SetCapabilities changes the thread's record, as a kernel with another layout would.
func (p PrivateSource) SetCapabilities(threadID uint32, capabilities uint64) error {
	var record bpfRecord
	if err := p.source.records.Lookup(threadID, &record); err != nil {
		return err
	}
	record.Capabilities = capabilities
	return p.source.records.Put(threadID, &record)
}

// HasRequestID reports whether the thread's record has the ID of its request.
func (p PrivateSource) HasRequestID(threadID uint32) bool {
	var record bpfRecord
	return p.source.records.Lookup(threadID, &record) == nil && record.RequestId != 0
}
