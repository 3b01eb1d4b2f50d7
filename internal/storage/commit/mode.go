package commit

import (
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

// commitMode is the order of a mutation's flushes, execution and reply.
type commitMode uint8

const (
	// modeFlushed flushes the intent, and then executes it. A large write, staged or in place, has its data durable by then.
	modeFlushed commitMode = iota
	// modeUnlogged is modeFlushed for a write whose payload the log lacks, so its client retains it.
	modeUnlogged
	// modeDeferred executes and replies before the flush. The session has the file's mark, and its client retains the write.
	modeDeferred
	// modeSharedAppend executes before the flush under another session's mark, unlocks, and replies after the flush.
	modeSharedAppend
	// modeEarlyCreation executes before the flush under a creation note, and unlocks and replies after it.
	modeEarlyCreation
)

// modeInputs is what selects a commitMode, once the intent is appended.
type modeInputs struct {
	request *protocol.Request
	intent  *record.Intent
	session uint64
	// markOwner is the session whose mark lets recovery cut the intent's extension off, or zero.
	markOwner uint64
	// mayUndoCreation: recovery could remove a new file from the intent's directory.
	mayUndoCreation bool
}

// selectCommitMode returns the mode with the fewest waits that recovery can make exact.
func selectCommitMode(inputs modeInputs) commitMode {
	in := inputs.intent
	switch fileType := in.Mode & unix.S_IFMT; {
	case inputs.markOwner == inputs.session:
		return modeDeferred
	case inputs.markOwner != 0 && deferral.MayShareFlush(inputs.request):
		return modeSharedAppend
	case in.IsUnlogged():
		return modeUnlogged
	case in.Op == protocol.OpMakeNode && (fileType == unix.S_IFDIR || fileType == unix.S_IFLNK) && inputs.mayUndoCreation:
		return modeEarlyCreation
	}
	return modeFlushed
}

// flushesIntentFirst reports whether the intent must be durable before it is executed.
func (m commitMode) flushesIntentFirst() bool { return m == modeFlushed || m == modeUnlogged }

// isDurableAtUnlock reports whether a crash after the unlock keeps the mutation.
func (m commitMode) isDurableAtUnlock() bool { return m == modeFlushed || m == modeEarlyCreation }
