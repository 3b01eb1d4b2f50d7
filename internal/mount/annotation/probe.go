package annotation

import (
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	probeDirectoryName = "directory"
	probeFileSize      = 100

	probeFileID, probeDirectoryID = 10, 11
)

// observation is a request's annotation, with the lists that the next request overwrites.
type observation struct {
	Annotation
	groups  []uint32
	regions []unix.RemoteIovec // of this request and the later ones
	size    uint64             // of a READ or WRITE
}

// probeFileSystem records the annotations of its requests. Every name but probeDirectoryName is a file.
type probeFileSystem struct {
	fuse.RawFileSystem
	source *source

	mu           sync.Mutex
	device       uint64
	observations []*observation // nil for a request without an annotation
}

func (p *probeFileSystem) observeRequest(header *fuse.InHeader, size uint32) {
	p.mu.Lock()
	defer p.mu.Unlock()
	o := &observation{size: uint64(size)}
	if !o.readFrom(p.source, NewRequest(header, p.device)) {
		p.observations = append(p.observations, nil)
		return
	}
	o.groups, _ = o.ReadGroups()
	if transfer := &o.record.Transfer; TransferKind(transfer.Kind) == Ring {
		o.regions = o.ReadRingBuffer(o.size + transfer.RemainingSize)
	}
	p.observations = append(p.observations, o)
}

// takeObservations returns those of the requests since its last call.
func (p *probeFileSystem) takeObservations() []*observation {
	p.mu.Lock()
	defer p.mu.Unlock()
	observations := p.observations
	p.observations = nil
	return observations
}

func (p *probeFileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	p.observeRequest(header, 0)
	*out = fuse.EntryOut{NodeId: probeFileID, AttrValid: 60, Attr: fuse.Attr{Mode: unix.S_IFREG | 0o600, Nlink: 1, Size: probeFileSize}}
	if name == probeDirectoryName {
		out.NodeId, out.Mode = probeDirectoryID, unix.S_IFDIR|0o700
	}
	return fuse.OK
}

func (*probeFileSystem) Open(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.OpenFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
	return fuse.OK
}

// Read returns one byte.
func (p *probeFileSystem) Read(_ <-chan struct{}, in *fuse.ReadIn, output []byte) (fuse.ReadResult, fuse.Status) {
	p.observeRequest(&in.InHeader, in.Size)
	return fuse.ReadResultData(output[:1]), fuse.OK
}

func (p *probeFileSystem) Write(_ <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	p.observeRequest(&in.InHeader, in.Size)
	return uint32(len(data)), fuse.OK
}
