package protocol

import "golang.org/x/sys/unix"

// A walk stops before "..", with an OpAccess for the search of that directory. A loader then tries a hundred paths
// such as bin/../lib/tls/libc.so, of which few exist. So that call may name a continuation: the path of the next.
//
// After a success without symlinks, the server may look the continuation up. If a component is absent, the reply gains the
// entries of those before it. In any other case the reply is as without a continuation, and so is that of a cache or of 06d6d31.

// SetContinuation gives an OpAccess the path that follows parentCount times "..". It does nothing if path is too long.
func (r *Request) SetContinuation(parentCount int, path string) {
	if len(path) <= MaxNameSize {
		r.Offset, r.Name = uint64(parentCount), path
	}
}

// GetContinuation returns the continuation of a request whose reply has entries, unless it has none or would leave the base.
func (r *Request) GetContinuation(entries []Entry) (_ Location, exists bool) {
	if r.Op != OpAccess || r.Name == "" || r.Target.Path == "" || r.Offset == 0 || r.Offset > uint64(len(entries)) {
		return Location{}, false
	}
	if remainingCount := len(entries) - int(r.Offset); remainingCount > 0 {
		return Location{Base: entries[remainingCount-1].Node, Path: r.Name}, true
	}
	return Location{Base: r.Target.Base, Path: r.Name}, true
}

// MarkAbsentContinuation says that the last foundCount of Entries belong to the continuation, whose next component is absent.
func (r *Reply) MarkAbsentContinuation(foundCount int) { r.Offset = uint64(foundCount) + 1 }

// CutContinuation removes the continuation's part from the reply to an OpAccess, and returns that as a reply of its own, or nil.
func (r *Reply) CutContinuation() *Reply {
	if r.Offset == 0 || r.Offset > uint64(len(r.Entries)) {
		return nil
	}
	count := len(r.Entries) - int(r.Offset-1)
	continuation := &Reply{Errno: unix.ENOENT, Entries: r.Entries[count:]}
	r.Entries, r.Offset = r.Entries[:count:count], 0
	return continuation
}
