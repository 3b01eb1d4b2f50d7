package commit

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"nelmark.example/nelfs/internal/storage/deferral"
	"nelmark.example/nelfs/internal/storage/record"
	"nelmark.example/nelfs/internal/wire/protocol"
)

func TestSelectCommitMode(t *testing.T) {
	const ownSession, otherSession = 1, 2
	const appendFlags = protocol.FlagAppend | protocol.FlagDeferrable
	makeWrite := func(flags protocol.Flags, size int, isUnlogged bool, markOwner uint64) modeInputs {
		data := make([]byte, size)
		in := &record.Intent{Op: protocol.OpWrite, Data: data, Length: uint64(size)}
		in.OmitPayload(isUnlogged)
		return modeInputs{request: &protocol.Request{Op: protocol.OpWrite, Flags: flags, Data: data}, intent: in, markOwner: markOwner}
	}
	makeCreation := func(op protocol.Op, fileType uint32, mayUndo bool) modeInputs {
		return modeInputs{request: &protocol.Request{Op: op}, intent: &record.Intent{Op: op, Mode: fileType | 0o755}, mayUndoCreation: mayUndo}
	}
	for name, test := range map[string]struct {
		inputs   modeInputs
		expected commitMode
	}{
		"append without a mark":                  {makeWrite(appendFlags, 1, false, 0), modeFlushed},
		"append under its own mark":              {makeWrite(appendFlags, 1, false, ownSession), modeDeferred},
		"append under another mark":              {makeWrite(appendFlags, 1, false, otherSession), modeSharedAppend},
		"positioned write under another mark":    {makeWrite(protocol.FlagDeferrable, 1, false, otherSession), modeFlushed},
		"large append under another mark":        {makeWrite(appendFlags, deferral.MinUnloggedSize, false, otherSession), modeFlushed},
		"unlogged append without a mark":         {makeWrite(appendFlags, deferral.MinUnloggedSize, true, 0), modeUnlogged},
		"unlogged append under its own mark":     {makeWrite(appendFlags, deferral.MinUnloggedSize, true, ownSession), modeDeferred},
		"unlogged append under another mark":     {makeWrite(appendFlags, deferral.MinUnloggedSize, true, otherSession), modeUnlogged},
		"small append of a run under other mark": {makeWrite(appendFlags, minRunWriteSize, true, otherSession), modeSharedAppend},
		"mkdir":                                  {makeCreation(protocol.OpMakeNode, unix.S_IFDIR, true), modeEarlyCreation},
		"symlink":                                {makeCreation(protocol.OpMakeNode, unix.S_IFLNK, true), modeEarlyCreation},
		"mkdir that recovery could not undo":     {makeCreation(protocol.OpMakeNode, unix.S_IFDIR, false), modeFlushed},
		"mkfifo":                                 {makeCreation(protocol.OpMakeNode, unix.S_IFIFO, true), modeFlushed},
		"create with the mode of a directory":    {makeCreation(protocol.OpCreate, unix.S_IFDIR, true), modeFlushed},
	} {
		test.inputs.session = ownSession
		require.Equal(t, test.expected, selectCommitMode(test.inputs), name)
	}
}
