package annotation

import (
	"errors"
	"fmt"
	"hash/crc32"
	"sync/atomic"

	"github.com/cilium/ebpf"
	"github.com/cilium/ebpf/link"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/sys/sharedbpf"
)

// Remedy is the remedy for an error of Enable.
const Remedy = "use Linux 6.12 or later with CONFIG_DEBUG_INFO_BTF, and run the mount as root, with bpf(2) permitted"

// programName differs for each build of the programs. During a live upgrade both builds are attached.
var programName = fmt.Sprintf("nelfs_%08x", crc32.ChecksumIEEE(_BpfBytes))

// endTracepoints precede the two events that end a thread's use of its ID.
var endTracepoints = []string{"sched_process_exit", "sched_prepare_exec"}

// source is the attached programs.
type source struct {
	programs        *sharedbpf.Set
	records, chunks *ebpf.Map
	pidNamespace    uint32 // of this process, and so of its mounts
	mountNamespace  uint32 // of this process

	// BTF lacks these macros, and their values have changed, so checkFields measures them.
	innerComponentFlag uint32 // LOOKUP_PARENT
	ringPositionFlag   uint64 // REQ_F_CUR_POS; zero if this process may not use io_uring
}

var enabledSource atomic.Pointer[source]

// ProbeRunner serves fileSystem on a private mount, and runs probe on a thread that ends afterwards.
// root is that thread's descriptor of the mount's root.
type ProbeRunner func(fileSystem fuse.RawFileSystem, probe func(root int) error) error

// Enable attaches the programs unless another process has, and compares every field with calls of its own.
// After a success, Read works for the rest of this process's life. It reports whether io_uring could be checked.
func Enable(runProbe ProbeRunner) (identifiesRings bool, _ error) {
	joined, err := joinSource(programName)
	if err != nil {
		return false, err
	}
	if err := checkFields(joined, runProbe); err != nil {
		joined.close()
		return false, fmt.Errorf("check the annotation of FUSE requests: %w", err)
	}
	enabledSource.Store(joined)
	return joined.ringPositionFlag != 0, nil
}

func joinSource(name string) (*source, error) {
	var pidNamespace, mountNamespace unix.Stat_t
	if err := errors.Join(unix.Stat("/proc/self/ns/pid", &pidNamespace), unix.Stat("/proc/self/ns/mnt", &mountNamespace)); err != nil {
		return nil, fmt.Errorf("stat the namespaces in /proc/self/ns: %w", err)
	}
	programs, err := sharedbpf.JoinPrograms(sharedbpf.Specification{
		Name: name, LinkCount: len(endTracepoints) + 1, Attach: func() ([]link.Link, error) { return attachPrograms(name) },
	})
	if err != nil {
		return nil, err
	}
	joined := &source{programs: programs, pidNamespace: uint32(pidNamespace.Ino), mountNamespace: uint32(mountNamespace.Ino)}
	if joined.records, err = programs.OpenMap(bpfMapRecords); err == nil {
		joined.chunks, err = programs.OpenMap(bpfMapChunks)
	}
	if err != nil {
		joined.close()
		return nil, err
	}
	return joined, nil
}

func (s *source) close() {
	s.programs.Close()
	s.records.Close() // each accepts nil
	s.chunks.Close()
}

func attachPrograms(name string) ([]link.Link, error) {
	specification, err := loadBpf()
	if err != nil {
		return nil, err
	}
	for _, program := range specification.Programs {
		program.Name = name
	}
	var programs bpfPrograms
	if err := specification.LoadAndAssign(&programs, nil); err != nil {
		return nil, fmt.Errorf("load the BPF program for tracepoint fuse_request_send: %w", err)
	}
	defer programs.Close()
	var links []link.Link
	for _, tracepoint := range endTracepoints { // first, so that no record outlives its thread
		attached, err := link.AttachRawTracepoint(link.RawTracepointOptions{Name: tracepoint, Program: programs.DeleteRecords})
		if err != nil {
			sharedbpf.CloseLinks(links)
			return nil, fmt.Errorf("attach a BPF program to tracepoint %s: %w", tracepoint, err)
		}
		links = append(links, attached)
	}
	requestLink, err := link.AttachTracing(link.TracingOptions{Program: programs.AnnotateRequest})
	if err != nil {
		sharedbpf.CloseLinks(links)
		return nil, fmt.Errorf("attach a BPF program to tracepoint fuse_request_send: %w", err)
	}
	return append(links, requestLink), nil
}
