package pathwalk

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// Route is a path that the kernel is walking. It is only a prediction: a wrong
// one costs round trips, because each upcall is compared with its step.
type Route struct {
	names []string // without "." and empty components
	// ending is the path's last component if that is "" or ".". Either makes the
	// kernel follow a final symlink, and "." also needs search permission.
	ending ending
}

type ending uint8

const (
	endsWithName ending = iota
	endsWithSlash
	endsWithDot
)

// ParseRoute returns the route of path.
func ParseRoute(path string) Route {
	r := Route{names: strings.Split(path, "/")}
	switch trimmed := strings.TrimRight(path, "/"); {
	case strings.HasSuffix(trimmed, "/."):
		r.ending = endsWithDot
	case trimmed != path:
		r.ending = endsWithSlash
	}
	r.names = slices.DeleteFunc(r.names, func(name string) bool { return name == "" || name == "." })
	return r
}

// find returns the index of the component that a lookup of name in a directory
// called parentName most likely is, or -1.
func (r Route) find(parentName, name string) int {
	for index := 1; index < len(r.names) && r.names[0] != name; index++ {
		if r.names[index] == name && r.names[index-1] == parentName {
			return index
		}
	}
	return slices.Index(r.names, name)
}

// findContinuation returns the rest of r from where it has the components of start.
func (r Route) findContinuation(start Route) (Route, bool) {
	for index := 0; index+len(start.names) <= len(r.names); index++ {
		if slices.Equal(r.names[index:index+len(start.names)], start.names) {
			return r.skip(index), true
		}
	}
	return Route{}, false
}

// skip returns the route from index on.
func (r Route) skip(index int) Route {
	r.names = r.names[index:]
	return r
}

// follow returns the route that results when its first component is a symlink to target.
func (r Route) follow(target string) Route {
	followed := ParseRoute(target)
	followed.names = append(followed.names, r.names[1:]...)
	if len(r.names) > 1 || r.ending > followed.ending { // a final slash leaves the target's "."
		followed.ending = r.ending
	}
	return followed
}

// cut returns the number of components, at least one, that one call may walk.
// It stops at "..", which the kernel resolves.
func (r Route) cut() int {
	for index, name := range r.names[1:] {
		if name == ".." || len(name) > unix.NAME_MAX {
			return index + 1
		}
	}
	return len(r.names)
}

// searchesLast reports whether "." or ".." follows the first count components.
func (r Route) searchesLast(count int) bool {
	if count < len(r.names) {
		return r.names[count] == ".."
	}
	return r.ending == endsWithDot
}
