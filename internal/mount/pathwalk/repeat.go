package pathwalk

import (
	"slices"

	"nelmark.example/nelfs/internal/wire/protocol"
)

// A relocatable program finds its libraries through paths such as lib/../lib/../lib/libc.so. Each ".." would cost a
// round trip. The walk of lib/libc.so also checks the search of lib, and its one lookup of lib answers all three.

// countRepeats returns how often the first ".." is followed by the name before it, and that by a further component.
func (r Route) countRepeats() (count int) {
	index := r.cut()
	for name, rest := r.names[index-1], r.names[index:]; len(rest) > 2 && rest[0] == ".." && rest[1] == name; rest = rest[2:] {
		count++
	}
	return count
}

// newRepeatingWalk is newWalk without the repeats of r. It follows no symlink, after which ".." leads elsewhere.
func (u *Upcall) newRepeatingWalk(r Route) *walk {
	index := r.cut()
	w := u.newWalk(Route{slices.Concat(r.names[:index], r.names[index+2*r.countRepeats():]), r.ending})
	w.fullRoute = r
	return w
}

// makeRepeatedSteps is makeSteps for any walk, and adds the lookups that newRepeatingWalk has omitted.
func (w *walk) makeRepeatedSteps(base protocol.FileID) (steps []step, rest Route) {
	if len(w.fullRoute.names) == 0 {
		return w.makeSteps(base)
	}
	index, entries := w.fullRoute.cut()-1, w.reply.Entries
	if index >= len(entries) || !entries[index].Attributes.IsDirectory() { // the server has stopped before any ".."
		w.route = w.fullRoute
		return w.makeSteps(base)
	}
	steps, rest = w.makeSteps(base)
	if steps[index].reply.Errno == 0 { // a directory's step has no holds
		steps = slices.Insert(steps, index, slices.Repeat(steps[index:index+1], w.fullRoute.countRepeats())...)
	}
	return steps, rest
}
