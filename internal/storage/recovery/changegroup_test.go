package recovery

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/state/session"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func makeChange(in record.Intent, created protocol.FileID) loggedChange {
	end := &record.Record{Outcome: &session.Result{Count: in.Length}, Effects: &record.Effects{}}
	end.Effects.NewFile.ID = created
	return loggedChange{intent: &in, end: end}
}

func TestGroupHasOnlyChangesThatCommute(t *testing.T) {
	var none protocol.FileID
	file := func(inode uint64) protocol.FileID { return protocol.FileID{Inode: inode, Generation: 1} }
	name := func(parent uint64, name string) record.EntryName {
		return record.EntryName{Parent: file(parent), Name: name}
	}
	create := func(entry record.EntryName, created protocol.FileID) loggedChange {
		return makeChange(record.Intent{Op: protocol.OpMakeNode, Entry: entry}, created)
	}
	rename := func(moved uint64, source, entry record.EntryName, flags uint32) loggedChange {
		return makeChange(record.Intent{Op: protocol.OpRename, File: file(moved), Source: source, Entry: entry, Mode: flags}, none)
	}
	write := func(inode uint64) loggedChange {
		return makeChange(record.Intent{Op: protocol.OpWrite, File: file(inode), Length: 1}, none)
	}
	setAttributes := func(inode uint64, mask protocol.ChangeMask) loggedChange {
		return makeChange(record.Intent{Op: protocol.OpSetAttributes, File: file(inode), Change: protocol.AttributeChange{Mask: mask}}, none)
	}
	unlink := makeChange(record.Intent{Op: protocol.OpUnlink, Entry: name(1, "a")}, none)
	lastUnlink := makeChange(record.Intent{Op: protocol.OpUnlink, Entry: name(1, "a"), Orphan: file(5)}, none)
	rmdir := makeChange(record.Intent{Op: protocol.OpRemoveDirectory, Entry: name(2, "d"), RemovedDirectory: file(1)}, none)
	link := makeChange(record.Intent{Op: protocol.OpLink, Entry: name(2, "b"), File: file(5)}, none)
	free, synced := loggedChange{end: &record.Record{FreedOrphan: file(5)}}, write(6)
	synced.end.Effects.IsSynced = true
	for description, test := range map[string]struct {
		first, second loggedChange
		isGrouped     bool
	}{
		"two names in a directory":        {create(name(1, "a"), file(5)), create(name(1, "b"), file(6)), true},
		"two files":                       {write(5), setAttributes(6, protocol.ChangeMode), true},
		"renames inside directories":      {rename(5, name(1, "a"), name(1, "b"), 0), rename(6, name(2, "a"), name(2, "b"), unix.RENAME_NOREPLACE), true},
		"an orphan and another file":      {free, write(6), true},
		"one name":                        {unlink, create(name(1, "a"), file(5)), false},
		"the source of a rename":          {rename(5, name(1, "a"), name(1, "b"), 0), create(name(1, "a"), file(6)), false},
		"one file":                        {write(5), setAttributes(5, protocol.ChangeSize), false},
		"a new directory and its entry":   {create(name(2, "d"), file(1)), create(name(1, "a"), file(5)), false},
		"a directory's mode and an entry": {setAttributes(1, protocol.ChangeMode), unlink, false},
		"a directory's last entry":        {unlink, rmdir, false},
		"an orphan and its removal":       {lastUnlink, free, false},
		"a reused inode number":           {free, create(name(1, "a"), protocol.FileID{Inode: 5, Generation: 2}), false},
		"renames between directories":     {rename(5, name(1, "a"), name(2, "a"), 0), rename(6, name(3, "a"), name(4, "a"), 0), false},
		"an exchange":                     {rename(5, name(1, "a"), name(1, "b"), unix.RENAME_EXCHANGE), write(6), false},
		"a link and an unlink":            {link, unlink, false},
		"an owner and an unlink":          {setAttributes(5, protocol.ChangeOwner), unlink, false},
		"a synced write":                  {synced, write(5), false},
	} {
		for _, changes := range [][2]loggedChange{{test.first, test.second}, {test.second, test.first}} {
			var group changeGroup
			group.addChange(changes[0], 1)
			require.Equal(t, test.isGrouped, mayRunInParallel(&changes[0]) && mayRunInParallel(&changes[1]) && group.accepts(&changes[1]), description)
		}
	}
}

func TestGroupRunsTheWritesToOneFileInOrder(t *testing.T) {
	const fileCount, writeCount = 3, 50
	var group changeGroup
	var expectedOffsets []uint64
	for offset := range uint64(writeCount) {
		expectedOffsets = append(expectedOffsets, offset)
		for inode := range uint64(fileCount) {
			change := makeChange(record.Intent{Op: protocol.OpWrite, File: protocol.FileID{Inode: inode, Generation: 1}, Offset: offset, Length: 1}, protocol.FileID{})
			require.True(t, group.accepts(&change))
			group.addChange(change, 1)
		}
	}
	var offsets [fileCount][]uint64
	require.NoError(t, group.runInParallel(func(change loggedChange) error {
		runtime.Gosched()
		offsets[change.intent.File.Inode] = append(offsets[change.intent.File.Inode], change.intent.Offset)
		return nil
	}))
	require.Equal(t, [...][]uint64{expectedOffsets, expectedOffsets, expectedOffsets}, offsets)
}
