package caller

import "nelmark.example/nelfs/internal/sys/mounttable"

// View is how a thread's namespaces show a volume.
type View struct {
	UIDMap, GIDMap *IDMap // nil in this process's namespaces
	threadID       int
	mounts         *mounttable.Watcher
}

// GetView returns the thread's view, which is valid until the end of its request, or false if that is unknown.
func (t *Thread) GetView() (View, bool) {
	if t.SharesNamespaces() {
		return View{threadID: t.id}, true
	}
	cache := t.getCache()
	switch {
	case cache.foreignView.mounts != nil:
		return cache.foreignView, true
	case cache.generation == 0: // each request would read the whole mount table
		return View{}, false
	}
	var view View
	var err error
	if view.UIDMap, view.GIDMap, err = t.getIDMaps(); err != nil {
		return View{}, false
	}
	if view.mounts, err = mounttable.WatchThread(t.id); err != nil {
		return View{}, false
	}
	cache.foreignView = view
	return view, true
}

// GetRestrictions is mounttable.Watcher.GetRestrictions for the thread's mounts.
func (v View) GetRestrictions(device uint64, mountID int) mounttable.Restrictions {
	if v.mounts == nil {
		return mounttable.GetOwnRestrictions(v.threadID, device, mountID)
	}
	return v.mounts.GetRestrictions(device, mountID)
}

// close releases the reference to the thread's mount namespace.
func (v *View) close() {
	if v.mounts != nil {
		v.mounts.Close()
	}
	*v = View{}
}
