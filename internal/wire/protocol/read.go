package protocol

// The values of Request.Mode for an OpRead, from protocol version 2 on.
const (
	// ReadPart asks for the file's data version in Reply.Count. Parts whose versions are
	// equal show one state of the file. StageID, if not zero, names a BeginLockedRead.
	//
	// With FlagPageCache, Reply.Offset is the page version, which also covers changes
	// that bypass the server. It is zero if the next change might leave it equal.
	ReadPart uint32 = iota + 1
	// BeginLockedRead delays changes to the file until an EndLockedRead with the same StageID, or
	// until no part has come for some seconds. It reads nothing.
	BeginLockedRead
	EndLockedRead
	// ReadAhead is ReadPart without the HoldPages that FlagPageCache grants.
	ReadAhead
)
