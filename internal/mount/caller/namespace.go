package caller

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// namespaceNames are the namespaces that affect the result of a path lookup.
var namespaceNames = [...]string{"ns/mnt", "ns/user"}

var getOwnNamespaces = sync.OnceValue(func() (links [len(namespaceNames)]string) {
	for index, name := range namespaceNames {
		links[index], _ = os.Readlink("/proc/self/" + name) // empty matches no thread
	}
	return links
})

// SharesNamespaces reports whether the thread is now in this process's mount
// and user namespaces.
func (t *Thread) SharesNamespaces() bool {
	if a := t.GetAnnotation(); a != nil {
		return a.SharesNamespaces()
	}
	cache := t.getCache()
	cache.sharesNamespaces = cache.sharesNamespaces || t.compareNamespaces()
	return cache.sharesNamespaces
}

func (t *Thread) compareNamespaces() bool {
	var buffer [32]byte
	for index, expected := range getOwnNamespaces() {
		file := &t.namespaces[index]
		file.name = namespaceNames[index]
		if t.open(file, unix.O_PATH|unix.O_NOFOLLOW) != nil {
			return false
		}
		size, err := unix.Readlinkat(file.descriptor, "", buffer[:])
		file.closeIfSurplus()
		if err != nil { // the ID now belongs to another thread
			file.close()
			size, err = unix.Readlink(t.getPath(file), buffer[:])
		}
		if err != nil || string(buffer[:size]) != expected {
			return false
		}
	}
	return true
}
