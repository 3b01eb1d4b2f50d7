package identity

import (
	"fmt"
	"maps"
	"slices"
)

const unusableLineRemedy = "correct or remove that line; all other lines are in effect"

// Problem is a defect of the user database, for `nelfs status`.
type Problem struct {
	Detail, Remedy string
	AffectsAll     bool // every user except root is refused
}

// ListProblems checks the user database as it is now.
func (r *Resolver) ListProblems() (problems []Problem) {
	files, usesFiles := r.source.(*fileSource)
	if !usesFiles {
		return nil
	}
	snapshot := files.getSnapshot()
	if snapshot.err != nil {
		return []Problem{{Detail: snapshot.err.Error(), Remedy: "restore that file; until then every user except root is refused", AffectsAll: true}}
	}
	for _, line := range snapshot.unusableLines {
		problems = append(problems, Problem{Detail: line, Remedy: unusableLineRemedy})
	}
	addRevoked := func(file watchedFile, entry, arguments string) {
		problems = append(problems, Problem{
			Detail: fmt.Sprintf("%s lists %s, which is revoked", file.path, entry),
			Remedy: fmt.Sprintf("remove it there, or grant it again with `nelfs identity restore %s`", arguments),
		})
	}
	if revoked := r.revoked.Load(); revoked != nil {
		for _, uid := range slices.Sorted(maps.Keys(*revoked)) {
			listed, access := snapshot.accounts[uid], (*revoked)[uid]
			if listed != nil && access.isUserRevoked {
				addRevoked(files.files[0], fmt.Sprint("uid ", uid), fmt.Sprint(uid))
			}
			for _, gid := range access.groups {
				if listed != nil && listed.hasGroup(gid) {
					addRevoked(files.files[1], fmt.Sprintf("the membership of uid %d in gid %d", uid, gid), fmt.Sprint(uid, gid))
				}
			}
		}
	}
	return problems
}
