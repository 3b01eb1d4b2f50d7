package volume

import (
	"nelmark.example/nelfs/internal/storage/resolve"
	"nelmark.example/nelfs/internal/storage/visibility"
)

// connectParts makes the parts that execute calls. It follows recovery, which replaces the tables that they use.
func (v *Volume) connectParts() {
	v.view = &visibility.View{Keys: v.keys, Tree: v.tree, Orphans: v.orphans, Marks: v.marks, Lifecycle: v.lifecycle, FlushLog: v.records.Flush}
	v.view.Initialize(v.options.Clock)
	v.resolver = &resolve.Resolver{Tree: v.tree, Keys: v.keys, Watch: v.watch, View: v.view}
	v.readLocks.transfers = &v.view.Transfers
	v.listings = v.newLister()
}
