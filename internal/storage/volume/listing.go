package volume

import "nelmark.example/nelfs/internal/storage/record"

// expireListedNames follows a mutation, before it unlocks.
func (v *Volume) expireListedNames(in *record.Intent) {
	v.listings.ForgetDirectory(in.RemovedDirectory)
	v.listings.ExpireName(in.Entry.Parent, in.Entry.Name)
	v.listings.ExpireName(in.Source.Parent, in.Source.Name)
}
