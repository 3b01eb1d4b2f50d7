package volume

import (
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/readdir"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/storage/tree"
)

// newLister needs the volume's secret, so it follows recovery.
func (v *Volume) newLister() *readdir.Lister {
	return readdir.NewLister(v.tree, v.watch, [16]byte(v.history.deriveKey("directory offsets")), v.options.ListingCapacity)
}

// readDirectory executes an OpReadDirectory on a directory whose List lock is held.
func (v *Volume) readDirectory(call *fscall.Call, directory *tree.File) (err error) {
	call.Reply.Listing, err = v.listings.ReadEntries(directory, call.Request.Offset, call.Request.Length)
	return err
}

// expireListedNames follows a mutation, before it unlocks.
func (v *Volume) expireListedNames(in *record.Intent) {
	v.listings.ForgetDirectory(in.RemovedDirectory)
	v.listings.ExpireName(in.Entry.Parent, in.Entry.Name)
	v.listings.ExpireName(in.Source.Parent, in.Source.Name)
}
