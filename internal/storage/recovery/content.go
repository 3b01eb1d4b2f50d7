package recovery

import (
	"cmp"

	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/wire/protocol"
)

type contentTable map[protocol.FileID]*backing.Content

// add adds what a finished change did to its file's data. It takes them in order.
func (t contentTable) add(change loggedChange) {
	in := change.intent
	switch {
	case in == nil:
		delete(t, change.end.FreedOrphan)
		return
	case change.end.Effects.IsSynced:
		delete(t, in.File)
		return
	case change.end.Outcome.Errno != 0:
		return
	}
	if _, changesData := in.GetFinalSize(); changesData {
		t[in.File] = cmp.Or(t[in.File], &backing.Content{})
		t[in.File].AddIntent(in)
	}
	if _, modifyTime := in.GetTimes(); t[in.File] != nil && modifyTime.Nanoseconds != unix.UTIME_OMIT {
		t[in.File].ModifyTime = modifyTime
	}
}

func (replica *Replica) restoreContents(contents contentTable) error {
	return backing.RestoreFiles(replica.Store, contents, func(file protocol.FileID, expected *backing.Content) error {
		replica.OnProgress()
		return replica.RestoreContent(file, expected)
	})
}
