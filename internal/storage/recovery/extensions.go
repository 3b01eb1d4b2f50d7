package recovery

import (
	"cmp"

	"nelmark.example/nelfs/internal/storage/backing"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// A freeze stops the log, so a snapshot's tree has deferred writes that its log lacks.
// Recovery cuts those off for their clients to replay, but AcceptRollback ends every
// session. There the tree has the only copy, so its extensions are kept.

// keepUnloggedExtensions changes contents and the marks, so that no file loses what was appended after its last record.
func (r *Redo) keepUnloggedExtensions(contents contentTable) error {
	replica := r.replica
	unfinished := map[protocol.FileID]bool{}
	for id, change := range r.unfinished {
		in := change.intent
		if unfinished[in.File] = true; !in.SetsMark() || in.IsInPlace() {
			continue
		}
		attributes, err := replica.StatIfPresent(in.File)
		if err != nil {
			return err
		}
		// If it has run, repeating it could cut off the writes that followed.
		hasRun := attributes.Size != in.PriorSize || attributes.ModifyTime.Compare(in.Time) > 0
		if size, _ := in.GetFinalSize(); hasRun && attributes.Size >= size && attributes.LinkCount > 0 {
			contents[in.File] = cmp.Or(contents[in.File], &backing.Content{})
			contents[in.File].AddIntent(in)
			delete(r.unfinished, id)
			replica.keepSize(contents, in.File, &attributes)
		}
	}
	for _, m := range replica.Marks.List() {
		attributes, err := replica.StatIfPresent(m.File)
		if err != nil {
			return err
		}
		if !unfinished[m.File] && attributes.Size > m.Size {
			replica.keepSize(contents, m.File, &attributes)
		}
	}
	return nil
}

// keepSize leaves only the logged bytes of a file to be repaired.
func (replica *Replica) keepSize(contents contentTable, file protocol.FileID, attributes *protocol.Attributes) {
	replica.Marks.ReplayRecord(0, &record.Record{Mark: &record.Mark{File: file}})
	if logged := contents[file]; logged != nil {
		logged.Size, logged.ModifyTime = attributes.Size, attributes.ModifyTime
	}
}
