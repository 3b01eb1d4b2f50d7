package caller

import "nelmark.example/nelfs/internal/mount/annotation"

// ComponentPosition is where in its path the component of a LOOKUP or READLINK is.
type ComponentPosition uint8

// The positions.
const (
	UnknownComponent  ComponentPosition = iota // there is no annotation, and the kernel shows no stack
	InnerComponent                             // a further one follows
	LastComponent                              // it ends the path, or the target of a final symlink
	UnfollowedSymlink                          // the READLINK is for readlink(2)
)

// ReadComponentPosition returns the position for the thread's LOOKUP or, if isReadLink, its READLINK.
func (t *Thread) ReadComponentPosition(isReadLink bool) ComponentPosition {
	var isInner, isUnfollowed bool
	if a := t.GetAnnotation(); a != nil {
		isInner, isUnfollowed = a.IsInnerComponent(), !a.IsInWalk()
	} else if stack := t.ReadKernelStack(); stack.IsComplete() || stack.IsInnerComponent() {
		isInner, isUnfollowed = stack.IsInnerComponent(), stack.ContainsAny("readlinkat", "vfs_readlink")
	} else {
		return UnknownComponent
	}
	switch {
	case isInner:
		return InnerComponent
	case isReadLink && isUnfollowed:
		return UnfollowedSymlink
	default:
		return LastComponent
	}
}

// GetWalk returns the rest of the path whose component name the thread looks up, or false if that is unknown.
func (t *Thread) GetWalk(name string) (annotation.Walk, bool) {
	if a := t.GetAnnotation(); a != nil {
		return a.GetWalk(name)
	}
	return annotation.Walk{}, false
}
