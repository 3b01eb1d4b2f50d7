package volume

import (
	"nelmark.example/nelfs/internal/storage/fscall"
	"nelmark.example/nelfs/internal/storage/tree"
)

// findRelevantGroups limits the rest of the call to the groups of its locked files.
func (p *plan) findRelevantGroups(files []*tree.File) (err error) {
	request := p.call.Request
	p.call.LockedFiles = files
	if !fscall.HasManyGroups(&request.Caller) && (request.Handle == nil || !fscall.HasManyGroups(&request.Handle.Opener)) {
		return nil
	}
	var groups []uint32
	if request.Change != nil {
		groups = append(groups, request.Change.GID) // chown asks for the new group
	}
	for _, file := range files {
		if groups, err = fscall.AppendFileGroups(groups, file); err != nil {
			return err
		}
	}
	p.call.RelevantGroups = groups
	return nil
}
